#include "tessera/channel/backlog.h"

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
    backlog.end_shed();
  }

  Backlog backlog;
  Instant now{1s};
  std::vector<std::pair<uint64_t, Ending>> ended;
};

TEST_F(BacklogTest, ShedsHoldsButNotPurchasesPastCapacity) {
  push(1, false);
  backlog.on_answer(1ms, now += 300ms);
  push(2, false);
  push(3, true);
  EXPECT_EQ(ended, (decltype(ended){{2, Ending::kShed}}));
  EXPECT_EQ(backlog.pop(now).scope, 3);
  EXPECT_EQ(backlog.pop(now).scope, 1);
}

TEST_F(BacklogTest, KeepsTheQueueShortUntilAnOverloadHasPassed) {
  push(1, false);
  backlog.on_answer(1ms, now += 300ms);
  push(2, false);
  backlog.pop(now);
  push(3, false);
  backlog.on_answer(1ms, now += 20ms);
  push(4, false);
  backlog.on_answer(1ms, now += 150ms);
  push(5, false);
  EXPECT_EQ(ended, (decltype(ended){{2, Ending::kShed}, {4, Ending::kShed}}));
}

TEST_F(BacklogTest, ShedsNothingDuringOrJustAfterAFailover) {
  backlog.on_answer(1ms, now);
  push(1, false);
  now += 400ms;
  push(2, false);
  backlog.on_answer(400ms, now);
  push(3, false);
  EXPECT_TRUE(ended.empty());
}

TEST_F(BacklogTest, ShedsWhenASlowGroupAnswersInBursts) {
  push(1, false);
  for (int burst = 0; burst < 5; ++burst) backlog.on_answer(200ms, now += 200ms);
  now += 150ms;
  push(2, false);
  EXPECT_EQ(ended, (decltype(ended){{2, Ending::kShed}}));
}

TEST_F(BacklogTest, ShedsStaleHoldsOnlyPastCapacity) {
  push(1, false);
  push(2, true);
  backlog.on_answer(2s, now += 2s);
  backlog.shed_hopeless(now, 6ms);
  EXPECT_EQ(backlog.size(), 2);

  push(3, false);
  backlog.on_answer(1ms, now += 500ms);
  push(4, false);
  backlog.shed_hopeless(now, 6ms);
  backlog.end_shed();
  EXPECT_EQ(ended, (decltype(ended){{4, Ending::kShed}, {1, Ending::kShed}}));
  EXPECT_EQ(backlog.size(), 2);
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
