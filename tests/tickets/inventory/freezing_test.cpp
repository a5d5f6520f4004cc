// What an operator can do for live holds while nobody can pay.
#include "tickets/inventory/rig.h"

namespace tessera::inventory {
namespace {

using namespace api;

struct Freezing : testing::Test, Rig {
  uint64_t left_ms(const Held& held) { return get<HoldInfo>(ReadHold{held.hold}).deadline - now(); }
  void expect_to_end_in(const Held& held, uint64_t ms, EventId event = kEvent) {
    wait(ms - 1);
    EXPECT_EQ(status(ReadHold{held.hold}, event), Status::kOk);
    wait(1);
    EXPECT_EQ(status(ReadHold{held.hold}, event), Status::kExpired);
  }
};

TEST_F(Freezing, EachHoldKeepsTheTimeThatItHadLeft) {
  create(one_row(4));
  const Held early = hold(1, {0, 1});
  wait(990);
  ASSERT_EQ(status(FreezeHolds{}), Status::kOk);
  wait(3000);
  const Held late = hold(2, {1, 1});
  wait(3000);
  call(FreezeHolds{});
  restart();
  set_forward(60'000);
  seats().save_image();
  restart();
  set_back(20'000);
  wait(5000);
  EXPECT_TRUE(get<FreezeInfo>(ReadFreeze{}).frozen);
  EXPECT_EQ(left_ms(early), 10);
  EXPECT_EQ(left_ms(late), 1000);
  ASSERT_EQ(status(ThawHolds{}), Status::kOk);
  EXPECT_FALSE(get<FreezeInfo>(ReadFreeze{}).frozen);
  expect_to_end_in(early, 10);
  expect_to_end_in(late, 990);
}

TEST_F(Freezing, AFrozenHoldIsExtendedAndBoughtAsEver) {
  create(one_row(4));
  const Held held = hold(1, {0, 1});
  wait(500);
  call(FreezeHolds{});
  wait(10'000);
  EXPECT_EQ(get<Extended>(Extend{held.hold, 1}).expires_in_ms, 500);
  wait(10'000);
  EXPECT_EQ(get<Extended>(Extend{held.hold, 9000}).expires_in_ms, 1500);
  wait(10'000);
  EXPECT_EQ(buy(held).order, 1);
}

TEST_F(Freezing, ARaisedCapReachesLiveHoldsAndALoweredOneDoesNot) {
  create(one_row(4));
  const Held first = hold(1, {0, 1});
  const Held second = hold(2, {1, 1});
  const auto extend = [&](const Held& held) {
    return get<Extended>(Extend{held.hold, 9000}).expires_in_ms;
  };
  call(Amend{.max_hold_ms = 5000});
  format = 5;
  EXPECT_EQ(extend(first), 2000);
  format = 6;
  EXPECT_EQ(extend(first), 5000);
  call(Amend{.max_hold_ms = 1000});
  EXPECT_EQ(extend(second), 2000);
  wait(3000);
  EXPECT_EQ(extend(first), 2000);
}

TEST_F(Freezing, TheFeedGivesTheSameDeadlinesWithNoNewKindOfChange) {
  create(one_row(4));
  call(FreezeHolds{});
  wait(50);
  hold(1, {0, 1});
  wait(70);
  hold(2, {1, 1});
  hold(3, {2, 1});
  wait(90);
  call(ThawHolds{});
  call(ThawHolds{});
  std::vector<std::pair<ChangeKind, uint64_t>> shown;
  for (const Change& change : get<ChangePage>(ReadChanges{}).changes)
    shown.emplace_back(change.kind, change.kind == ChangeKind::kHeld ? change.deadline - kStart
                                                                     : change.rewound_ms);
  using enum ChangeKind;
  EXPECT_EQ(shown, (decltype(shown){{kReturned, 0},
                                    {kHeld, 1050},
                                    {kReturned, 70},
                                    {kHeld, 1120},
                                    {kHeld, 1120},
                                    {kReturned, 90}}));
}

TEST_F(Freezing, APackageAndItsPartsStandStillTogether) {
  const EventId tour = series_id(1, 0);
  const EventId first = date_id(tour, 1);
  const EventId later = date_id(tour, 2);
  create(series_manifest({.hold_ms = 300}), tour);
  create(one_row(4), first);
  call(FreezeHolds{}, first);
  create(one_row(4), later);
  restart();
  EXPECT_TRUE(get<FreezeInfo>(ReadFreeze{}, later).frozen);
  const auto package = get<Held>(HoldPackage{1, {{first, {{0, 1}}}, {later, {{0, 1}}}}}, tour);
  wait(2000);
  get<Held>(HoldBest{2, 1}, first);
  wait(2000);
  EXPECT_EQ(get<Extended>(Extend{package.hold, 400}, tour).expires_in_ms, 400);
  wait(2000);
  call(ThawHolds{}, tour);
  wait(399);
  EXPECT_EQ(get<Availability>(ReadAvailability{}, tour).total.held, 3);
  expect_to_end_in(package, 1, tour);
  EXPECT_EQ(get<Availability>(ReadAvailability{}, tour).total.held, 1);
}

}  // namespace
}  // namespace tessera::inventory
