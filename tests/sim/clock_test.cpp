#include "sim/scenario.h"

namespace tessera::sim {
namespace {

using Clocks = Scenario;
INSTANTIATE_TEST_SUITE_P(Seeds, Clocks, kScriptSeeds);

TEST_P(Clocks, LogTimeFollowsThemBackOnceTheyAreSetRight) {
  start();
  const auto log_time_error = [this] {
    const Attempt& read = send(api::ReadAvailability{});
    result_of(read);
    return static_cast<int64_t>(read.stamp.time - true_time(world->now())) * 1ms;
  };
  world->oracle().expect_clocks_off(24h);
  for (const ReplicaId id : world->all()) node(id).set_clock_error(24h);
  wait(100ms);
  EXPECT_GT(log_time_error(), 23h);

  for (const ReplicaId id : {a, b}) node(id).set_clock_error(0h);
  wait(1s);
  EXPECT_GT(log_time_error(), 23h);
  node(c).set_clock_error(0h);
  wait(100ms);
  EXPECT_TRUE(reached("log time set back"));
  EXPECT_LT(std::chrono::abs(log_time_error()), 100ms);
}

}  // namespace
}  // namespace tessera::sim
