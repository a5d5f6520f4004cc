// What must not be lost or misread: orders at an archive, holds when the clocks are set right, and
// identifiers after a restore.
#include <gtest/gtest.h>

#include <set>

#include "tessera/tickets/inventory/event.h"
#include "tickets/inventory/rig.h"

namespace tessera::inventory {
namespace {

using namespace api;

constexpr uint64_t kDayMs = 86'400'000;

struct Guards : testing::Test, Rig {
  // One order a page.
  uint64_t exported(ExportOrders next = {.limit = 1, .with_payloads = true}) {
    while (true) {
      const auto page = get<OrderPage>(next);
      if (page.orders.empty()) return page.seen;
      next.after = page.orders[0].id;
      next.seen = page.seen;
    }
  }
};

TEST_F(Guards, ArchivingTakesAClosedSaleAndAnExportOfEveryOrder) {
  create(one_row(10));
  buy(hold(1, {0, 1}));
  const uint64_t early = exported();
  const Held late = hold(2, {1, 1});
  EXPECT_EQ(status(Archive{.seen = early}), Status::kSaleOpen);
  status(Pause{});
  EXPECT_EQ(status(Archive{.seen = early}), Status::kHoldsLive);
  const OrderId last = buy(late).order;
  const uint64_t without_first = exported({.after = 1, .limit = 1});
  for (const Archive& archive :
       {Archive{}, Archive{.seen = early}, Archive{.force = true, .seen = early},
        Archive{.seen = 9}, Archive{.seen = without_first}, Archive{.last_order = last}}) {
    EXPECT_EQ(status(archive), Status::kOrdersUnseen);
  }
  EXPECT_EQ(status(Archive{.seen = exported()}), Status::kOk);
}

TEST_F(Guards, ArchivingNoticesEveryChangeThatAnExportWouldShow) {
  create(one_row(10, 0, 1000));
  const OrderId order = buy(get<Held>(HoldSeats{1, {{0, 2}}, {0, 2}})).order;
  status(Pause{});
  for (const Command& change :
       std::vector<Command>{Refund{order, Places{{{0, 1}}}}, Refund{order, Places{{}, {0, 1}}},
                            ErasePayload{order}, Refund{order}}) {
    const uint64_t before = exported();
    ASSERT_EQ(status(change), Status::kOk);
    EXPECT_EQ(status(Archive{.seen = before, .discard_payloads = true}), Status::kOrdersUnseen);
  }
  const uint64_t seen = exported();
  status(Refund{order});  // It frees nothing, and the rest touches no order.
  status(Amend{.prices = {{0, 7}}});
  EXPECT_EQ(status(Archive{.seen = seen}), Status::kOk);
}

TEST_F(Guards, ArchivingNoticesARefundBehindAnExportUnderWay) {
  create(one_row(10));
  const OrderId first = buy(hold(1, {0, 1})).order;
  buy(hold(2, {1, 1}));
  status(Pause{});
  const auto page = get<OrderPage>(ExportOrders{.limit = 1});
  status(Refund{first});
  EXPECT_EQ(status(Archive{.seen = exported({first, 1, false, page.seen})}), Status::kOrdersUnseen);
}

TEST_F(Guards, AnArchiveThatWasLoggedWithoutSeenKeepsItsRule) {
  create(one_row(10));
  const OrderId first = buy(hold(1, {0, 1})).order;
  const OrderId last = buy(hold(2, {1, 1})).order;
  status(Pause{});
  status(Refund{first});
  format = 2;
  const Archive logged{last, false, std::nullopt};
  EXPECT_EQ(encode(Command{logged}), (Bytes{128 + 20, 1, 2}));
  EXPECT_EQ(status(Archive{first, false, std::nullopt}), Status::kOrdersUnseen);
  EXPECT_EQ(status(logged), Status::kOk);
}

TEST_F(Guards, OnlyDecimalsThatWereAssumedCanBeStated) {
  Manifest manifest = one_row(10);
  create(manifest, event_id(2, 0));
  EXPECT_EQ(status(Amend{.decimals = 0}, event_id(2, 0)), Status::kInvalid);
  EXPECT_EQ(get<Amended>(Amend{.decimals = 2}, event_id(2, 0)).revision, 0);
  manifest.decimals_assumed = true;
  create(manifest);
  EXPECT_EQ(status(Amend{.decimals = 5}), Status::kInvalid);
  manifest.decimals_assumed = false;
  for (const uint8_t decimals : {2, 0}) {
    manifest.decimals = decimals;
    status(Amend{.decimals = decimals});
    restart();
    EXPECT_EQ(unpack(get<PackedManifest>(ReadManifest{}).bytes), manifest);
  }
  seats().save_image();
  restart();
  EXPECT_EQ(unpack(get<PackedManifest>(ReadManifest{}).bytes), manifest);
}

TEST_F(Guards, RefusalsNameTheirTrueCause) {
  Manifest manifest = one_row(2, 0, 1000);
  manifest.tiers.push_back({"standing", 50});
  manifest.pools[0].tier = 1;
  create(manifest);
  EXPECT_EQ(status(HoldBest{.count = 2, .tier = 1}), Status::kNoSeats);
  const Held held = hold(1, {0, 2});
  EXPECT_EQ(status(HoldBest{.count = 2, .tier = 0}), Status::kSoldOut);
  const OrderId order = buy(held).order;
  status(Refund{order, Places{{{0, 1}}}});
  EXPECT_EQ(buy(held), (Purchased{order, 200, {1, 100}}));
  status(Refund{order});
  EXPECT_EQ(call(Purchase{held.hold}), Result(OrderRefunded{order}));
  EXPECT_EQ(status(ReadHold{held.hold}), Status::kOrderRefunded);
}

TEST_F(Guards, AKnownNameNeedsTheSameDigestGroupAndDemand) {
  const ReserveEvent first{"gala", {7}, 100, 1, 2, {{1}}};
  const auto entry = get<EventEntry>(first, kCatalogue);
  restart();
  EXPECT_EQ(status(ReserveEvent{"gala", {7}, 100, 1, 2, {{2}}}, kCatalogue), Status::kNameTaken);
  EXPECT_EQ(status(ReserveEvent{"gala", {7}, 100, 0, 2, {{1}}}, kCatalogue),
            Status::kPlacedOtherwise);
  EXPECT_EQ(status(ReserveEvent{"gala", {7}, 5, 1, 2, {{1}}}, kCatalogue),
            Status::kPlacedOtherwise);
  EXPECT_EQ(get<EventEntry>(ReserveEvent{"gala", {7}, 0, {}, 2, {{1}}}, kCatalogue), entry);
}

TEST_F(Guards, WhenTheClocksAreSetRightNoTimeHasPassed) {
  Manifest manifest = one_row(10);
  manifest.terms.opens_at = now() + kDayMs / 2;
  create(manifest);
  wait(kDayMs);
  const Held plain = hold(1, {0, 1});
  const Held extended = hold(2, {1, 1});
  wait(400);
  status(Extend{extended.hold, 900});
  restart();
  set_back(kDayMs);
  restart();

  EXPECT_EQ(status(HoldSeats{3, {{2, 1}}}), Status::kNotOpen);
  EXPECT_EQ(get<HoldInfo>(ReadHold{plain.hold}).deadline, now() + 600);
  EXPECT_EQ(get<HoldInfo>(ReadHold{extended.hold}).deadline, now() + 900);
  EXPECT_EQ(get<ChangePage>(ReadChanges{3}).changes.at(0).rewound_ms, kDayMs);
  EXPECT_EQ(get<Extended>(Extend{extended.hold, kDayMs}).expires_in_ms, 1600);
  wait(599);
  EXPECT_EQ(total().held, 2);
  wait(1);
  EXPECT_EQ(total().held, 1);
  wait(1000);
  EXPECT_EQ(total().held, 0);
}

TEST_F(Guards, AnExportWithoutOrdersDoesNotCoverALaterOne) {
  create(one_row(10));
  const Archive forced{.force = true, .seen = exported()};
  buy(hold(1, {0, 1}));
  EXPECT_EQ(status(forced), Status::kOrdersUnseen);
  format = 2;
  EXPECT_EQ(status(forced), Status::kOk);
}

TEST_F(Guards, ClocksThatFallBehindAndReturnExpireNoHold) {
  constexpr uint64_t kHourMs = 3'600'000;
  create(one_row(10));
  set_back(24 * kHourMs);  // An earlier correction, from which they never return.
  const UnixMs deadline = now() + 1000;
  const Held early = hold(1, {0, 1});
  set_back(kHourMs);
  set_back(kHourMs);
  wait(100);
  const Held meanwhile = hold(2, {1, 1});
  restart();
  set_forward(2 * kHourMs - 20'000);
  wait(200);
  set_forward(20'000);
  restart();

  EXPECT_EQ(get<HoldInfo>(ReadHold{early.hold}).deadline, deadline);
  EXPECT_EQ(get<HoldInfo>(ReadHold{meanwhile.hold}).deadline, deadline + 100);
  EXPECT_EQ(get<ChangePage>(ReadChanges{}).changes.back().kind, ChangeKind::kReturned);
  EXPECT_EQ(get<Extended>(Extend{meanwhile.hold, kHourMs}).expires_in_ms, 1800);
  wait(700);
  EXPECT_EQ(total().held, 1);
  wait(kHourMs);
  EXPECT_EQ(total().held, 0);
}

TEST_F(Guards, ALoggedReturnOfTheClocksStillExpiresItsHolds) {
  format = 2;
  create(one_row(10));
  const Held held = hold(1, {0, 1});
  set_back(60'000);
  wait(60'000);
  EXPECT_EQ(status(ReadHold{held.hold}), Status::kExpired);
}

TEST_F(Guards, APauseAfterAStepBackIsTimeThatHasPassed) {
  create(one_row(10));
  const Held held = hold(1, {0, 1});
  set_back(60'000);
  wait(60'000);
  EXPECT_EQ(status(ReadHold{held.hold}), Status::kExpired);
}

TEST_F(Guards, AnEventThatMovesWhileTheClocksAreBehindKeepsItsHolds) {
  constexpr uint64_t kStepMs = 3'600'000;
  create(one_row(10));
  hold(1, {0, 1});
  set_back(kStepMs);
  // Another group, which has only ever seen the clocks behind.
  Rig target(1);
  target.set_back(kStepMs);
  checkpoint();
  const state::Key all = state::Key::whole_event(kEvent);
  store().view()->scan(all, {}, [&](ByteView suffix, ByteView value) {
    target.store().put(state::Key(all).add(suffix), value);
    return true;
  });
  target.receive(tenants::Whole{});
  target.tenant().resume({}, {now(), target.now()});
  ASSERT_EQ(target.total().held, 1);

  target.set_forward(kStepMs);
  target.wait(999);
  EXPECT_EQ(target.total().held, 1);
  target.wait(1);
  EXPECT_EQ(target.total().held, 0);
}

// The rig's last checkpoint is the backup.
struct Restores : Guards {
  struct Kept {
    Held held;
    HoldId live;
    OrderId order = 0;
    Cursor cursor = 0;
    EventId event = 0;
  };

  Kept sell(SeatNumber seat, EventId event = kEvent) {
    Kept kept{get<Held>(HoldSeats{1, {{seat, 1}}}, event)};
    kept.order = get<Purchased>(Purchase{kept.held.hold}, event, "payload").order;
    kept.live = get<Held>(HoldSeats{1, {{seat + 1, 1}}}, event).hold;
    kept.cursor = get<SeatMap>(ReadSeatMap{}, event).cursor;
    kept.event = get<EventEntry>(ReserveEvent{std::to_string(++names)}, kCatalogue).event;
    EXPECT_LT(std::max(kept.order, kept.cursor), uint64_t{1} << 53);
    return kept;
  }

  void restore() {
    crash();
    group().note_restore(now(), group().catalogue().newest());
    wait(1);
  }

  void expect_unknown(const Kept& lost, const Kept& now, EventId event = kEvent) {
    EXPECT_EQ(status(Purchase{lost.live}, event), Status::kUnknownHold);
    EXPECT_EQ(status(ReadHold{lost.held.hold}, event), Status::kUnknownHold);
    EXPECT_EQ(status(Refund{lost.order}, event), Status::kUnknownOrder);
    EXPECT_NE(status(ReadChanges{lost.cursor}, event), Status::kOk);
    EXPECT_NE(now.event, lost.event);
  }

  int names = 0;
};

TEST_F(Restores, TheTimeSinceTheBackupIsNotTakenForAReturnOfTheClocks) {
  create(one_row(10));
  set_back(kDayMs);
  const Held held = hold(1, {0, 1});
  checkpoint();
  restore();
  hold(2, {1, 1});  // Holds age from the first write.
  wait(kDayMs);
  EXPECT_EQ(status(ReadHold{held.hold}), Status::kExpired);
}

TEST_F(Restores, AHoldKeepsItsTimeAndTheFeedSaysSoUnderANewCursor) {
  create(one_row(10));
  const Held held = hold(1, {0, 1});
  wait(400);
  checkpoint();
  hold(2, {1, 1});
  const Cursor lost = get<SeatMap>(ReadSeatMap{}).cursor;
  crash();
  group().note_restore(now() + kDayMs, group().catalogue().newest());
  set_forward(kDayMs);
  EXPECT_EQ(get<HoldInfo>(ReadHold{held.hold}).deadline, now() + 600);
  EXPECT_EQ(status(ReadChanges{lost}), Status::kCursorTooOld);
}

TEST_F(Restores, NoIdentifierComesToMeanSomethingElse) {
  Manifest manifest = one_row(100);
  manifest.terms.hold_ms = kDayMs;
  create(manifest);
  std::vector<Kept> saved{sell(0)};
  checkpoint();
  std::vector<Kept> lost{sell(2)};
  for (SeatNumber round = 1; round <= 8; ++round) {
    wait(1);
    if (round == 6) set_back(kDayMs);
    restore();
    const Kept kept = sell(10 * round);
    for (const Kept& old : lost) expect_unknown(old, kept);
    EXPECT_EQ(status(ReadChanges{lost.front().cursor}), Status::kCursorTooOld);
    // Every third restored cluster is backed up in its turn.
    if (round % 3 == 0) {
      saved.push_back(kept);
      restart();
    }
    lost.push_back(round % 3 == 0 ? sell(10 * round + 2) : kept);
  }

  restore();
  std::vector<OrderId> orders;
  for (const Kept& kept : saved) {
    EXPECT_EQ(get<api::Order>(ReadOrder{kept.order}).places, kept.held.places);
    EXPECT_EQ(get<HoldInfo>(ReadHold{kept.live}).hold, kept.live);
    const auto page = get<OrderPage>(ExportOrders{orders.empty() ? 0 : orders.back() + 1, 1, true});
    EXPECT_EQ(text_of(page.orders.at(0).payload), "payload");
    orders.push_back(page.orders.at(0).id);
    EXPECT_EQ(orders.back(), kept.order);
  }
  // The feed goes on across the leaps, and each change has the cursor that it had.
  std::vector<OrderId> sold;
  std::set<Cursor> cursors;
  for (ChangePage page; !(page = get<ChangePage>(ReadChanges{page.next})).changes.empty();) {
    Cursor cursor = page.next - page.changes.size();
    for (const Change& change : page.changes) {
      cursors.insert(++cursor);
      if (change.kind == ChangeKind::kSold) sold.push_back(change.order);
    }
  }
  EXPECT_EQ(sold, orders);
  for (const Kept& kept : saved) EXPECT_TRUE(cursors.contains(kept.cursor));
}

TEST_F(Restores, NorInAnEventThatOnlyTheCatalogueWasSavedWith) {
  ASSERT_EQ(get<EventEntry>(ReserveEvent{"late"}, kCatalogue).event, kEvent);
  checkpoint();
  create(one_row(10));
  const Kept lost = sell(0);
  restore();
  create(one_row(10));
  const Kept kept = sell(4);
  expect_unknown(lost, kept);
  create(one_row(10), kept.event);
  // Its name may have been that of an event which was lost.
  const Kept created = sell(0, kept.event);
  EXPECT_GT(created.order, lost.order);
  EXPECT_EQ(sell(2, kept.event).order, created.order + 1);
}

}  // namespace
}  // namespace tessera::inventory
