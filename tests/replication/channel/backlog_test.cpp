#include "tessera/replication/channel/backlog.h"

#include <gtest/gtest.h>

namespace tessera::channel {
namespace {

class BacklogTest : public testing::Test {
 protected:
  void push(uint64_t scope, bool urgent, Instant deadline = kNever) {
    const auto done = [this, scope](const Completion& end) {
      ended.emplace_back(scope, end.ending);
    };
    backlog.push({{.scope = scope, .urgent = urgent, .deadline = deadline, .done = done}}, now);
  }

  void push(uint64_t scope, Rank rank, int count = 1) {
    const auto done = [this, scope](const Completion& end) {
      ended.emplace_back(scope, end.ending);
    };
    while (count-- > 0) backlog.push({{.scope = scope, .rank = rank, .done = done}}, now);
  }
  std::vector<uint64_t> pop(int count) {
    std::vector<uint64_t> scopes;
    while (count-- > 0) scopes.push_back(backlog.pop(now).scope);
    return scopes;
  }

  Backlog backlog;
  Instant now{1s};
  std::vector<std::pair<uint64_t, Ending>> ended;
};

TEST_F(BacklogTest, ShedsHoldsButNotPurchasesPastCapacity) {
  push(1, false);
  push(2, true);
  now += 50ms;
  push(3, false);
  backlog.shed(60ms, now += 10ms);
  EXPECT_EQ(ended, (decltype(ended){{1, Ending::kShed}}));
  EXPECT_EQ(backlog.pop(now).scope, 2);
  EXPECT_EQ(backlog.pop(now).scope, 3);
}

TEST_F(BacklogTest, CallsLeaveInTheirOrderWhileTheGroupHasRoom) {
  push(3, Rank::kLow, 2);
  push(2, Rank::kUsual);
  push(1, Rank::kHigh);
  backlog.shed(std::nullopt, now);
  EXPECT_EQ(pop(4), (std::vector<uint64_t>{3, 3, 2, 1}));
}

TEST_F(BacklogTest, PastCapacityRanksGoInTurnAndSoDoTheScopesOfOne) {
  push(1, Rank::kLow);
  push(2, Rank::kUsual, 3);
  push(3, Rank::kUsual, 2);
  backlog.shed(50ms, now);
  push(4, Rank::kUsual);
  push(5, Rank::kHigh);
  push(6, true);
  EXPECT_EQ(pop(9), (std::vector<uint64_t>{6, 5, 2, 3, 4, 2, 3, 2, 1}));
  EXPECT_EQ(backlog.bytes(), 0);
}

TEST_F(BacklogTest, ShedsOnlyTheLongLanesOfTheLowestRank) {
  push(1, Rank::kUsual, 10);
  push(2, Rank::kLow, 20);
  push(3, Rank::kLow);
  backlog.shed(50ms, now += 50ms);
  EXPECT_EQ(ended, decltype(ended)(20, {2, Ending::kShed}));
  EXPECT_GT(backlog.next_shed(50ms, now), now);
}

TEST_F(BacklogTest, SparesNoLaneIfTheShortOnesHoldMostOfTheCalls) {
  push(1, Rank::kLow, 10);
  for (uint64_t scope = 2; scope < 22; ++scope) push(scope, Rank::kUsual);
  backlog.shed(50ms, now += 50ms);
  EXPECT_EQ(ended.size(), 30);
}

TEST_F(BacklogTest, KeepsTheQueueShortUntilAnOverloadHasPassed) {
  push(1, false);
  backlog.shed(60ms, now += 60ms);
  push(2, false);
  backlog.shed(60ms, now += 40ms);
  now += 1s;
  push(3, false);
  backlog.shed(60ms, now += 40ms);
  EXPECT_EQ(ended, (decltype(ended){{1, Ending::kShed}, {2, Ending::kShed}}));
}

TEST_F(BacklogTest, ShedsNothingUnlessTheGroupSaysSo) {
  push(1, false);
  backlog.shed(std::nullopt, now += 5s);
  EXPECT_TRUE(ended.empty());
  EXPECT_EQ(backlog.next_shed(std::nullopt, now), kNever);
}

TEST_F(BacklogTest, AnOutageExcusesWhatWaitedThroughItUntilThatFades) {
  const Instant heard = now;
  push(1, false);
  backlog.excuse(heard, now += 3s);
  for (int second = 0; second < 4; ++second, now += 1s) {
    backlog.excuse(kNever, now);
    backlog.shed(50ms, now);
  }
  ASSERT_EQ(backlog.size(), 1);
  backlog.pop(now);

  push(2, false);
  now += 1min;
  push(3, false);
  backlog.pop(now);
  backlog.excuse(kNever, now += 50ms);
  backlog.shed(50ms, now);
  EXPECT_EQ(ended, (decltype(ended){{3, Ending::kShed}}));
}

TEST_F(BacklogTest, AClientsOwnOutageComesOnTopOfWhatTheGroupAllows) {
  const Instant outage = now;
  push(1, false);
  backlog.excuse(outage, now += 1s);
  backlog.shed(5s, now += 4500ms);
  EXPECT_TRUE(ended.empty());
  backlog.shed(5s, now += 1s);
  EXPECT_EQ(ended, (decltype(ended){{1, Ending::kShed}}));
}

// A known issue. Only the call's own part of the outage counts, however late the client comes back.
TEST_F(BacklogTest, AThinClientThatComesBackLateIsExpectedToFailToKeepItsCall) {
  const Instant outage = now;
  now += 2500ms;
  push(1, false);
  backlog.excuse(outage, now += 1s);
  backlog.excuse(kNever, now += 3s);
  backlog.shed(50ms, now);
  EXPECT_EQ(ended, (decltype(ended){{1, Ending::kShed}}));
}

TEST_F(BacklogTest, HearingOfARushLateIsNoExcuse) {
  const Instant heard = now - 1s;
  push(1, false);
  backlog.excuse(heard, now += 200ms);
  backlog.shed(50ms, now);
  EXPECT_EQ(ended, (decltype(ended){{1, Ending::kShed}}));
}

TEST_F(BacklogTest, CountsTheCallsThatItsGroupWillNeverSee) {
  push(1, false);
  push(2, true, now + 1s);
  push(3, true, Instant{});  // It is to go to another group.
  backlog.shed(60ms, now += 60ms);
  backlog.end_due(now += 1s, Ending::kTimedOut);
  EXPECT_EQ(backlog.take_shed().calls, 2);
  EXPECT_EQ(backlog.take_shed().calls, 0);
}

TEST_F(BacklogTest, EndsOnlyTheCallsThatAreDue) {
  push(1, false, now + 5ms);
  push(2, false, now + 1ms);
  EXPECT_EQ(backlog.end_due(now + 2ms, Ending::kTimedOut), now + 5ms);
  EXPECT_EQ(ended, (decltype(ended){{2, Ending::kTimedOut}}));
  EXPECT_EQ(backlog.size(), 1);
}

}  // namespace
}  // namespace tessera::channel
