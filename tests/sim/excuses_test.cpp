// A group that has room sheds nothing, whatever a fault has left waiting.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class WithRoom : public Scenario {
 protected:
  WithRoom() { setup.settings.log_bytes = 256 * kMiB; }

  void offer(double calls_per_s, size_t payload_bytes) {
    world->clients().set_load({.calls_per_s = calls_per_s,
                               .least_payload_bytes = payload_bytes,
                               .most_payload_bytes = payload_bytes,
                               .patience = 10s,
                               .gives_up = true,
                               .most_open = 1'000'000});
  }
  int64_t shed() {
    return std::ranges::count(world->clients().history(), channel::Ending::kShed, &Attempt::ending);
  }
  void stall(size_t clients, size_t replicas) {
    setup.clients = clients;
    start();
    for (const ReplicaId id : world->all()) node(id).paces().per_datagram = 15us;
    offer(6000, 200);
    wait(1500ms);
    const World::Places places{e, d, c, b, a};
    for (const ReplicaId id : std::span(places).first(replicas)) node(id).pause();
    wait(3500ms);
    for (const ReplicaId id : world->all()) node(id).resume();
    wait(3s);
  }
  void lengthen_paths(Duration step, Duration then = 2s) {
    setup.clients = 8;
    start();
    offer(5000, kKiB);
    wait(1s);
    world->fabric().weather().delay += step;
    wait(then);
  }
  void lengthen_paths_to_d_and_e() {
    setup.clients = 8;
    start();
    offer(2000, kKiB);
    for (const ReplicaId id : {d, e}) world->fabric().move_away(node(id).ip(), 60ms);
    wait(1s);
  }
  // At chrony's fastest rate, on a replica that the quorum needs.
  void expect_no_delay_from_a_slew(ReplicaId slewed) {
    start();
    for (const ReplicaId id : {d, e}) node(id).kill();
    offer(2000, kKiB);
    wait(500ms);
    const Instant began = world->now();
    node(slewed).slew_clock(1.0 / 12);
    wait(11s);
    EXPECT_LT(waits_since(began).back(), 20ms);
    EXPECT_EQ(shed(), 0);
  }
  void hand_over_twice() {
    for (const ReplicaId heir : {b, c}) {
      steer_to(heir);
      wait(700ms);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, WithRoom, script_seeds(1, {5}));

TEST_P(WithRoom, AStallOfAllReplicasShedsNoCallOfAFewClients) {
  stall(16, 5);
  EXPECT_EQ(shed(), 0);
}

TEST_P(WithRoom, AStallOfAllReplicasShedsNoCallOfAThousandClients) {
  stall(1000, 5);
  EXPECT_EQ(shed(), 0);
}

TEST_P(WithRoom, AStallOfThreeFollowersShedsNothing) {
  stall(1000, 3);
  EXPECT_EQ(shed(), 0);
}

// The group has seen no stall, or has forgotten it by now.
TEST_P(WithRoom, ClientsThatComeBackLateShedNothingOfWhatWaited) {
  setup.clients = 16;
  start();
  for (const ReplicaId id : world->all()) node(id).paces().per_request = 100us;
  offer(3000, 200);
  wait(500ms);
  for (size_t client = 0; client < setup.clients; ++client) confine(client, {});
  wait(3s);
  world->fabric().mend_all();
  wait(2s);
  EXPECT_TRUE(reached("window cut"));
  EXPECT_EQ(shed(), 0);
}

TEST_P(WithRoom, AnOutageThatClientsHaveCaughtUpWithExcusesNoRush) {
  setup.clients = 16;
  start();
  for (const ReplicaId id : world->all()) node(id).paces().per_request = 100us;
  offer(1000, 200);
  wait(500ms);
  for (size_t client = 0; client < setup.clients; ++client) confine(client, {});
  wait(4s);
  world->fabric().mend_all();
  wait(1s);
  ASSERT_EQ(shed(), 0);
  offer(30'000, 200);
  wait(400ms);
  EXPECT_GT(shed(), 0);
}

TEST_P(WithRoom, TwoFollowersThatKeepFallingMuteCostNoCall) {
  setup.clients = 16;
  start();
  for (const ReplicaId id : world->all()) node(id).paces().per_request = 600us;
  offer(1000, 4 * kKiB);
  wait(300ms);
  for (int spell = 0; spell < 8; ++spell, wait(100ms)) {
    for (const ReplicaId id : {d, e}) {
      for (const ReplicaId other : world->all())
        world->fabric().cut(node(id).ip(), node(other).ip());
    }
    wait(world->random().between(60ms, 400ms));
    world->fabric().mend_all();
  }
  EXPECT_EQ(shed(), 0);
  EXPECT_LT(waits_since({}).back(), 500ms);
}

TEST_P(WithRoom, ARollingRestartShedsNothing) {
  setup.clients = 8;
  start();
  for (const ReplicaId id : world->all()) node(id).paces().per_request = 600us;
  offer(1000, 4 * kKiB);
  wait(300ms);
  for (const ReplicaId id : {a, b, c, d, e}) {
    if (world->leader() == id) steer_to(id == e ? a : e);
    node(id).kill();
    wait(100ms);
    node(id).start();
    wait(100ms);
    await_all_ready();
  }
  EXPECT_EQ(shed(), 0);
}

TEST_P(WithRoom, AFollowersSlewedClockDelaysNoCall) { expect_no_delay_from_a_slew(b); }

TEST_P(WithRoom, TheLeadersSlewedClockDelaysNoCall) { expect_no_delay_from_a_slew(a); }

TEST_P(WithRoom, SlowSyncsCostAGatewayAmongThinClientsNoCall) {
  setup.clients = 1000;
  start();
  for (const ReplicaId id : world->all())
    node(id).paces().least_sync = node(id).paces().most_sync = 200ms;
  offer(800, kKiB);
  wait(3s);
  const Instant began = world->now();
  for (Clients& clients = world->clients(); world->now() < began + 6s; wait(5ms))
    clients.call(1, clients.make(1, RequestKind::kWrite));
  EXPECT_LT(waits_since(began).back(), 3s);
  EXPECT_LT(waits_since(began + 4s).back(), 1500ms);
  EXPECT_EQ(shed(), 0);
}

TEST_P(WithRoom, PathsThatGetMuchLongerShedNothing) {
  lengthen_paths(60ms);
  hand_over_twice();
  EXPECT_EQ(shed(), 0);
}

TEST_P(WithRoom, PathsThatGetFarLongerShedNothing) {
  lengthen_paths(200ms);
  wait(3s);
  EXPECT_TRUE(reached("delay is no queue"));
  world->fabric().weather().delay -= 200ms;
  EXPECT_EQ(shed(), 0);
}

TEST_P(WithRoom, PathsThatGetALittleLongerShedNothing) {
  lengthen_paths(10ms);
  EXPECT_TRUE(reached("level delay is no queue"));
  hand_over_twice();
  EXPECT_EQ(shed(), 0);
}

TEST_P(WithRoom, PathsThatGotLongerBeforeTheQuorumNeededThemShedNothing) {
  lengthen_paths_to_d_and_e();
  for (const ReplicaId id : {b, c}) node(id).kill();
  wait(3s);
  EXPECT_EQ(shed(), 0);
}

TEST_P(WithRoom, PathsThatGotLongerBeforeAFailoverNeededThemShedNothing) {
  lengthen_paths_to_d_and_e();
  for (const ReplicaId id : {a, b}) node(id).kill();
  wait(3s);
  EXPECT_EQ(shed(), 0);
}

// Until then the leader sees only the delay that all its paths share, which is none.
TEST_P(WithRoom, PathsThatGotFarLongerBeforeTheQuorumNeededThemShedNothing) {
  setup.clients = 20;
  start();
  wait(2s);
  for (const ReplicaId id : {d, e}) world->fabric().move_away(node(id).ip(), 200ms);
  wait(5s);
  offer(8000, kKiB);
  wait(1s);
  for (const ReplicaId id : {b, c}) node(id).kill();
  wait(2s);
  EXPECT_EQ(shed(), 0);
}

// As where replicas wait for a processor.
TEST_P(WithRoom, PathsThatGetALittleLongerAndUnsteadyShedNothing) {
  lengthen_paths(10ms, 0s);
  for (int spike = 0; spike < 12; ++spike) {
    wait(60ms);
    world->fabric().weather().delay += 5ms;
    wait(20ms);
    world->fabric().weather().delay -= 5ms;
  }
  EXPECT_TRUE(reached("level delay is no queue"));
  EXPECT_EQ(shed(), 0);
}

TEST_P(WithRoom, PathsThatGetLongerByLessThanAFloodShedNothing) {
  lengthen_paths(25ms);
  hand_over_twice();
  EXPECT_EQ(shed(), 0);
}

}  // namespace
}  // namespace tessera::sim
