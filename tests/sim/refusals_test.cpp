// How soon a group sells again when processes end, or machines fall silent.
#include "sim/failover.h"

namespace tessera::sim {
namespace {

class Refusals : public Failover {
 protected:
  void start_selling() {
    setup.clients = 12;
    setup.settings.copies = Copies::kMajority;
    setup.settings.log_bytes = 64 * kMiB;
    start();
    world->fabric().weather().loss = 0.01;
    world->fabric().weather().only_multicast_is_lost = true;
    load(5000);
    wait(300ms);
  }

  Duration longest_wait_after_killing(const World::Places& places) {
    const Instant killed = world->now();
    for (const ReplicaId id : places) node(id).kill();
    wait(700ms);
    return waits_since(killed).back();
  }

  void forge_refusals_of(ReplicaId victim) {
    for (const ReplicaId id : world->all_but({victim}))
      world->fabric().refuse(node(id).ip(), control_of(node(victim).address()));
  }

  size_t failed_calls() {
    return std::ranges::count_if(world->clients().history(), [](const Attempt& attempt) {
      return attempt.ended != kNever && !attempt.answered();
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Refusals, script_seeds(5));

TEST_P(Refusals, ShowAKilledLeaderWithin100Ms) {
  start_selling();
  world->fabric().let_machines_refuse();
  EXPECT_LE(longest_wait_after_killing({a}), 100ms);
}

TEST_P(Refusals, AreNotNeededToReplaceALeaderWithin300Ms) {
  start_selling();
  EXPECT_LE(longest_wait_after_killing({a}), 300ms);
}

// The follower is the one whose turn to stand comes first.
TEST_P(Refusals, LetThreeSellEverythingWhileAZoneIsLostAndReturns) {
  start_selling();
  world->fabric().let_machines_refuse();
  const World::Places zone{a, static_cast<ReplicaId>((a + 1) % 5)};
  EXPECT_LE(longest_wait_after_killing(zone), 100ms);
  const Instant settled = world->now();
  const uint64_t replaced = total(&Counters::keepers_replaced);
  wait(500ms);
  EXPECT_EQ(total(&Counters::keepers_replaced), replaced);
  for (const ReplicaId id : zone) node(id).start();
  await_all_ready();
  wait(300ms);
  EXPECT_LE(percentile(waits_since(settled), 99), 25ms);
  EXPECT_EQ(failed_calls(), 0);
}

TEST_P(Refusals, ThatAreForgedUnseatNoLeaderThatIsHeard) {
  start();
  const Term term = report(a).term;
  for (int ms = 0; ms < 1000; ++ms) {
    if (ms == 500) load(1000);
    forge_refusals_of(a);
    wait(1ms);
  }
  EXPECT_EQ(report(a).term, term);
  EXPECT_EQ(world->leader(), a);
}

TEST_P(Refusals, AreForgottenOnceTheLeaderIsHeardAgain) {
  start();
  const Term term = report(a).term;
  forge_refusals_of(a);
  wait(50ms);
  node(a).pause();
  wait(150ms);
  node(a).resume();
  wait(300ms);
  EXPECT_EQ(report(b).term, term);
}

// A follower behind a firewall that rejects its datagrams gets true refusals from a live leader.
TEST_P(Refusals, ThatOnlyOneFollowerGetsUnseatNobody) {
  start_selling();
  const Term term = report(a).term;
  world->partition({a}, {b});
  world->fabric().refuse(node(b).ip(), control_of(node(a).address()));
  wait(10ms);
  world->fabric().refuse(node(b).ip(), control_of(node(a).address()));
  wait(700ms);
  EXPECT_EQ(report(c).term, term);
}

}  // namespace
}  // namespace tessera::sim
