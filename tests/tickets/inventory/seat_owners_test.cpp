// Asking who has a seat.
#include "tickets/inventory/rig.h"

namespace tessera::inventory {
namespace {

using namespace api;

struct SeatOwner : testing::Test, Rig {
  SeatInfo owner(SeatNumber seat, EventId event = kEvent) {
    return get<SeatInfo>(ReadSeat{seat}, event);
  }
};

TEST_F(SeatOwner, TheAnswerFollowsASeatThroughItsOwners) {
  create(one_row(4));
  EXPECT_EQ(status(ReadSeat{4}), Status::kUnknownSeat);
  EXPECT_EQ(owner(1), SeatInfo{1});
  const Held first = hold(7, {0, 2});
  EXPECT_EQ(owner(1), (SeatInfo{1, SeatState::kHeld, 7, first.hold, false, kStart + 1000}));
  call(Release{first.hold, Places{{{1, 1}}}});
  const Held second = hold(8, {1, 2});
  EXPECT_EQ(owner(0).hold, first.hold);
  EXPECT_EQ(owner(1).hold, second.hold);
  buy(second, "paid");
  EXPECT_EQ(
      owner(1),
      (SeatInfo{
          .seat = 1, .state = SeatState::kSold, .buyer = 8, .order = 1, .reference = "paid"}));
  get<OrderChanged>(ChangeOrder{.order = 1, .pass = {{{2, 1}}}, .to = 9});
  call(Refund{1});
  EXPECT_EQ(owner(1), SeatInfo{1});
  buy(hold(10, {1, 1}));
  call(Block{{{3, 1}}});
  for (int life = 0; life < 2; ++life, restart()) {
    EXPECT_EQ(owner(0).buyer, 7);
    EXPECT_EQ(owner(1).order, 3);
    EXPECT_EQ(owner(2).buyer, 9);
    EXPECT_EQ(owner(3), (SeatInfo{3, SeatState::kBlocked}));
  }
}

TEST_F(SeatOwner, APartShowsTheHoldThatCanBeUsed) {
  const EventId tour = series_id(1, 0);
  const EventId date = date_id(tour, 1);
  create(series_manifest({}), tour);
  create(one_row(4), date);
  const auto package = get<Held>(HoldPackage{1, {{date, {{0, 1}}}}}, tour);
  get<Held>(HoldPackage{1, {{date, {{1, 1}}}}}, tour);
  EXPECT_TRUE(owner(0, date).in_package);
  EXPECT_EQ(owner(0, date).hold, package.hold);
}

TEST_F(SeatOwner, OnlyOperatorsMayAsk) {
  create(one_row(4));
  const Bytes command = encode(Command{ReadSeat{0}});
  EXPECT_EQ(run({.scope = kEvent, .command = command}), Result(Status::kForbidden));
}

}  // namespace
}  // namespace tessera::inventory
