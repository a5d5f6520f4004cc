#include "tessera/tickets/balance/capacity.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tessera::balance {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;

class Gauging : public testing::Test {
 protected:
  void serve(double per_s, Duration duration, bool shed = false, double busy = 0.1) {
    for (; duration > 0us; duration -= 250ms)
      gauge_.follow({250ms, per_s / 4, shed, std::chrono::round<Duration>(250ms * busy)});
  }
  // Beside two groups that were full at 1,000.
  [[nodiscard]] double presumed() const {
    const api::Capacity other{.limit = 1000, .has_shed = true};
    return presume_capacities(std::array{gauge_.read(), other, other}).front();
  }

  Gauge gauge_;
};

TEST_F(Gauging, WhatAGroupServesWhileItShedsIsItsLimit) {
  serve(100, 10s);
  EXPECT_EQ(presumed(), 1000);
  serve(500, 2s, /*shed=*/true);
  serve(100, 1min);
  EXPECT_EQ(gauge_.read().limit, 500);
  EXPECT_TRUE(gauge_.read().has_shed);
  EXPECT_NEAR(presumed(), 500, 20);
}

TEST_F(Gauging, TheBacklogOfAStallShowsNoLimit) {
  for (int stall = 0; stall < 20; ++stall) {
    serve(0, 500ms);
    serve(900, 750ms, /*shed=*/true);
    serve(500, 1s);
  }
  EXPECT_EQ(gauge_.read().limit, 0);
}

TEST_F(Gauging, ABadSpellIsNotTakenForTheLimitUnlessItLasts) {
  serve(1000, 10s);
  serve(500, 5s, /*shed=*/true);
  EXPECT_EQ(presumed(), 1000);
  serve(400, 1min);
  EXPECT_EQ(presumed(), 1000);
  serve(1000, 10s);
  serve(500, 11s, /*shed=*/true);
  EXPECT_NEAR(presumed(), 500, 50);
}

TEST_F(Gauging, ANearlyFullThreadShowsTheLimitBeforeAnyCallIsShed) {
  serve(300, 10s, /*shed=*/false, /*busy=*/0.7);
  EXPECT_EQ(gauge_.read().limit, 0);
  serve(450, 10s, /*shed=*/false, /*busy=*/0.9);
  EXPECT_NEAR(gauge_.read().limit, 500, 10);
  EXPECT_FALSE(gauge_.read().has_shed);
}

TEST_F(Gauging, AGroupThatCarriesMoreThanItsLimitIsTrustedWithMoreStill) {
  serve(500, 5s, /*shed=*/true);
  serve(600, 5s);
  EXPECT_EQ(presumed(), 750);
}

TEST_F(Gauging, AnOldLimitDriftsToThatOfTheOthers) {
  serve(500, 5s, /*shed=*/true);
  serve(100, 12min + 30s);
  EXPECT_NEAR(presumed(), 750, 20);
  serve(100, 8min);
  EXPECT_EQ(presumed(), 1000);
}

TEST(PresumedCapacities, GroupsCountAsAlikeUnlessTheyDifferByMoreThanTheDoubt) {
  const std::vector<api::Capacity> known{{.limit = 900, .doubt = 150},
                                         {.limit = 1000},
                                         {.limit = 400, .doubt = 50},
                                         {.limit = 1000},
                                         {}};
  EXPECT_THAT(presume_capacities(known), ElementsAre(1000, 1000, 450, 1000, 1000));
}

TEST(PresumedCapacities, GroupsThatWereNeverFullHaveRoomBeyondWhatOneOfThemHasCarried) {
  const std::vector<api::Capacity> known{{.limit = 400}, {.carried = 800}, {.carried = 100}};
  EXPECT_THAT(presume_capacities(known),
              ElementsAre(400, DoubleNear(1000, 1), DoubleNear(1000, 1)));
}

}  // namespace
}  // namespace tessera::balance
