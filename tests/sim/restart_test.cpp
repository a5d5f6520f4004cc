// Planned restarts under load, and what comes with them on a busy machine.
#include "sim/harness/records.h"
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class Restarts : public Scenario {
 protected:
  // Each client then has more in flight than the smallest window, once answers take 40 ms.
  static constexpr double kCallsPerSecond = 6000;

  void set_syncs(Duration least, Duration most) {
    for (const ReplicaId id : world->all()) {
      node(id).paces().least_sync = least;
      node(id).paces().most_sync = most;
    }
  }

  void restart(ReplicaId id) {
    node(id).tell([](replica::Replica& replica) { replica.drain(); });
    until("the drain", [&] { return node(id).replica().drained(); });
    node(id).kill();
    wait(200ms);
    node(id).start();
    until("readiness", [&] { return report(id).ready; });
  }

  size_t failed() {
    return std::ranges::count_if(world->clients().history(), [](const Attempt& attempt) {
      return attempt.ended != kNever && !attempt.answered();
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Restarts, kScriptSeeds);

TEST_P(Restarts, AllFiveInTurnDuringASpellOfSlowSyncsFailNoCall) {
  start();
  load(kCallsPerSecond);
  wait(1500ms);
  const Instant began = world->now();
  set_syncs(10ms, 20ms);
  for (const ReplicaId id : {a, b, c, d, e}) restart(id);
  wait(began + 4s - world->now());
  ASSERT_GT(percentile(waits_since(began), 50), 35ms);
  set_syncs(0ms, 0ms);
  wait(500ms);
  EXPECT_EQ(failed(), 0);
  EXPECT_LT(percentile(waits_since(began), 99), 200ms);
}

TEST_P(Restarts, AReplicaThatStillReplaysIsNoStandby) {
  start();
  load(2000);
  const auto returned = static_cast<ReplicaId>((a + 2) % 5);
  const auto before_it = static_cast<ReplicaId>((a + 1) % 5);
  node(returned).kill();
  wait(500ms);
  node(returned).paces().apply.hung = true;
  node(returned).start();
  wait(500ms);
  ASSERT_GT(report(returned).synced, report(returned).applied + 512);

  const Instant struck = world->now();
  const uint64_t probes = world->clients().traffic().probes;
  // Or a client's nudge would fetch the answers that the standby owes.
  world->fabric().set_filter(
      [](const Packet& packet, Address /*to*/) { return describe(packet).starts_with("Probe"); });
  node(before_it).paces().apply.hung = true;
  wait(500ms);
  EXPECT_EQ(world->clients().traffic().probes, probes);
  EXPECT_LT(waits_since(struck).back(), 35ms);
  world->fabric().set_filter({});
}

TEST_P(Restarts, OfAllFiveShedNoCallThatHasWaitedForThem) {
  setup.clients = 50;
  setup.settings.log_bytes = 64 * kMiB;
  start();
  for (const ReplicaId id : world->all()) node(id).paces().per_request = 100us;
  world->clients().set_load({.calls_per_s = 5000,
                             .least_payload_bytes = kKiB,
                             .most_payload_bytes = kKiB,
                             .most_open = 100'000});
  wait(500ms);
  for (const ReplicaId id : world->all()) node(id).cut_power();
  wait(2s);
  for (const ReplicaId id : world->all()) world->revive(id);
  until(
      "the calls that piled up", [&] { return world->clients().open() < 200; }, 5s);
  EXPECT_EQ(
      std::ranges::count(world->clients().history(), channel::Ending::kShed, &Attempt::ending), 0);
}

}  // namespace
}  // namespace tessera::sim
