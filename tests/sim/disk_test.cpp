// Power cuts, and disks that are empty, old, damaged, slow, hung or full.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

using Disks = Scenario;
INSTANTIATE_TEST_SUITE_P(Seeds, Disks, kScriptSeeds);

TEST_P(Disks, PowerCutOnAllFiveAndOnlyThreeComeBack) {
  start();
  load(3000);
  buy_the_seats();
  const World::Places all = world->all();
  for (const ReplicaId id : all) node(id).paces().log = {2ms, 4ms};
  until("unsynced writes everywhere", [&] {
    return std::ranges::all_of(all, [&](ReplicaId id) { return node(id).unsynced_bytes() > 0; });
  });
  for (const ReplicaId id : all) node(id).cut_power();
  for (const ReplicaId id : {c, d, e}) node(id).start();
  EXPECT_EQ(status_of(hold_the_seats()), api::Status::kConflict);
}

// Only C, D and E hold a purchase. Then only A, B and C are awake.
class LoneWitness : public Scenario {
 protected:
  void commit_without_a_and_b() {
    start();
    earlier = node(c).backup();
    for (const ReplicaId id : {a, b}) world->isolate(id);
    for (const ReplicaId id : {a, b}) node(id).pause();
    buy_the_seats();
    ASSERT_LT(report(b).last, report(c).synced);
    node(c).cut_power();
    for (const ReplicaId id : {d, e}) node(id).pause();
  }

  void wake_a_b_and_c() {
    world->fabric().mend_all();
    for (const ReplicaId id : {a, b, c}) world->revive(id);
  }

  void expect_silence_until_a_witness_wakes() {
    wake_a_b_and_c();
    const Attempt& again = hold_the_seats();
    wait(4s);
    EXPECT_EQ(report(c).role, Role::kLearner);
    EXPECT_FALSE(again.answered());
    node(d).resume();
    EXPECT_EQ(status_of(again), api::Status::kConflict);
  }

  Node::Backup earlier;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LoneWitness, kScriptSeeds);

TEST_P(LoneWitness, AfterAPowerCutItStillKnows) {
  commit_without_a_and_b();
  wake_a_b_and_c();
  EXPECT_EQ(status_of(hold_the_seats()), api::Status::kConflict);
}

TEST_P(LoneWitness, WithAnEmptyDiskItDoesNotVote) {
  commit_without_a_and_b();
  node(c).wipe();
  expect_silence_until_a_witness_wakes();
}

TEST_P(LoneWitness, WithAnEarlierCopyOfItsDiskItDoesNotVote) {
  commit_without_a_and_b();
  node(c).restore(earlier);
  expect_silence_until_a_witness_wakes();
}

TEST_P(Disks, AWholeMachineRolledBackIsFoundOutByTheLeader) {
  start();
  const Node::Image earlier = node(b).image();
  buy_the_seats();
  wait(100ms);
  node(b).roll_back(earlier, Node::Memory::kKept);
  node(b).start();
  ASSERT_EQ(node(b).incarnation(), Incarnation::kFounder);
  until("a rejoin", [&] { return node(b).incarnation() != Incarnation::kFounder; });
  EXPECT_TRUE(reached("leader exposes an old disk"));
  await_all_ready();
}

TEST_P(Disks, ABitFlippedMidLogNeverReachesAnElection) {
  setup.settings.log_bytes = 512 * kKiB;
  start();
  load(1000);
  buy_the_seats();
  wait(200ms);
  // Most bits are in unused room, and harmless.
  for (int flips = 0; node(b).incarnation() == Incarnation::kFounder; ++flips) {
    ASSERT_LT(flips, 500);
    node(b).flip_log_bit();
    node(b).start();
  }
  steer_to(b);
  EXPECT_EQ(status_of(hold_the_seats()), api::Status::kConflict);
}

TEST_P(Disks, ADamagedCheckpointNeverReachesAnElection) {
  setup.settings.log_bytes = 256 * kKiB;
  start();
  load(1000);
  buy_the_seats();
  until("checkpoints", [&] { return report(b).counters.checkpoints >= 2; });
  node(b).damage_checkpoint();
  node(b).start();
  ASSERT_NE(node(b).incarnation(), Incarnation::kFounder);
  steer_to(b);
  EXPECT_EQ(status_of(hold_the_seats()), api::Status::kConflict);
}

TEST_P(Disks, PowerCutsAtEveryStepOfCheckpointAndTrim) {
  setup.settings.log_bytes = 128 * kKiB;
  start();
  load(1000);
  for (uint64_t step = 0; step < 30; ++step) {
    until("a checkpoint", [&] { return node(b).machine().checkpointing(); });
    node(b).disk().fail_after(step);
    until("the failure", [&] { return !node(b).up(); });
    node(b).cut_power();
    node(b).start();
  }
  EXPECT_EQ(node(b).incarnation(), Incarnation::kFounder);
}

TEST_P(Disks, ASlowFollowersTailIsOverwrittenAndThenItLosesPower) {
  start();
  buy_the_seats();
  world->partition({a, b}, {c, d, e});
  confine(1, {a, b});
  confine(2, {c, d, e});
  node(b).paces().log.hung = true;
  const Index common = report(a).last;
  for (int i = 0; i < 10; ++i) {
    hold_the_seats(1);
    wait(5ms);
  }
  ASSERT_GT(report(b).last, common);
  ASSERT_GT(node(b).unsynced_bytes(), 0);

  const ReplicaId next = leader_among({c, d, e});
  result_of(hold_the_seats(2));
  node(a).kill();
  node(b).paces().log = {30ms, 30ms};
  world->fabric().mend_all();
  until("the overwrite", [&] { return report(b).commit >= report(next).commit; });
  ASSERT_GT(node(b).unsynced_bytes(), 0);
  EXPECT_TRUE(reached("unsynced entry overwritten"));
  wait(world->random().between(0ms, 90ms));
  node(b).cut_power();
  world->revive(b);
  node(next).kill();
  EXPECT_EQ(status_of(hold_the_seats()), api::Status::kConflict);
  EXPECT_EQ(node(b).incarnation(), Incarnation::kFounder);
}

TEST_P(Disks, OnlyTheLeadersDiskHangs) {
  start();
  load(2000);
  node(a).paces().log.hung = node(a).paces().state.hung = true;
  const Instant began = world->now();
  leader_among({b, c, d, e});
  world->expect_progress();
  ASSERT_GT(node(a).unsynced_bytes(), 0);
  EXPECT_FALSE(node(a).leads());
  EXPECT_LT(waits_since(began).back(), 3s);
}

TEST_P(Disks, ALeaderWhoseOnlyQuorumNeedsItsHungDiskStepsDown) {
  start();
  load(200);
  world->partition({a}, {d, e});
  node(a).paces().log.hung = true;
  world->expect_progress();
  EXPECT_FALSE(node(a).leads());
}

TEST_P(Disks, ALeaderWithAHungDiskPicksAnHeirThatHearsIt) {
  setup.settings.log_bytes = 64 * kKiB;
  start();
  // With no load all are level, and the first in line is the lowest ID.
  const ReplicaId deaf = std::min({b, c, d, e});
  node(a).paces().log.hung = node(a).paces().state.hung = true;
  load(2000);
  wait(200ms);
  load(0);
  ASSERT_EQ(report(deaf).synced, report(a).last);
  world->fabric().cut(node(a).ip(), node(deaf).ip());
  leader_among({b, c, d, e});
  world->expect_progress();
}

TEST_P(Disks, SlowSyncsEverywhereCauseNoElection) {
  start();
  load(200);
  const Term term = report(a).term;
  for (const ReplicaId id : {a, b, c, d, e}) node(id).paces().log = {900ms, 900ms};
  wait(8s);
  EXPECT_EQ(report(a).term, term);
  for (const ReplicaId id : {a, b, c, d, e}) node(id).paces().log = Paces{}.log;
  wait(2s);
}

TEST_P(Disks, AnElectionOnSlowDisksIsNotCutShort) {
  start();
  load(200);
  const Term term = report(a).term;
  for (const ReplicaId id : {b, c, d, e}) node(id).paces().log = {100ms, 400ms};
  node(a).kill();
  until(
      "a leader", [&] { return report(b).term > term && report(b).leader != kNoReplica; }, 10s);
  EXPECT_LE(report(b).term, next(next(term)));
  for (const ReplicaId id : {b, c, d, e}) node(id).paces().log = Paces{}.log;
  wait(1s);
}

TEST_P(Disks, OnlyTheLeadersCheckpointHangs) {
  setup.settings.log_bytes = 512 * kKiB;
  start();
  load(2000);
  const Instant struck = world->now();
  node(a).paces().state.hung = true;
  leader_among({b, c, d, e});
  EXPECT_TRUE(reached("leader's log is full"));
  world->expect_progress();
  EXPECT_LE(world->now() - struck, 3s);
}

TEST_P(Disks, AFullDiskStopsItsReplicaAndNothingElse) {
  start();
  load(1000);
  node(a).disk().set_full(true);
  until("the stop", [&] { return !node(a).up(); });
  world->expect_progress();
  world->revive(a);
  EXPECT_EQ(node(a).incarnation(), Incarnation::kFounder);
}

TEST_P(Disks, ADeadMachineIsReplacedAndThenCounts) {
  start();
  load(1000);
  buy_the_seats();
  node(b).kill();
  world->replace(b);
  await_all_ready();
  for (const ReplicaId id : {a, c}) node(id).kill();
  EXPECT_EQ(status_of(hold_the_seats()), api::Status::kConflict);
}

}  // namespace
}  // namespace tessera::sim
