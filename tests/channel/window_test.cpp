#include "tessera/channel/window.h"

#include <gtest/gtest.h>

namespace tessera::channel {
namespace {

// Answers one body each millisecond for a second, each after `wait(i)`.
template <class Wait>
void answer_for_a_second(Window& window, Instant& now, Wait wait) {
  for (int i = 0; i < 1000; ++i) window.on_answer(wait(i), now += 1ms);
}

TEST(Window, IgnoresOccasionalSlowAnswers) {
  Window window;
  Instant now;
  const size_t before = window.bytes();
  answer_for_a_second(window, now, [](int i) { return i % 4 == 1 ? 80ms : 3ms; });
  EXPECT_EQ(window.bytes(), before);
  EXPECT_FALSE(window.pressed(now));
}

TEST(Window, ShrinksUnderAStandingQueueAndGrowsBackWhenItBlocks) {
  Window window;
  Instant now;
  const size_t before = window.bytes();
  answer_for_a_second(window, now, [](int i) { return i == 0 ? 3ms : 60ms; });
  EXPECT_LT(window.bytes(), before / 4);
  EXPECT_TRUE(window.pressed(now));
  answer_for_a_second(window, now, [&](int) {
    window.on_blocked();
    return 3ms;
  });
  EXPECT_GT(window.bytes(), before);
}

TEST(Window, TakesASteadyDelayForSlowSyncsWhileNoCallWaits) {
  Window window;
  Instant now;
  const size_t before = window.bytes();
  for (int second = 0; second < 10; ++second) {
    answer_for_a_second(window, now, [&](int i) {
      window.on_drained();
      return second + i == 0 ? 3ms : 60ms + i % 20 * 1ms;
    });
  }
  EXPECT_GT(window.bytes(), before * 3 / 4);
}

TEST(Window, ShrinksUnderAGrowingDelayThoughNoCallWaitsAndThenRecovers) {
  Window window;
  Instant now;
  const size_t before = window.bytes();
  answer_for_a_second(window, now, [&](int i) {
    window.on_drained();
    return 3ms + i * 500us;
  });
  EXPECT_LT(window.bytes(), before / 4);
  answer_for_a_second(window, now, [&](int) {
    window.on_drained();
    return 3ms;
  });
  EXPECT_GE(window.bytes(), before);
  EXPECT_LE(window.bytes(), before * 9 / 8);
}

}  // namespace
}  // namespace tessera::channel
