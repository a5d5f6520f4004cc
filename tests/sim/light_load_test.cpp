// A load that the group could carry many times over is not shed, and moves no leader.
#include "sim/failover.h"

namespace tessera::sim {
namespace {

class LightLoad : public Failover {
 protected:
  void start_with(size_t clients, double calls_per_s) {
    setup.clients = clients;
    setup.settings.log_bytes = 64 * kMiB;
    start();
    world->clients().set_load({.calls_per_s = calls_per_s,
                               .least_payload_bytes = 1000,
                               .most_payload_bytes = 1000,
                               .patience = 30s,
                               .most_open = 12'000});
  }

  void slow_syncs(Duration sync) {
    for (const ReplicaId id : world->all()) {
      node(id).paces().least_sync = node(id).paces().most_sync = sync;
    }
  }

  size_t ended_as(channel::Ending ending) {
    return std::ranges::count(world->clients().history(), ending, &Attempt::ending);
  }
  size_t shed() { return ended_as(channel::Ending::kShed); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LightLoad, script_seeds(2, {5, 7, 21}));

TEST_P(LightLoad, IsNotShedInAFailoverOnABusyMachine) {
  start_with(3, 1200);
  busy = true;
  pass(4s);
  node(a).kill();
  pass(5s);
  EXPECT_EQ(shed(), 0);
}

TEST_P(LightLoad, IsNotShedInAFailoverWithSlowSyncsOnABusyMachine) {
  start_with(3, 1200);
  slow_syncs(100ms);
  busy = true;
  pass(4s);
  node(a).kill();
  pass(5s);
  EXPECT_EQ(shed(), 0);
}

// All that such a link carries passes for a light load.
TEST_P(LightLoad, ThatIsTooMuchForASlowLinkWithSlowSyncsIsShedInTime) {
  start_with(50, 500);
  slow_syncs(100ms);
  for (const ReplicaId id : world->all()) world->fabric().narrow(node(id).ip(), 2'500'000, 300ms);
  wait(1s);
  world->clients().set_load({.calls_per_s = 6000,
                             .least_payload_bytes = 1000,
                             .most_payload_bytes = 1000,
                             .patience = 5s,
                             .gives_up = true,
                             .most_open = 100'000});
  wait(10s);
  EXPECT_GT(shed(), 0);
  EXPECT_EQ(ended_as(channel::Ending::kTimedOut), 0);
  world->clients().set_load({});
  world->fabric().widen_all();
}

TEST_P(LightLoad, KeepsItsWindowThroughShortQueues) {
  start_with(3, 1200);
  wait(1s);
  const auto cuts = reached_marks()["window cut"];
  for (int hiccup = 0; hiccup < 10; ++hiccup) {
    world->fabric().weather().delay += 20ms;
    wait(50ms);
    world->fabric().weather().delay -= 20ms;
    wait(250ms);
  }
  EXPECT_TRUE(reached("replica is crowded"));
  EXPECT_EQ(reached_marks()["window cut"], cuts);
}

TEST_P(LightLoad, CausesNoHandOverForAQueueThatHasGone) {
  start_with(3, 1500);
  wait(1s);
  world->fabric().narrow(node(a).ip(), 1'000'000);
  wait(400ms);
  world->fabric().widen_all();
  ASSERT_TRUE(reached("replica is crowded"));
  wait(3s);
  EXPECT_FALSE(reached("leader is crowded"));
}

}  // namespace
}  // namespace tessera::sim
