#include "tessera/host/client/ranks.h"

#include <gtest/gtest.h>

namespace tessera::client {
namespace {

using channel::Rank;

class RanksTest : public testing::Test {
 protected:
  void answer(api::EventId event, api::Status status, int times) {
    while (times-- > 0) ranks.on_hold_answered(event, status);
  }
  Rank of_a_hold(api::EventId event) { return ranks.rank(event, api::HoldBest{}, now); }
  void SetUp() override { ASSERT_EQ(of_a_hold(1), Rank::kUsual); }

  Ranks ranks;
  Instant now{1h};
};

TEST_F(RanksTest, OnlyTheHoldsOfASoldOutShowGoLast) {
  answer(1, api::Status::kSoldOut, 20);
  EXPECT_EQ(of_a_hold(1), Rank::kLow);
  EXPECT_EQ(of_a_hold(2), Rank::kUsual);
  EXPECT_EQ(ranks.rank(1, api::ReadAvailability{}, now), Rank::kUsual);
  EXPECT_EQ(ranks.rank(1, api::Release{}, now), Rank::kHigh);
}

TEST_F(RanksTest, OffersGoBeforeJoinsAndThoseBeforeBuyersWhoPollOrJumpTheLine) {
  answer(1, api::Status::kOthersWaiting, 20);
  EXPECT_EQ(ranks.rank(1, api::ReadOffers{}, now), Rank::kHigh);
  EXPECT_EQ(ranks.rank(1, api::LeaveList{}, now), Rank::kHigh);
  EXPECT_EQ(ranks.rank(1, api::JoinList{}, now), Rank::kUsual);
  EXPECT_EQ(ranks.rank(1, api::ReadListEntry{}, now), Rank::kLow);
  EXPECT_EQ(of_a_hold(1), Rank::kLow);
}

TEST_F(RanksTest, AShowThatGrantsHalfOfItsHoldsIsNotDoubted) {
  for (int round = 0; round < 100; ++round) {
    answer(1, api::Status::kConflict, 2);
    answer(1, api::Status::kOk, 2);
    answer(1, api::Status::kOverLimit, 20);
    ASSERT_EQ(of_a_hold(1), Rank::kUsual);
  }
}

TEST_F(RanksTest, TheDoubtEndsWithNewSeatsOrWithoutNewRefusals) {
  answer(1, api::Status::kSoldOut, 1000);
  answer(2, api::Status::kSoldOut, 1000);
  answer(1, api::Status::kOk, 3);
  EXPECT_EQ(of_a_hold(1), Rank::kUsual);
  EXPECT_EQ(of_a_hold(2), Rank::kLow);
  now += 2s;
  EXPECT_EQ(of_a_hold(2), Rank::kUsual);
}

}  // namespace
}  // namespace tessera::client
