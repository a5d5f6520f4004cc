// How a replica judges the queue into it.
#include "replication/protocol/bench_top.h"
#include "tessera/replication/peers/pull_window.h"

namespace tessera::peers {
namespace {

class Floods : public BenchTop {
 protected:
  Floods() { measure(); }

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
    context.now += 10ms;
    paths.hear(
        1, false,
        {.sent_us = static_cast<uint64_t>((context.now - queue_).time_since_epoch().count())}, {});
    return queue_ > 0us && paths.intake_wait() == 0us;
  }

  Paths paths{context};

 private:
  Duration queue_{};
};

TEST_F(Floods, AQueueThatDrainsIsNoLongerPath) {
  for (const Duration step : {100ms, 10ms, 2ms}) {
    EXPECT_FALSE(move_to(2s, 9ms));
    EXPECT_FALSE(move_to(50ms, step));
    EXPECT_TRUE(paths.flooded());
    move_to(0ms, step);
    EXPECT_FALSE(paths.flooded());
  }
}

TEST_F(Floods, ADelayThatStaysIsOne) {
  move_to(200ms, 200ms);
  const Instant began = context.now;
  while (!measure()) ASSERT_LT(context.now, began + 800ms);
  EXPECT_GT(context.now, began + 400ms);
}

TEST(PullWindows, WhatGatheredDuringAPauseIsNoRate) {
  PullWindow window;
  const Instant now{1h};
  window.on_arrived(256 * kKiB, 100ms, now);
  EXPECT_GT(window.for_repairs(100ms, now), 256 * kKiB);
  EXPECT_LT(window.for_repairs(100ms, now), 512 * kKiB);
}

TEST(PullWindows, RepairsLeaveATransferItsFloor) {
  PullWindow window;
  const Instant now{1h};
  const size_t whole = window.for_repairs(1ms, now);
  window.set_transferring(true);
  window.set_repairs_awaited(window.for_repairs(1ms, now));
  EXPECT_GT(window.for_chunks(1ms, now), 0);
  EXPECT_EQ(window.for_repairs(1ms, now) + window.for_chunks(1ms, now), whole);
}

}  // namespace
}  // namespace tessera::peers
