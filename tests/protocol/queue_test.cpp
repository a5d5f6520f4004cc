// How a replica judges the queue into it.
#include <gtest/gtest.h>

#include "tessera/peers/flood.h"
#include "tessera/peers/pull_window.h"

namespace tessera::peers {
namespace {

class Floods : public testing::Test {
 protected:
  // Moves the queue by `step` every 10 ms. Returns whether it was ever taken for a longer path.
  bool move_to(Duration goal, Duration step) {
    bool outlasted = false;
    while (queue_ != goal) {
      queue_ = std::clamp(goal, queue_ - step, queue_ + step);
      outlasted |= measure();
    }
    return outlasted;
  }
  bool measure() {
    now += 10ms;
    flood.measure(queue_, now);
    return flood.outlasts_any_queue(now);
  }

  Flood flood;
  Instant now{1h};

 private:
  Duration queue_{};
};

TEST_F(Floods, AQueueThatDrainsIsNoLongerPath) {
  for (const Duration step : {100ms, 10ms, 2ms}) {
    EXPECT_FALSE(move_to(2s, 9ms));
    EXPECT_FALSE(move_to(50ms, step));
    EXPECT_TRUE(flood.on(now));
    move_to(0ms, step);
    EXPECT_FALSE(flood.on(now));
  }
}

TEST_F(Floods, ADelayThatStaysIsOne) {
  move_to(200ms, 200ms);
  const Instant began = now;
  while (!measure()) ASSERT_LT(now, began + 800ms);
  EXPECT_GT(now, began + 400ms);
}

TEST(PullWindows, WhatGatheredDuringAPauseIsNoRate) {
  PullWindow window;
  const Instant now{1h};
  window.on_arrived(256 * kKiB, 100ms, now);
  EXPECT_GT(window.bytes(100ms, now), 256 * kKiB);
  EXPECT_LT(window.bytes(100ms, now), 512 * kKiB);
}

}  // namespace
}  // namespace tessera::peers
