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
  void lengthen_paths(Duration step) {
    setup.clients = 8;
    start();
    offer(5000, kKiB);
    wait(1s);
    world->fabric().weather().delay += step;
    wait(2s);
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

TEST_P(WithRoom, PathsThatGetMuchLongerShedLittle) {
  lengthen_paths(60ms);
  hand_over_twice();
  EXPECT_LT(shed(), 0.02 * world->clients().history().size());
}

TEST_P(WithRoom, PathsThatGetALittleLongerShedNothing) {
  lengthen_paths(10ms);
  EXPECT_TRUE(reached("level delay is no queue"));
  hand_over_twice();
  EXPECT_EQ(shed(), 0);
}

TEST_P(WithRoom, PathsThatGetLongerByLessThanAFloodShedNothing) {
  lengthen_paths(25ms);
  hand_over_twice();
  EXPECT_EQ(shed(), 0);
}

// Each of these asserts that a miss is still there.
class Overload : public WithRoom {};
INSTANTIATE_TEST_SUITE_P(KnownIssues, Overload, script_seeds(1));

TEST_P(Overload, PathsThatGetFarLongerShedCalls) {
  lengthen_paths(200ms);
  wait(2s);
  world->fabric().weather().delay -= 200ms;
  EXPECT_GT(shed(), 0);
}

TEST_P(Overload, ARushOnSlowLinksLowersTheAnswers) {
  setup.clients = 2000;
  start();
  for (const ReplicaId id : world->all()) world->fabric().narrow(node(id).ip(), 2'500'000, 300ms);
  offer(800, 1000);
  wait(4s);
  offer(6000, 1000);
  std::vector<int64_t> answers;  // In each half second.
  for (int half = 0; half < 6; ++half) {
    const Instant began = world->now();
    wait(500ms);
    answers.push_back(std::ranges::count_if(world->clients().history(), [&](const Attempt& call) {
      return call.answered() && call.ended >= began;
    }));
  }
  world->fabric().widen_all();
  EXPECT_LT(std::ranges::min(answers), 0.9 * (answers[4] + answers[5]) / 2);
}

}  // namespace
}  // namespace tessera::sim
