// Hand-overs, admissions and readiness go by what has happened, whatever the group's pace.
#include "sim/harness/records.h"
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class Pace : public Scenario {
 protected:
  void slow_down(const World::Places& places, Duration sync) {
    for (const ReplicaId id : places)
      node(id).paces().least_sync = node(id).paces().most_sync = sync;
  }

  void ask_for_a_hand_over(ReplicaId to) {
    node(a).tell([to](replica::Replica& replica) { replica.hand_over(to); });
  }

  void expect_one_try_to_do() {
    const Term term = report(a).term;
    ask_for_a_hand_over(kNoReplica);
    until(
        "the heir", [&] { return world->leader().value_or(a) != a; }, 2s);
    EXPECT_EQ(report(*world->leader()).term, next(term));
  }

  void expect_b_to_get_a_vote_under_load() {
    node(b).wipe();
    node(b).start();
    until(
        "B's vote", [&] { return report(a).membership.votes(b, node(b).incarnation()); }, 10s);
  }

  void expect_b_to_be_ready_only_with_a_sale_that_it_misses() {
    world->fabric().set_filter([this](const Packet& packet, Address to) {
      return to.ip == node(b).ip() && !is<wire::Status>(packet) && !is<wire::Append>(packet);
    });
    buy_the_seats();
    wait(1s);
    world->fabric().mend_all();
    node(b).resume();
    wait(200ms);
    ASSERT_EQ(report(b).leader, a);
    ASSERT_LT(report(b).applied, report(a).commit);
    EXPECT_FALSE(report(b).ready);
    world->fabric().set_filter({});
    until("B to be ready", [&] { return report(b).ready; });
    EXPECT_EQ(report(b).applied, report(a).commit);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Pace, script_seeds(3, {12}));

TEST_P(Pace, AHandOverWaitsForSlowSyncs) {
  start();
  load(200);
  slow_down(world->all(), 300ms);
  wait(world->random().between(2s, 3s));
  expect_one_try_to_do();
}

TEST_P(Pace, AHandOverWaitsForLongPaths) {
  start();
  load(200);
  for (const ReplicaId id : world->all()) world->fabric().delay_into(node(id).ip(), 200ms);
  wait(5s);
  a = leader_among(world->all());
  expect_one_try_to_do();
  for (const ReplicaId id : world->all()) world->fabric().delay_into(node(id).ip(), {});
}

TEST_P(Pace, AHandOverReachesAReplicaMuchFartherThanTheOthers) {
  start();
  load(200);
  world->fabric().move_away(node(b).ip(), world->random().between(100ms, 245ms));
  wait(3s);
  const Term term = report(a).term;
  const Instant asked = world->now();
  ask_for_a_hand_over(b);
  wait(4s);
  EXPECT_EQ(world->leader(), b);
  EXPECT_EQ(report(a).term, next(term));
  EXPECT_LT(waits_since(asked).back(), 3s);
  world->fabric().move_away(node(b).ip(), {});
}

// For some seconds the others take its longer path for a queue. Its grants must count meanwhile.
TEST_P(Pace, AHandOverToAReplicaThatHasJustGotFarShedsNothing) {
  setup.clients = 200;
  start();
  world->clients().set_load({.calls_per_s = 800,
                             .least_payload_bytes = kKiB,
                             .most_payload_bytes = kKiB,
                             .patience = 10s,
                             .gives_up = true,
                             .most_open = 100'000});
  for (int round = 0; round < 2; ++round) {
    wait(2s);
    world->fabric().move_away(node(b).ip(), 250ms);
    wait(3s);
    const Instant asked = world->now();
    ask_for_a_hand_over(b);
    wait(6s);
    ASSERT_EQ(world->leader(), b);
    EXPECT_LT(waits_since(asked).back(), 3s);
    world->fabric().move_away(node(b).ip(), {});
    wait(1s);
    steer_to(a);
  }
  EXPECT_EQ(
      std::ranges::count(world->clients().history(), channel::Ending::kShed, &Attempt::ending), 0);
}

// The last commit took long, but that says nothing once the others have synced the whole log.
TEST_P(Pace, AnHeirWhoseDiskHangsIsSoonGivenUp) {
  start();
  for (const ReplicaId id : world->all()) node(id).paces().log.hung = true;
  const Attempt& held_up = hold_the_seats();
  wait(2s);
  for (const ReplicaId id : world->all_but({b})) node(id).paces().log.hung = false;
  result_of(held_up);
  ask_for_a_hand_over(b);
  const Attempt& next_call = hold_the_seats();
  result_of(next_call);
  EXPECT_GT(next_call.wait(), 200ms);
  EXPECT_LT(next_call.wait(), 400ms);
}

TEST_P(Pace, ALearnerWithSlowSyncsGetsItsVote) {
  setup.settings.log_bytes = 64 * kMiB;
  setup.settings.catch_up_entries = 128;
  start();
  load(1000);
  slow_down({b}, 800ms);
  expect_b_to_get_a_vote_under_load();
}

TEST_P(Pace, AFarLearnerGetsItsVote) {
  setup.settings.log_bytes = 64 * kMiB;
  setup.settings.catch_up_entries = 128;
  start();
  load(1000);
  world->fabric().move_away(node(b).ip(), 150ms);
  expect_b_to_get_a_vote_under_load();
  world->fabric().move_away(node(b).ip(), {});
}

TEST_P(Pace, AReplicaThatWasCutOffIsNotReadyWithoutTheSaleThatItMissed) {
  start();
  world->isolate(b);
  expect_b_to_be_ready_only_with_a_sale_that_it_misses();
}

TEST_P(Pace, AReplicaThatWasPausedIsNotReadyWithoutTheSaleThatItMissed) {
  start();
  node(b).pause();
  expect_b_to_be_ready_only_with_a_sale_that_it_misses();
}

TEST_P(Pace, AReplicaThatKeepsUpStaysReadyUnderLoad) {
  start();
  load(2000);
  for (int step = 0; step < 1000; ++step, wait(1ms)) ASSERT_TRUE(report(b).ready);
}

}  // namespace
}  // namespace tessera::sim
