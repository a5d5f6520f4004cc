// More busy events than a checkpoint saves one by one.
#include <random>

#include "tessera/tickets/results/tables.h"
#include "tickets/inventory/rig.h"

namespace tessera::inventory {
namespace {

constexpr uint64_t kMany = 3 * state::kEventsSavedAlone;

// The same sale runs in `saved_`, and in `plain_`, whose format has every event saved by itself.
class ManyEvents : public testing::Test {
 protected:
  ManyEvents() {
    saved_.set_format(kLogFormat);
    for (uint64_t serial = 1; serial <= kMany; ++serial) {
      for (Rig* rig : {&saved_, &plain_}) rig->create(one_row(200), api::event_id(serial, 0));
    }
    saved_.checkpoint();
  }

  struct Keyed {
    api::EventId event;
    Uid key;
    Bytes command;

    Bytes send(Rig& rig) const {
      const Request request{
          .kind = RequestKind::kWrite, .scope = event, .id = {key}, .command = command};
      return rig.start(request).fetch().result;
    }
  };

  void send(const Keyed& call) { ASSERT_EQ(call.send(saved_), call.send(plain_)); }
  void hold_in(uint64_t serial) {
    send(sent_.emplace_back(Keyed{api::event_id(serial, 0),
                                  {random_(), random_()},
                                  encode(api::Command{api::HoldBest{random_(), 1}})}));
  }
  // Event 1 comes last, so it gets tails.
  void hold_in_each() {
    for (uint64_t serial = kMany; serial > 0; --serial) hold_in(serial);
  }
  void restart() {
    saved_.restart();
    saved_.set_format(kLogFormat);
  }
  size_t rows_in(state::Table table) {
    size_t rows = 0;
    for (uint64_t serial = 1; serial <= kMany; ++serial) {
      saved_.store().view()->scan(state::Key::of_event(api::event_id(serial, 0), table), {},
                                  [&](auto...) { return ++rows; });
    }
    return rows;
  }

  Rig saved_;
  Rig plain_;
  std::mt19937_64 random_{1};
  std::deque<Keyed> sent_;
};

TEST_F(ManyEvents, ACheckpointWritesKeysForOnlyAFewOfThem) {
  for (int turn = 0; turn < 3; ++turn, saved_.checkpoint()) hold_in_each();
  EXPECT_EQ(rows_in(kJournalTable), 3 * state::kEventsSavedAlone);
  EXPECT_EQ(rows_in(results::kBundlePages), 3 * state::kEventsSavedAlone);
}

TEST_F(ManyEvents, KnownIssue96EachStillGetsAPageForEachCallerThatCountsItsIds) {
  const size_t before = rows_in(results::kPages);
  for (uint64_t serial = 1; serial <= kMany; ++serial)
    saved_.call(api::HoldBest{1, 1}, api::event_id(serial, 0));
  saved_.checkpoint();
  EXPECT_EQ(rows_in(results::kPages), before + kMany);
}

TEST_F(ManyEvents, SeatsFeedsAndResultsOutlastRestarts) {
  for (int turn = 0; turn < 6; ++turn) {
    hold_in_each();
    for (int call = 0; call < 3000; ++call) {
      hold_in(1 + random_() % (1 + random_() % (call % 2 == 0 ? kMany : 20)));
      if (call % 10 == 0) send(sent_[random_() % sent_.size()]);
      for (Rig* rig : {&saved_, &plain_}) rig->wait(call % 10 == 0 ? 1 : 0);
    }
    for (Rig* rig : {&saved_, &plain_})
      ASSERT_EQ(rig->status(api::Archive{.force = true}, api::event_id(2 + turn, 0)),
                api::Status::kOk);
    turn % 2 == 0 ? saved_.checkpoint() : restart();
    ASSERT_EQ(saved_.group().tenants().digest_of_events(),
              plain_.group().tenants().digest_of_events());
  }
  for (uint64_t serial = 1; serial <= kMany; serial += 7) {
    const api::EventId event = api::event_id(serial, 0);
    ASSERT_EQ(encode(saved_.call(api::ReadChanges{.limit = 1000}, event)),
              encode(plain_.call(api::ReadChanges{.limit = 1000}, event)));
  }
  for (const Keyed& call : sent_) send(call);
}

TEST_F(ManyEvents, AMoveTakesAnEventsTailsAlong) {
  hold_in_each();
  restart();
  Rig target(1);
  target.tenant().settle({.stay = tenants::Stay::kArriving});
  std::optional<tenants::Complete> complete;
  for (const CopyStage stage :
       {CopyStage::kBulk, CopyStage::kImage, CopyStage::kLoad, CopyStage::kChanges}) {
    if (stage == CopyStage::kChanges) saved_.tenant().settle({.stay = tenants::Stay::kFrozen});
    tenants::Round round = saved_.tenant().ship(stage, {}).value();
    for (Bytes crate = round.pack(kKiB); !crate.empty(); crate = round.pack(kKiB)) {
      tenants::Item item;
      for (Reader reader(crate); !reader.done() && reader.get(item);) {
        const auto* last = std::get_if<tenants::Complete>(&item);
        last != nullptr ? void(complete = *last) : void(target.receive(item));
      }
    }
    if (stage == CopyStage::kChanges) break;
    saved_.checkpoint();
    hold_in_each();
  }
  ASSERT_TRUE(target.tenant().is_complete(complete.value()));
  target.tenant().resume({.epoch = 1}, {saved_.now(), saved_.now()});
  for (const Keyed& call : sent_) {
    if (call.event != kEvent) continue;
    EXPECT_EQ(call.send(target), call.send(plain_));
  }
  EXPECT_EQ(target.total().held, 4);
  saved_.tenant().settle({.stay = tenants::Stay::kAway, .epoch = 1});
  restart();
  EXPECT_EQ(saved_.group().tenants().seats_of(kEvent), nullptr);
}

}  // namespace
}  // namespace tessera::inventory
