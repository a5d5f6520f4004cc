// Every sync of the log and of the mark is slow, on all five replicas.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class SlowDisks : public Scenario {
 protected:
  void start_with_syncs_of(Duration least, Duration most) {
    setup.settings.copies = Copies::kMajority;
    start();
    load(200);
    for (const ReplicaId id : world->all()) {
      node(id).paces().least_sync = least;
      node(id).paces().most_sync = most;
    }
    const Instant slowed = world->now();
    wait(world->random().between(2s, 3s));
    ASSERT_GT(percentile(waits_since(slowed), 50), 2 * least);
  }

  // A call that each client makes at that moment is answered within 3 s, after one election.
  void expect_a_failover_in_time(const Action& fault) {
    const Term term = report(a).term;
    fault();
    world->expect_progress();
    EXPECT_EQ(report(b).term, next(term));
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, SlowDisks,
                         script_seeds(10, {41, 58, 67, 187, 217, 230, 249, 280, 298, 415}));

TEST_P(SlowDisks, TheLeaderIsKilledWithSyncsOf150To350Ms) {
  start_with_syncs_of(150ms, 350ms);
  expect_a_failover_in_time([&] { node(a).kill(); });
}

TEST_P(SlowDisks, TheLeaderIsKilledWithAllSyncsAt350Ms) {
  start_with_syncs_of(350ms, 350ms);
  expect_a_failover_in_time([&] { node(a).kill(); });
}

TEST_P(SlowDisks, TheLeaderGoesDeafWithAllSyncsAt350Ms) {
  start_with_syncs_of(350ms, 350ms);
  const Term term = report(a).term;
  const Instant struck = world->now();
  for (const ReplicaId id : {b, c, d, e}) world->fabric().cut(node(id).ip(), node(a).ip());
  until("stepping down", [&] { return !node(a).leads(); });
  until("a commit in a new term", [&] { return report(b).term > term && report(b).ready; });
  const Instant committed = world->now();
  until("an answer", [&] {
    return std::ranges::any_of(world->clients().history(), [&](const Attempt& attempt) {
      return attempt.answered() && attempt.ended > committed;
    });
  });
  EXPECT_LE(world->now() - struck, 3s);
}

TEST_P(SlowDisks, ALeaderNoSlowerThanTheOthersKeepsItsRole) {
  start_with_syncs_of(150ms, 350ms);
  wait(8s);
  EXPECT_FALSE(reached("leader's disk is stuck"));
  EXPECT_TRUE(node(a).leads());
}

TEST_P(SlowDisks, ALeaderWhoseDiskHangsStopsNoAnswers) {
  start_with_syncs_of(150ms, 350ms);
  node(a).paces().log.hung = true;
  for (int round = 0; round < 5; ++round) world->expect_progress();
  EXPECT_GT(node(a).unsynced_bytes(), 0);
}

// By then a client's window has had time to shrink, and has yet to forget the quick answers.
TEST_P(SlowDisks, ALeadersDiskHangsAfterALongSpellAndNoCallIsShed) {
  const Instant began = kStart + 1s;
  start_with_syncs_of(150ms, 350ms);
  wait(15s);
  node(a).paces().log.hung = true;
  wait(8s);
  ASSERT_FALSE(node(a).leads());
  EXPECT_LE(waits_since(began).back(), 3s);
}

// Each of them hears the group seldom, and sends next to nothing until it has heard of a leader.
class SlowDisksAndThinClients : public Scenario {
 protected:
  // The calls that pile up take long to simulate, and other scripts check their answers.
  void TearDown() override {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, SlowDisksAndThinClients, script_seeds(1));

TEST_P(SlowDisksAndThinClients, NoneOfThousandsWaitsOver3sForAFailover) {
  setup.clients = 4000;
  setup.settings = {.log_bytes = 256 * kMiB};
  start();
  load(4000);
  for (const ReplicaId id : world->all()) {
    node(id).paces().least_sync = node(id).paces().most_sync = 300ms;
  }
  wait(4s);
  node(a).kill();
  const Instant killed = world->now();
  wait(4100ms);
  EXPECT_LT(waits_since(killed).back(), 3s);
}

// Too slow for the 3 s of promise 4. They must still cost no more than their syncs.
class CrawlingDisks : public Scenario {
 protected:
  static constexpr Duration kMostSync = 1500ms;

  void start_under_load() {
    setup.settings.copies = Copies::kMajority;
    start();
    load(200);
    wait(500ms);
    term = report(a).term;
  }

  void slow_down(const World::Places& places) {
    for (const ReplicaId id : places) {
      node(id).paces().least_sync = 800ms;
      node(id).paces().most_sync = kMostSync;
    }
  }

  void expect_no_hand_over() {
    EXPECT_FALSE(reached("leader's disk is stuck"));
    EXPECT_FALSE(reached("leader's log is full"));
    EXPECT_EQ(report(a).term, term);
  }

  Term term{};
};
INSTANTIATE_TEST_SUITE_P(Seeds, CrawlingDisks, script_seeds(10, {11, 13, 14, 15}));

TEST_P(CrawlingDisks, AFailoverTakesNineSyncsAndTheWinnerStays) {
  start_under_load();
  slow_down(world->all());
  wait(world->random().between(4s, 6s));
  node(a).kill();
  const Instant killed = world->now();
  const World::Places rest{b, c, d, e};
  const auto leads = [&](ReplicaId id) { return node(id).leads(); };
  until(
      "an election", [&] { return std::ranges::any_of(rest, leads); }, 9 * kMostSync);
  const ReplicaId winner = leader_among(rest);
  term = report(winner).term;
  wait(killed + 10 * kMostSync - world->now());
  EXPECT_TRUE(node(winner).leads());
  EXPECT_EQ(report(winner).term, term);
  EXPECT_LE(waits_since(killed).back(), 9 * kMostSync);
}

// Expected to fail: it asserts the miss. See journal/bugs/voters-depose-a-candidate-that-syncs.md.
TEST_P(CrawlingDisks, ACandidateWhoseVoteTakesLongestIsStillDeposed) {
  start_under_load();
  load(0);
  wait(500ms);
  for (const ReplicaId id : world->all()) {
    node(id).paces().least_sync = node(id).paces().most_sync = 2s;
  }
  node(a).kill();
  // It is the first to time out. Its disk takes over twice as long as the others'.
  const auto first = static_cast<ReplicaId>((a + 1) % 5);
  node(first).paces().least_sync = node(first).paces().most_sync = 6s;
  until(
      "an outcome", [&] { return node(first).leads() || report(first).term > next(term); }, 20s);
  EXPECT_GT(report(first).term, next(term));
}

TEST_P(CrawlingDisks, AReplyWaitsForItsSlowestKeeper) {
  start_under_load();
  slow_down(world->all());
  wait(6s);
  const Instant slow = world->now();
  const uint64_t expired = total(&Counters::replies_expired);
  wait(12s);
  ASSERT_GT(percentile(waits_since(slow), 50), kMostSync);
  EXPECT_EQ(total(&Counters::replies_expired), expired);
  EXPECT_LE(waits_since(slow).back(), 5 * kMostSync);
}

TEST_P(CrawlingDisks, ALeaderWhoseDiskSlowsFirstStays) {
  start_under_load();
  slow_down({a});
  wait(100ms);
  ASSERT_GT(report(a).commit, report(a).synced);
  slow_down({b, c, d, e});
  wait(6s);
  expect_no_hand_over();
}

TEST_P(CrawlingDisks, ALeaderStaysWhoseLogFillsLikeTheOthers) {
  setup.settings.log_bytes = kMiB;
  start_under_load();
  slow_down(world->all());
  // A checkpoint takes three syncs.
  for (const ReplicaId id : world->all()) node(id).paces().state = {2400ms, 3 * kMostSync};
  until(
      "bodies that wait for room",
      [&] { return node(a).unsynced_bytes() >= kMiB / 4 || node(a).log_bytes() >= kMiB; }, 10s);
  wait(15s);
  expect_no_hand_over();
}

TEST_P(CrawlingDisks, ALeaderStaysWhenEveryLivingQuorumNeedsASlowDisk) {
  start_under_load();
  node(e).kill();
  slow_down({c, d});
  const Instant slowed = world->now();
  wait(10s);
  ASSERT_GT(percentile(waits_since(slowed), 50), kMostSync);
  expect_no_hand_over();
}

}  // namespace
}  // namespace tessera::sim
