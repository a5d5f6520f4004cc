// Entries whose time is in doubt.
#include <gtest/gtest.h>

#include "tessera/tickets/service/ticket_service.h"
#include "tessera/tickets/state/memory_backend.h"
#include "tickets/service/requests.h"
#include "tickets/state/helpers.h"

namespace tessera::service {
namespace {

class TimeInDoubt : public testing::Test {
 protected:
  TimeInDoubt() {
    api::Manifest manifest = api::grid_manifest(1, 1, 20);
    manifest.terms.opens_at = 10'000;
    manifest.terms.closes_at = 50'000;
    send(1, api::CreateEvent{api::pack(manifest)}, 1000);
  }

  api::Result send(uint64_t id, const api::Command& command, UnixMs time, uint32_t doubt_ms = 0,
                   api::EventId event = api::event_id(1, 0)) {
    const Call call(event, {{1, 1}, id}, command);
    const Stamp stamp{position_of(++index_, 0), time};
    service_.begin_entry({.index = index_, .time = time, .doubt_ms = doubt_ms});
    state::LastAnswer sink;
    call.head.kind == RequestKind::kRead ? service_.read(call.request(), stamp, sink)
                                         : service_.write(call.request(), stamp, sink);
    return decode<api::Result>(sink.get().result).value();
  }
  static api::Command seat(api::SeatNumber number) {
    return api::HoldSeats{.buyer = number, .seats = {{number, 1}}};
  }
  static bool is_put_off(const api::Result& result) {
    return std::holds_alternative<api::Elsewhere>(result);
  }

 private:
  TicketService service_{std::make_shared<state::MemoryBackend>(), 0, bytes_of("secret")};
  Index index_{};
};

TEST_F(TimeInDoubt, PutsOffOnlyWhatTurnsOnItAndStoresNothingForThat) {
  EXPECT_EQ(api::status_of(send(2, seat(1), 7999, 2000)), api::Status::kNotOpen);
  EXPECT_TRUE(is_put_off(send(3, seat(1), 8000, 2000)));
  EXPECT_TRUE(is_put_off(send(0, api::ReadAvailability{}, 9999, 2000)));
  const api::Result held = send(3, seat(1), 10'000, 2000);
  ASSERT_TRUE(std::holds_alternative<api::Held>(held));

  EXPECT_TRUE(is_put_off(send(4, seat(2), 48'000, 2000)));
  EXPECT_EQ(api::status_of(send(5, api::Purchase{std::get<api::Held>(held).hold}, 49'000, 2000)),
            api::Status::kOk);
  EXPECT_EQ(api::status_of(send(4, seat(2), 50'000, 2000)), api::Status::kClosed);
}

TEST_F(TimeInDoubt, AnswersARetryAsTheFirstTime) {
  const api::Result held = send(2, seat(1), 47'000);
  ASSERT_TRUE(std::holds_alternative<api::Held>(held));
  EXPECT_TRUE(is_put_off(send(3, seat(2), 49'000, 2000)));
  EXPECT_EQ(encode(send(2, seat(1), 49'000, 2000)), encode(held));
}

TEST_F(TimeInDoubt, CoversAChannelsOwnTimes) {
  send(2, api::SetAside{.channel = "club", .seats = {{5, 2}}, .closes_at = 20'000}, 11'000);
  const api::HoldSeats in_club{.buyer = 1, .seats = {{5, 1}}, .channel = "club"};
  EXPECT_TRUE(is_put_off(send(3, in_club, 19'000, 2000)));
  EXPECT_EQ(api::status_of(send(3, in_club, 19'500)), api::Status::kOk);
}

TEST_F(TimeInDoubt, PutsOffAPackageIfItsSeriesOrADateOpensOrCloses) {
  constexpr api::EventId kTour = api::series_id(1, 0);
  constexpr api::EventId kNight = api::date_id(kTour, 1);
  api::Manifest night = api::grid_manifest(1, 1, 20);
  night.terms.closes_at = 50'000;
  send(2, api::CreateEvent{pack(api::series_manifest({.opens_at = 10'000}))}, 1000, 0, kTour);
  send(3, api::CreateEvent{pack(night)}, 1000, 0, kNight);
  const api::HoldPackage package{1, {{kNight}}, api::Best{2}};
  EXPECT_TRUE(is_put_off(send(4, package, 9000, 2000, kTour)));
  EXPECT_TRUE(std::holds_alternative<api::Held>(send(4, package, 10'000, 2000, kTour)));
  EXPECT_TRUE(is_put_off(send(5, package, 49'000, 2000, kTour)));
  EXPECT_TRUE(is_put_off(send(0, api::ReadAvailability{}, 49'000, 2000, kTour)));
  EXPECT_EQ(api::status_of(send(5, package, 50'000, 2000, kTour)), api::Status::kClosed);
}

}  // namespace
}  // namespace tessera::service
