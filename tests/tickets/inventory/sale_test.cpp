// The rules of a sale, case by case. Those about request IDs are tested with the service.
#include "tessera/tickets/api/seat_index.h"
#include "tickets/inventory/rig.h"

namespace tessera::inventory {
namespace {

using namespace api;

struct Sale : testing::Test, Rig {
  SeatRuns best(const HoldBest& command) { return get<Held>(command).places.seats; }
};

TEST_F(Sale, TwoPlacesLeftAndThreeBuyersAskForTwo) {
  create(one_row(2, 0, 2));
  for (BuyerId buyer = 1; buyer <= 3; ++buyer) {
    const Status expected = buyer == 1 ? Status::kOk : Status::kSoldOut;
    EXPECT_EQ(status(HoldBest{buyer, 2}), expected);
    EXPECT_EQ(status(HoldStanding{buyer, {0, 2}}), expected);
  }
  EXPECT_EQ(total(), (Counts{.held = 4}));
}

TEST_F(Sale, AvailabilityFollowsTheTimeWithoutAChange) {
  api::Manifest manifest = one_row(2);
  manifest.terms.opens_at = now() + 10;
  create(manifest);
  for (int read = 0; read < 2; ++read)
    EXPECT_EQ(get<api::Availability>(api::ReadAvailability{}).sale, api::SaleState::kNotOpen);
  wait(10);
  EXPECT_EQ(get<api::Availability>(api::ReadAvailability{}).sale, api::SaleState::kOpen);
}

TEST_F(Sale, PayingAfterExpiryDoesNotTakeTheSeatFromItsNewOwner) {
  create(one_row(1));
  const Held first = hold(1, {0, 1});
  wait(1000);
  const Purchased second = buy(hold(2, {0, 1}));
  EXPECT_EQ(status(Purchase{first.hold}), Status::kExpired);
  EXPECT_EQ(get<api::Order>(ReadOrder{second.order}).buyer, 2);
  EXPECT_EQ(total(), (Counts{.sold = 1}));
}

TEST_F(Sale, AHoldIsLiveUntilJustBeforeItsDeadline) {
  create(one_row(1));
  const Held held = hold(1, {0, 1});
  wait(999);
  EXPECT_EQ(get<HoldInfo>(ReadHold{held.hold}).deadline, kStart + 1000);
  wait(1);
  EXPECT_EQ(status(ReadHold{held.hold}), Status::kExpired);
}

TEST_F(Sale, TwoPurchasesOfOneHoldLearnOneOrder) {
  create(one_row(4));
  const Held held = hold(1, {0, 2});
  const Purchased first = buy(held, "browser", "first payload");
  wait(5000);
  restart();
  EXPECT_EQ(buy(held, "callback", "second payload"), first);
  EXPECT_EQ(text_of(get<api::Order>(FindOrder{"browser"}).payload), "first payload");
  EXPECT_EQ(status(FindOrder{"callback"}), Status::kUnknownOrder);
  EXPECT_EQ(total(), (Counts{.free = 2, .sold = 2}));
}

TEST_F(Sale, ATakenReferenceLeavesTheHoldLive) {
  create(one_row(2));
  buy(hold(1, {0, 1}), "A-1");
  const Held held = hold(2, {1, 1});
  EXPECT_EQ(status(Purchase{held.hold, "A-1"}), Status::kReferenceTaken);
  EXPECT_EQ(buy(held, "A-2").order, 2);
}

TEST_F(Sale, TheLimitCountsHoldsAndOrdersAndIsGivenBack) {
  create(one_row(20, 4));
  const HoldBest three{1, 3};
  const Held released = get<Held>(three);
  EXPECT_EQ(status(three), Status::kOverLimit);
  EXPECT_EQ(status(Release{released.hold}), Status::kOk);
  EXPECT_EQ(status(three), Status::kOk);
  wait(1000);
  const Purchased order = buy(get<Held>(three));
  wait(1000);
  EXPECT_EQ(status(three), Status::kOverLimit);
  EXPECT_EQ(status(Refund{order.order}), Status::kOk);
  EXPECT_EQ(status(three), Status::kOk);
}

TEST_F(Sale, ARepeatedRefundFreesNothingMore) {
  create(one_row(5, 0, 5));
  const Purchased seats = buy(hold(1, {0, 5}));
  const Purchased standing = buy(get<Held>(HoldStanding{1, {0, 5}}));
  for (const Refunded expected : {Refunded{2, 200}, Refunded{}}) {
    EXPECT_EQ(get<Refunded>(Refund{seats.order, Places{{{1, 2}}}}), expected);
    EXPECT_EQ(get<Refunded>(Refund{standing.order, Places{{}, {0, 2}}}), expected);
    EXPECT_EQ(total(), (Counts{.free = 4, .sold = 6}));
  }
}

TEST_F(Sale, ARepeatedRefundLeavesAResoldSeatAlone) {
  create(one_row(1));
  const Purchased first = buy(hold(1, {0, 1}));
  EXPECT_EQ(get<Refunded>(Refund{first.order}).places, 1);
  buy(hold(2, {0, 1}));
  EXPECT_EQ(get<Refunded>(Refund{first.order}).places, 0);
  EXPECT_EQ(total(), (Counts{.sold = 1}));
}

TEST_F(Sale, TheHeldPairIsSoldThoughBetterSeatsCameFree) {
  create(one_row(6));
  const Held better = hold(1, {0, 2});
  const Held held = get<Held>(HoldBest{2, 2});
  EXPECT_EQ(status(Release{better.hold}), Status::kOk);
  EXPECT_EQ(get<api::Order>(ReadOrder{buy(held).order}).places.seats, (SeatRuns{{2, 2}}));
}

TEST_F(Sale, AdjacencyIsPositionAndNotLabel) {
  Manifest manifest = grid_manifest(1, 2, 12);
  manifest.sections[0].rows[0].label = "Z";
  manifest.sections[0].rows[1].label = "AA";
  create(manifest);
  const SeatIndex index(unpack(get<PackedManifest>(ReadManifest{}).bytes).value_or(Manifest{}));
  EXPECT_EQ(index.manifest(), manifest);
  EXPECT_EQ(index.label_of(9), (SeatLabel{"S1", "Z", "10"}));
  EXPECT_EQ(index.label_of(12), (SeatLabel{"S1", "AA", "1"}));

  // Free are Z1, Z10, Z12 and AA1.
  EXPECT_EQ(status(Block{{{1, 8}, {10, 1}, {13, 11}}, "house"}), Status::kOk);
  EXPECT_EQ(status(HoldBest{1, 2}), Status::kNoAdjacent);
  EXPECT_EQ(status(Unblock{{{8, 1}}}), Status::kOk);
  EXPECT_EQ(best({1, 2}), (SeatRuns{{8, 2}}));
  EXPECT_EQ(best({.count = 3, .allow_split = true}), (SeatRuns{{0, 1}, {11, 2}}));
}

TEST_F(Sale, BestAvailableStrandsASeatOnlyWhenItMust) {
  create(one_row(8));
  hold(1, {3, 1});
  EXPECT_EQ(best({1, 2}), (SeatRuns{{4, 2}}));
  EXPECT_EQ(best({1, 2}), (SeatRuns{{6, 2}}));
  EXPECT_EQ(best({1, 2}), (SeatRuns{{0, 2}}));
}

TEST_F(Sale, AConflictNamesEveryTakenSeatAndHoldsNothing) {
  create(one_row(10, 0, 5));
  hold(1, {2, 1});
  buy(hold(1, {3, 1}));
  EXPECT_EQ(status(Block{{{7, 1}}}), Status::kOk);
  EXPECT_EQ(call(HoldSeats{2, {{6, 3}, {1, 4}}, {0, 1}}), (Result{Conflict{{{2, 2}, {7, 1}}}}));
  EXPECT_EQ(status(HoldSeats{2, {{0, 1}}, {0, 6}}), Status::kSoldOut);
  EXPECT_EQ(total(), (Counts{12, 1, 1, 1}));
}

TEST_F(Sale, ExtendingIsCappedFromCreationAndNeverRevives) {
  create(one_row(1));
  const Held held = hold(1, {0, 1});
  wait(500);
  EXPECT_EQ(get<Extended>(Extend{held.hold, 1}).expires_in_ms, 500);
  EXPECT_EQ(get<Extended>(Extend{held.hold, 700}).expires_in_ms, 700);
  restart();
  EXPECT_EQ(get<Extended>(Extend{held.hold, UINT64_MAX}).expires_in_ms, 1500);
  wait(1500);
  EXPECT_EQ(status(Extend{held.hold, 1000}), Status::kExpired);
}

TEST_F(Sale, AHoldMadeBeforeTheCloseCanStillBeBought) {
  Manifest manifest = one_row(4);
  manifest.terms.opens_at = kStart + 10;
  manifest.terms.closes_at = kStart + 20;
  create(manifest);
  EXPECT_EQ(status(HoldBest{1, 1}), Status::kNotOpen);
  wait(10);
  const Held held = hold(1, {0, 1});
  EXPECT_EQ(status(Pause{}), Status::kOk);
  EXPECT_EQ(status(HoldBest{1, 1}), Status::kPaused);
  wait(10);
  EXPECT_EQ(status(HoldBest{1, 1}), Status::kClosed);
  EXPECT_EQ(buy(held).total, 100);
}

TEST_F(Sale, AHoldIdNeedsTheSecretTheEventAndEveryBit) {
  const EventId other_event = event_id(2, 0);
  Rig other_cluster(0, "another secret");
  other_cluster.create(one_row(100));
  create(one_row(100));
  create(one_row(100), other_event);
  for (int i = 0; i < 100; ++i) {
    const HoldId id = get<Held>(HoldBest{1, 1}).hold;
    EXPECT_EQ(status(HoldBest{1, 1}, other_event), Status::kOk);
    EXPECT_EQ(other_cluster.status(HoldBest{1, 1}), Status::kOk);
    EXPECT_EQ(status(ReadHold{id}, other_event), Status::kUnknownHold);
    EXPECT_EQ(other_cluster.status(ReadHold{id}), Status::kUnknownHold);
    EXPECT_EQ(status(ReadHold{{id.value ^ uint64_t{1} << i % 64}}), Status::kUnknownHold);
  }
}

TEST_F(Sale, TheLargestEventSellsOutInOrder) {
  create(one_row(kMaxSeats));
  for (SeatNumber seat = 0; seat < kMaxSeats; seat += 50) {
    ASSERT_EQ(best({seat, 50}), (SeatRuns{{seat, 50}}));
  }
  EXPECT_EQ(status(HoldBest{1, 1}), Status::kSoldOut);
  restart();
  wait(1000);
  EXPECT_EQ(total(), (Counts{.free = kMaxSeats}));
}

TEST_F(Sale, BadRequestsAreRefusedAndChangeNothing) {
  create(one_row(300));
  const Checksum before = group().digest();
  EXPECT_EQ(status(HoldSeats{1, {{0, 2}, {1, 2}}}), Status::kInvalid);
  EXPECT_EQ(status(HoldSeats{1, {{UINT32_MAX, 2}}}), Status::kInvalid);
  EXPECT_EQ(status(HoldSeats{1, {{0, kMaxPlacesPerHold + 1}}}), Status::kInvalid);
  EXPECT_EQ(status(HoldSeats{1, {{299, 2}}}), Status::kUnknownSeat);
  EXPECT_EQ(status(Block{{{0, UINT32_MAX}}}), Status::kUnknownSeat);
  EXPECT_EQ(status(Block{{{0, 1}}, std::string(kMaxReasonBytes + 1, 'x')}), Status::kInvalid);
  EXPECT_EQ(status(Purchase{{}, std::string(kMaxReferenceBytes + 1, 'x')}), Status::kInvalid);
  EXPECT_EQ(status(HoldBest{1, 1}, event_id(9, 0)), Status::kUnknownEvent);
  EXPECT_EQ(status(HoldBest{1, 1}, kCatalogue), Status::kInvalid);

  const auto as_buyer = [&](RequestKind kind, const Bytes& command) {
    return status_of(run({.kind = kind, .scope = kEvent, .command = command}));
  };
  EXPECT_EQ(as_buyer(RequestKind::kWrite, {0xff}), Status::kInvalid);
  EXPECT_EQ(as_buyer(RequestKind::kRead, {}), Status::kInvalid);
  EXPECT_EQ(as_buyer(RequestKind::kRead, encode(Command{HoldBest{1, 1}})), Status::kInvalid);
  EXPECT_EQ(as_buyer(RequestKind::kWrite, encode(Command{ReadSeatMap{}})), Status::kInvalid);
  EXPECT_EQ(as_buyer(RequestKind::kWrite, encode(Command{Purchase{}})), Status::kInvalid);
  EXPECT_EQ(as_buyer(RequestKind::kWrite, encode(Command{Archive{}})), Status::kForbidden);
  EXPECT_EQ(as_buyer(RequestKind::kRead, encode(Command{ExportOrders{}})), Status::kForbidden);
  EXPECT_EQ(group().digest(), before);
}

}  // namespace
}  // namespace tessera::inventory
