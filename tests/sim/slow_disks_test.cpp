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

}  // namespace
}  // namespace tessera::sim
