// What a restored state makes of time: the clock of the host that restored it, and its idle days.
#include <gtest/gtest.h>

#include "tessera/tickets/inventory/numbering.h"
#include "tessera/tickets/moves/custody.h"
#include "tessera/tickets/service/ticket_service.h"
#include "tessera/tickets/state/memory_backend.h"
#include "tickets/service/requests.h"
#include "tickets/state/helpers.h"

namespace tessera::service {
namespace {

// A group with one event, which is backed up with a hold that has all of its time left.
class Copy {
 public:
  static constexpr api::EventId kGala = api::event_id(1, 0);
  static constexpr UnixMs kBackedUpAt = 1'900'000'000'000;
  static constexpr UnixMs kHoldMs = 15'000;

  explicit Copy(uint8_t format) : format_(format) {
    api::Manifest manifest = api::grid_manifest(1, 1, 9);
    manifest.terms.hold_ms = kHoldMs;
    ask(api::CreateEvent{api::pack(manifest)});
    saved_hold_ = hold();
  }

  void restore(int64_t clock_error_ms = 0) {
    service_->note_restore(now_ + clock_error_ms, kGala);
    restart();
  }
  void restart() {
    service_->freeze(encode(index_))();
    const Checksum digest = service_->state_digest();
    service_ = open();
    EXPECT_EQ(service_->state_digest(), digest);
  }
  void wait(int64_t ms) { now_ += ms; }
  // It is read every second meanwhile, so its log has no gap.
  void idle(int seconds) {
    for (int second = 0; second < seconds; ++second) {
      wait(1000);
      ask(api::ReadAvailability{});
    }
  }

  // In an entry of its own, which is marked as a leader would.
  api::Result ask(const api::Command& command, api::EventId scope = kGala) {
    Call call(scope, {{1, 1}, number(++index_)}, command);
    call.head.format = format_;
    const bool stepped =
        now_ > std::exchange(last_, now_) + 5000 && !service_->gap_takes_lost_cursor();
    service_->begin_entry({index_, now_, stepped, format_});
    state::LastAnswer sink;
    const Stamp stamp{position_of(index_, 0), now_};
    call.head.kind == RequestKind::kRead ? service_->read(call.request(), stamp, sink)
                                         : service_->write(call.request(), stamp, sink);
    position_ = sink.get().stamp.position;
    return decode<api::Result>(sink.get().result).value_or(api::Status::kInvalid);
  }
  api::Status status(const api::Command& command) { return api::status_of(ask(command)); }
  api::HoldId hold() { return std::get<api::Held>(ask(api::HoldBest{number(index_), 1})).hold; }
  api::OrderId sell() { return std::get<api::Purchased>(ask(api::Purchase{hold()})).order; }
  api::Cursor cursor() { return std::get<api::SeatMap>(ask(api::ReadSeatMap{})).cursor; }
  // Of the backup's hold, or nothing if it has ended.
  std::optional<int64_t> ms_left() {
    const api::Result result = ask(api::ReadHold{saved_hold_});
    const auto* info = std::get_if<api::HoldInfo>(&result);
    return info != nullptr ? std::optional<int64_t>(info->deadline - now_) : std::nullopt;
  }
  [[nodiscard]] Position position() const { return position_; }
  TicketService& service() { return *service_; }

 private:
  std::unique_ptr<TicketService> open() {
    return std::make_unique<TicketService>(disk_, 0, bytes_of("secret"));
  }

  uint8_t format_;
  std::shared_ptr<state::Backend> disk_ = std::make_shared<state::MemoryBackend>();
  std::unique_ptr<TicketService> service_ = open();
  Index index_{};
  UnixMs now_ = kBackedUpAt;
  UnixMs last_ = kBackedUpAt;
  Position position_ = 0;
  api::HoldId saved_hold_{};
};

class RestoringClock : public testing::TestWithParam<std::tuple<int, int64_t>> {
 protected:
  uint8_t format_ = std::get<0>(GetParam());
  int64_t error_ms_ = std::get<1>(GetParam());
};
INSTANTIATE_TEST_SUITE_P(FormatsAndErrors, RestoringClock,
                         testing::Combine(testing::Values(3, 4, 5),
                                          testing::Values<int64_t>(-3'600'000, -4000, 0, 30'000,
                                                                   86'400'000)));

TEST_P(RestoringClock, EndsNoHoldAndGivesOutNoLostCursor) {
  Copy lost(format_);
  Copy copy(format_);
  for (int restores = 0; restores < 3; ++restores) {
    lost.hold();
    const api::Cursor next = copy.cursor() + 1;
    copy.restore(error_ms_);
    copy.wait(16'000);
    EXPECT_EQ(copy.ms_left(), Copy::kHoldMs - 2000 * restores);
    EXPECT_EQ(copy.status(api::ReadChanges{next}), api::Status::kCursorTooOld);
    copy.hold();
    EXPECT_EQ(copy.status(api::ReadChanges{lost.cursor()}), api::Status::kCursorTooOld);
    copy.idle(2);
  }
}

TEST_P(RestoringClock, LetsTheNextRestoresNumbersRise) {
  Copy first(format_);
  first.restore(error_ms_);
  first.wait(2000);
  const api::OrderId lost = first.sell();
  Copy second(format_);
  second.wait(32'000);
  second.restore();
  second.wait(2000);
  EXPECT_GT(second.sell(), lost);
  EXPECT_EQ(second.status(api::ReadChanges{first.cursor()}), api::Status::kCursorTooOld);
}

class Standby : public testing::Test {
 protected:
  Standby() { copy_.restore(); }

  Copy copy_{5};
};

TEST_F(Standby, AgesNoHoldUntilItsFirstWrite) {
  copy_.idle(1);
  const api::Cursor cursor = copy_.cursor();
  for (const int64_t step : {0, 3'600'000, -7'200'000, 3'600'000}) {
    copy_.wait(step);
    copy_.idle(20);
    copy_.ask(api::PinEvent{});
    copy_.restart();
    EXPECT_TRUE(copy_.ms_left());
  }
  EXPECT_EQ(copy_.cursor(), cursor) << "reads made its feed grow";
  EXPECT_FALSE(copy_.service().awaits_time());
  copy_.hold();
  EXPECT_EQ(copy_.ms_left(), Copy::kHoldMs);
  EXPECT_TRUE(copy_.service().awaits_time());
  copy_.idle(14);
  EXPECT_EQ(copy_.ms_left(), 1000);
  copy_.idle(1);
  EXPECT_EQ(copy_.ms_left(), std::nullopt);
}

TEST_F(Standby, PassesItsHoldsTimeOnToItsOwnBackup) {
  for (const int64_t ms : {60'000, 0}) {
    copy_.idle(20);
    copy_.restore();
    copy_.wait(ms);
  }
  copy_.hold();
  EXPECT_EQ(copy_.ms_left(), Copy::kHoldMs);
}

TEST_F(Standby, BeginsToSellWhenAnEventArrives) {
  copy_.idle(20);
  tenants::Group& group = copy_.service().custody().holdings().group;
  group.note_arrival();
  EXPECT_FALSE(group.is_spare());
  EXPECT_EQ(copy_.ms_left(), Copy::kHoldMs);
}

TEST_F(Standby, ListsItsEventsAtALaterPositionThanItsWrites) {
  copy_.idle(2);
  copy_.ask(api::ReserveEvent{"opera"}, api::kCatalogue);
  const Position written = copy_.position();
  copy_.ask(api::ListEvents{}, api::kCatalogue);
  EXPECT_GT(copy_.position(), written);
}

TEST_F(Standby, CallsACursorLostThatAFasterClockGaveOut) {
  Copy fast(5);
  fast.restore();
  fast.wait(3'600'000);
  fast.sell();
  copy_.idle(2);
  copy_.sell();
  EXPECT_EQ(copy_.status(api::ReadChanges{fast.cursor()}), api::Status::kCursorTooOld);
}

}  // namespace
}  // namespace tessera::service
