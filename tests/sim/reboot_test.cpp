// Machines that lose their memory, and with it the proof that their disks are their newest.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class Reboots : public Scenario {
 protected:
  void reboot(const World::Places& places) {
    for (const ReplicaId id : places) node(id).reboot();
  }
  void start_again(const World::Places& places) {
    for (const ReplicaId id : places) {
      node(id).start();
      wait(world->random().between(0ms, 100ms));
    }
  }
  void expect_silence() {
    const Attempt& call = send(api::ReadAvailability{});
    wait(10s);
    EXPECT_FALSE(call.answered());
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Reboots, script_seeds(10));

TEST_P(Reboots, OfAllFiveNeedNobodysHelp) {
  start();
  buy_the_seats();
  reboot(world->all());
  start_again(world->all());
  world->expect_progress();
  EXPECT_EQ(status_of(hold_the_seats()), api::Status::kConflict);
}

TEST_P(Reboots, OfAllFiveNeedOnlyFourBack) {
  start();
  load(1000);
  wait(300ms);
  load(0);
  reboot(world->all());
  start_again({b, c, d, e});
  world->expect_progress();
}

TEST_P(Reboots, OfAllFiveResumeInTimeOnSlowDisks) {
  start();
  reboot(world->all());
  for (const ReplicaId id : world->all()) node(id).paces().most_sync = 150ms;
  start_again({b, c, d, e});
  world->expect_progress();
}

// Each must also have its stay synced by the other three.
TEST_P(Reboots, OfAllFiveResumeInTimeThoughEverySyncIsOfTheSlowest) {
  start();
  reboot(world->all());
  for (const ReplicaId id : world->all()) {
    node(id).paces().least_sync = node(id).paces().most_sync = 300ms;
  }
  start_again({b, c, d, e});
  world->expect_progress();
}

TEST_P(Reboots, LeaveThreeWaitingForAFourth) {
  start();
  for (const ReplicaId id : {d, e}) node(id).kill();
  reboot({c});
  start_again({c});
  expect_silence();
  EXPECT_EQ(report(c).awaited, only(d) | only(e));
  EXPECT_FALSE(report(c).ready);
  start_again({d});
  world->expect_progress();
}

TEST_P(Reboots, LetAnyThreeGoOnIfUnprovenDisksAreTrusted) {
  setup.settings.trust_unproven_disks = true;
  start();
  reboot(world->all());
  start_again({b, c, d});
  world->expect_progress();
}

TEST_P(Reboots, AreForgottenOnceTheReplicaHasCaughtUp) {
  start();
  reboot({c});
  start_again({c});
  await_all_ready();
  for (const ReplicaId id : world->all()) node(id).cut_power();
  start_again({b, c, d});
  world->expect_progress();
}

TEST_P(Reboots, OfEachFollowerInTurnCostNoElection) {
  start();
  load(1000);
  const Term term = report(a).term;
  for (const ReplicaId id : {b, c, d, e}) {
    reboot({id});
    wait(300ms);
    start_again({id});
    await_all_ready();
  }
  EXPECT_EQ(report(a).term, term);
}

// B may have allowed E to stand before it restarted, and C may have voted for E.
TEST_P(Reboots, CostAnElectionIfAPeerThatIsAwayMayBeStanding) {
  start();
  const Term term = report(a).term;
  for (const ReplicaId id : {b, e}) node(id).kill();
  start_again({b});
  reboot({c});
  start_again({c});
  until("C being ready", [&] { return report(c).ready; });
  EXPECT_GT(report(c).term, term);
}

// The three cannot tell this from a rollback of one of them, with a sale that D and E had.
TEST_P(Reboots, WithTwoWipedPeersWaitForTheOperator) {
  start();
  buy_the_seats();
  reboot(world->all());
  for (const ReplicaId id : {d, e}) node(id).wipe();
  start_again(world->all());
  expect_silence();
  EXPECT_EQ(report(c).awaited, only(d) | only(e));
  for (const ReplicaId id : {a, b, c}) node(id).vouch();
  EXPECT_EQ(status_of(hold_the_seats()), api::Status::kConflict);
}

TEST_P(Reboots, WithOneWipedPeerNeedNobodysHelp) {
  start();
  buy_the_seats();
  reboot(world->all());
  node(e).wipe();
  start_again(world->all());
  EXPECT_EQ(status_of(hold_the_seats()), api::Status::kConflict);
}

}  // namespace
}  // namespace tessera::sim
