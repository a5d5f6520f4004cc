// Whole machines rolled back, mark and all, and replicas that come to differ.
#include "sim/harness/violation.h"
#include "sim/rollbacks.h"

namespace tessera::sim {
namespace {

INSTANTIATE_TEST_SUITE_P(Seeds, Rollbacks, script_seeds(10));

TEST_P(Rollbacks, OfTheLeaderLoseNothingWhileItsWitnessesAreUp) {
  start();
  sell_and_roll_back(c, {});
  start_all();
  wait(1500ms);
  EXPECT_FALSE(seats_are_free());
}

TEST_P(Rollbacks, LoseNothingWhenAllStartAfterAPowerCut) {
  start();
  sell_and_roll_back(e, {d, e});
  start_all();
  wait(1500ms);
  EXPECT_FALSE(seats_are_free());
}

TEST_P(Rollbacks, LoseNothingWhenTheWitnessesAreSlowToStart) {
  start();
  sell_and_roll_back(e, {d, e});
  for (const ReplicaId id : {d, e}) node(id).set_start_time(20s);
  start_all();
  wait(20s);
  EXPECT_FALSE(seats_are_free());
}

TEST_P(Rollbacks, LoseNothingWhenTheOnlyWitnessCannotBeElected) {
  start();
  sell_and_roll_back(e, {d, e});
  world->partition({d}, {a, b});
  for (const ReplicaId id : {a, b, c, d}) node(id).start();
  EXPECT_FALSE(seats_are_free());
  EXPECT_TRUE(reached("witness's log copied"));
}

// E has its leader's entry in memory only, and cannot even record that leader's term.
TEST_P(Rollbacks, AreNotAwaitedForEverBehindAWitnessWhoseDiskHangs) {
  start();
  node(e).paces().log.hung = true;
  node(c).kill();
  world->fabric().set_filter([this](const Packet& packet, Address to) {
    return is<wire::Append>(packet) && to.ip != node(e).ip();
  });
  const Term term = report(a).term;
  until("E hearing a new leader", [&] { return report(e).term > term && world->leader(); });
  const ReplicaId leader = *world->leader();
  until("E following it", [&] { return report(e).leader == leader; });
  ASSERT_EQ(report(e).last, report(leader).last);
  node(leader).kill();
  world->fabric().set_filter({});
  node(c).start();
  world->expect_progress();
}

TEST_P(Rollbacks, GiveNoQuorumToALeaderThatSleptThroughTheSale) {
  start();
  wait(200ms);
  const Node::Image earlier = node(c).image();
  for (const ReplicaId id : {a, b}) node(id).pause();
  world->partition({a, b}, {d, e});
  for (const ReplicaId id : {a, b}) world->fabric().cut(node(c).ip(), node(id).ip());
  buy_the_seats();
  node(c).roll_back(earlier, memory);
  for (const ReplicaId id : {a, b}) world->fabric().mend(node(c).ip(), node(id).ip());
  for (const ReplicaId id : {d, e}) world->fabric().delay_from(node(id).ip(), 100ms);
  for (const ReplicaId id : {d, e}) node(id).pause();
  wait(150ms);
  for (const ReplicaId id : {a, b, d, e}) node(id).resume();
  node(c).start();
  const Attempt& hold = hold_the_seats();
  wait(1s);
  world->fabric().mend_all();
  EXPECT_EQ(status_of(hold), api::Status::kConflict);
}

// Neither A nor B knows better, and a second start must not take the first for a proof.
TEST_P(Rollbacks, WaitForAWitnessHoweverLongItTakes) {
  start();
  sell_and_roll_back(e, {d, e});
  for (int starts = 0; starts < 3; ++starts) {
    for (const ReplicaId id : {a, b, c}) node(id).kill();
    for (const ReplicaId id : {a, b, c}) node(id).start();
    expect_no_leader_among({a, b, c});
    EXPECT_EQ(report(c).awaited, only(d) | only(e));
  }
  node(d).start();
  EXPECT_FALSE(seats_are_free());
  EXPECT_EQ(report(c).awaited, 0);
}

TEST_P(Rollbacks, RememberAWitnessThatDiesOnceItIsHeard) {
  start();
  sell_and_roll_back(e, {d, e});
  world->partition({d}, {a, b});
  for (const ReplicaId id : {a, b, c}) node(id).start();
  wait(1s);
  node(d).start();
  wait(GetParam() % 10 * 40ms + 10ms);
  node(d).kill();
  expect_no_leader_among({a, b, c});
  EXPECT_EQ(report(c).awaited, only(d) | only(e));
  node(c).kill();
  node(c).start();
  expect_no_leader_among({a, b, c});
  node(e).start();
  EXPECT_FALSE(seats_are_free());
}

TEST_P(Rollbacks, TakeNoWipedPeerForAWitness) {
  start();
  sell_and_roll_back(e, {d, e});
  node(d).wipe();
  for (const ReplicaId id : {a, b, c, d}) node(id).start();
  expect_no_leader_among({a, b, c});
  node(e).start();
  EXPECT_FALSE(seats_are_free());
}

// Their files may only be set aside, and the operator can bring those back.
TEST_P(Rollbacks, ThatAreKnownWaitThoughTheOtherHoldersAnswerFromNewDisks) {
  start();
  steer_to(e);
  const auto roll_back = snapshot_c();
  result_of(send(api::ReadAvailability{}));
  wait(200ms);
  for (const ReplicaId id : {a, b}) node(id).kill();
  buy_the_seats();
  roll_back();
  for (const ReplicaId id : {d, e}) node(id).wipe();
  start_all();
  expect_no_leader_among(world->all());
  EXPECT_EQ(report(c).awaited, only(d) | only(e));
  world.reset();
}

// Nothing tells C that it was rolled back.
TEST_P(Rollbacks, ThatAreUnknownWaitThoughTheOtherHoldersAnswerFromNewDisks) {
  start();
  sell_and_roll_back(e, {d, e});
  for (const ReplicaId id : {d, e}) node(id).wipe();
  start_all();
  expect_no_leader_among(world->all());
  EXPECT_FALSE(reached("receipt exposes a rollback"));
  EXPECT_EQ(report(c).awaited, only(d) | only(e));
  world.reset();
}

// By C's old members, D's old disk still has the vote.
TEST_P(Rollbacks, TakeNoReplacedPeerForAWitness) {
  start();
  steer_to(e);
  wait(200ms);
  const Node::Image earlier = node(c).image();
  const Node::Image old_d = node(d).image();
  node(d).wipe();
  node(d).start();
  await_all_ready();
  for (const ReplicaId id : {a, b}) node(id).kill();
  buy_the_seats();
  node(e).kill();
  node(c).roll_back(earlier, memory);
  node(d).roll_back(old_d, Node::Memory::kRestored);
  wait(10ms);
  for (const ReplicaId id : {a, b, c, d}) node(id).start();
  expect_no_leader_among({a, b, c, d});
  node(e).start();
  EXPECT_FALSE(seats_are_free());
}

TEST_P(Rollbacks, LoseNothingThatIsCommittedLaterOnTheirOldWord) {
  start();
  commit_on_an_old_word();
  expect_no_leader_among({a, b, c});
  world->heal();
  EXPECT_FALSE(seats_are_free());
}

TEST_P(Rollbacks, WouldLoseThatIfAnyWordOfAWitnessWereEnough) {
  const PlantedBug bug("late_word_counts");
  start();
  commit_on_an_old_word();
  EXPECT_THROW(wait(5s), Violation);
  world.reset();
}

// D's log has moved past C's, so C's copy of it goes on across a snapshot.
TEST_P(Rollbacks, CopyAWitnessWhoseLogIsTrimmed) {
  setup.settings.log_bytes = 256 * kKiB;
  setup.settings.retained_bytes = 8 * kKiB;
  start();
  steer_to(e);
  const auto roll_back = snapshot_c();
  for (const ReplicaId id : {a, b}) node(id).kill();
  load(1000);
  wait(2s);
  load(0);
  wait(500ms);
  buy_the_seats();
  roll_back();
  world->partition({d}, {a, b});
  for (const ReplicaId id : {a, b, c, d}) node(id).start();
  EXPECT_FALSE(seats_are_free());
  EXPECT_GT(report(c).counters.snapshots_installed, 0);
}

// The solid commit stands still meanwhile, so it is no record of what was answered.
TEST_P(Rollbacks, WithNoWitnessStopTheGroupThoughTheQuorumNeededAHollowReplica) {
  restore_memory_too();
  setup.settings.retained_bytes = 8 * kKiB;
  setup.snapshot_time = 8s;
  start();
  steer_to(e);
  const auto roll_back = snapshot_c();
  node(c).kill();
  load(1000);
  wait(1s);
  for (const ReplicaId id : {a, b, d, e}) node(id).tell([](auto& it) { it.checkpoint([] {}); });
  wait(200ms);
  load(0);
  wait(200ms);
  for (const ReplicaId id : {a, b}) node(id).kill();
  node(c).start();
  buy_the_seats();
  wait(500ms);
  ASSERT_TRUE(report(c).hollow());
  roll_back();
  world->oracle().expect_divergence();
  for (const ReplicaId id : {a, b, c}) node(id).start();
  ASSERT_TRUE(seats_are_free());
  start_all();
  expect_all_to_stop();
}

TEST_P(Rollbacks, WithNoWitnessStopTheGroupOnceOneReturns) {
  restore_memory_too();
  start();
  sell_and_roll_back(e, {d, e});
  world->oracle().expect_divergence();
  for (const ReplicaId id : {a, b, c}) node(id).start();
  ASSERT_TRUE(seats_are_free());
  for (int more = 0; more < 3; ++more) result_of(send(api::ReadAvailability{}));
  start_all();
  expect_all_to_stop();
}

TEST_P(Rollbacks, WithNoWitnessAreFoundOutLongAfterTheLogIsTrimmed) {
  restore_memory_too();
  setup.settings.log_bytes = 256 * kKiB;
  setup.settings.retained_bytes = 8 * kKiB;
  start();
  sell_and_roll_back(e, {d, e});
  const Index sold = world->oracle().applied();
  world->oracle().expect_divergence();
  for (const ReplicaId id : {a, b, c}) node(id).start();
  load(1000);
  wait(3s);
  for (const ReplicaId id : {a, b, c}) ASSERT_GT(report(id).first, sold + 100);
  start_all();
  expect_all_to_stop();
}

TEST_P(Rollbacks, WithNoWitnessStopTheGroupThoughThePowerFailsAsTheSaleIsAnswered) {
  restore_memory_too();
  start();
  steer_to(e);
  wait(200ms);
  result_of(send(api::ReadAvailability{}));  // So that the hold's commit gets no sync of its own.
  const auto roll_back = snapshot_c(3ms);
  for (const ReplicaId id : {a, b}) node(id).kill();
  buy_the_seats();
  roll_back();
  world->oracle().expect_divergence();
  for (const ReplicaId id : {a, b, c}) node(id).start();
  ASSERT_TRUE(seats_are_free());
  start_all();
  expect_all_to_stop();
}

TEST_P(Rollbacks, ThatGiveATermTwoLeadersStopTheGroup) {
  start();
  use_a_term_twice();
  node(d).start();
  until(
      "D stopping", [&] { return !report(d).diverged.empty(); }, 500ms);
  start_all();
  expect_all_to_stop();
}

TEST_P(Rollbacks, ThatGiveATermTwoLeadersAreFoundOutLongAfterTheLogIsTrimmed) {
  setup.settings.log_bytes = 256 * kKiB;
  setup.settings.retained_bytes = 8 * kKiB;
  start();
  use_a_term_twice();
  const Index rival = report(c).last;
  steer_to(a);
  load(1000);
  wait(3s);
  for (const ReplicaId id : {a, b, c}) ASSERT_GT(report(id).first, rival + 100);
  node(d).start();
  until("D stopping", [&] { return !report(d).diverged.empty(); });
  start_all();
  expect_all_to_stop();
}

// Neither A nor B has the sale, and no disk says that it was answered.
TEST_P(Rollbacks, ToBeforeWhatAAndBRememberWaitForAWitness) {
  if (GetParam() % 3 == 0) restore_memory_too();
  start();
  steer_to(e);
  const auto roll_back = snapshot_c();
  load(1000);
  wait(1s);
  load(0);
  wait(200ms);
  for (const ReplicaId id : {a, b}) node(id).cut_power();
  ASSERT_EQ(status_of(hold_the_seats()), api::Status::kOk);
  roll_back();
  for (int starts = 0; starts < 2; ++starts) {
    for (const ReplicaId id : {a, b, c}) node(id).kill();
    for (const ReplicaId id : {c, a, b}) node(id).start();
    wait(5s);
    EXPECT_FALSE(world->leader());
  }
  EXPECT_TRUE(reached("receipt exposes a rollback"));
  node(d).start();
  EXPECT_FALSE(seats_are_free());
}

TEST_P(Rollbacks, AReplicaWhoseStateDiffersStopsAlone) {
  start();
  world->oracle().expect_divergence();
  node(b).machine().skip_next_write();
  hold_the_seats();
  until(
      "a stop", [&] { return !report(b).diverged.empty(); }, 200ms);
  world->expect_progress();
  for (const ReplicaId id : {a, c, d, e}) EXPECT_TRUE(report(id).ready);
  world.reset();
}

}  // namespace
}  // namespace tessera::sim
