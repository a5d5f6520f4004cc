// Checkpoints that are too slow for the load, although the logs' own writes are quick.
#include "sim/failover.h"

namespace tessera::sim {
namespace {

class SlowCheckpoints : public Failover {
 protected:
  // At a rate that fills a log in 2 s.
  void sell_with_slow_checkpoints_on(size_t replicas) {
    setup.clients = 4;
    setup.settings = {.copies = Copies::kAll, .log_bytes = 16 * kMiB};
    start();
    const World::Places places{a, b, c, d, e};
    for (const ReplicaId id : std::span(places).first(replicas)) node(id).paces().state = {4s, 4s};
    began = world->now();
    term = report(a).term;
    world->clients().set_load({.calls_per_s = 500,
                               .least_payload_bytes = 16'000,
                               .most_payload_bytes = 16'000,
                               .patience = 5s,
                               .most_open = 6000});
  }

  // Other scripts show that the group recovers, which takes long to simulate.
  void TearDown() override {}

  Instant began;
  Term term{};
};
INSTANTIATE_TEST_SUITE_P(Seeds, SlowCheckpoints, script_seeds(2));

// All logs begin to fill at once. Checkpoints that came together would slow every keeper together.
TEST_P(SlowCheckpoints, TheFirstOfARushComeOneAfterAnother) {
  sell_with_slow_checkpoints_on(0);
  Duration last{};
  for (const ReplicaId id : {4, 3, 2, 1, 0}) {
    until("its checkpoint", [&] { return report(id).counters.checkpoints > 0; });
    const Duration at = world->now() - began;
    EXPECT_GT(at - std::exchange(last, at), 100ms) << "replica " << int{id};
  }
}

TEST_P(SlowCheckpoints, OnEveryReplicaSlowTheSaleButNeitherStopItNorMoveTheLead) {
  sell_with_slow_checkpoints_on(5);
  wait(8s);
  EXPECT_LT(longest_silence(began), 1s);
  EXPECT_EQ(report(a).term, term);
}

TEST_P(SlowCheckpoints, OnTheLeaderAloneMoveTheLead) {
  sell_with_slow_checkpoints_on(1);
  wait(3500ms);
  EXPECT_LT(longest_silence(began), 1s);
  EXPECT_NE(world->leader(), a);
}

}  // namespace
}  // namespace tessera::sim
