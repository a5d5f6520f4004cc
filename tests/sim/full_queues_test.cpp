// Followers whose links carry a fraction of the load, and queue the rest.
#include "sim/failover.h"
#include "sim/harness/records.h"

namespace tessera::sim {
namespace {

class FullQueues : public Failover {};
INSTANTIATE_TEST_SUITE_P(Seeds, FullQueues, script_seeds(2, {12, 21, 40}));

TEST_P(FullQueues, TwoReturnBehindThemAsTheLeaderDies) {
  start_under_load();
  for (const ReplicaId id : {d, e}) world->isolate(id);
  wait(away);
  world->fabric().mend_all();
  expect_a_prompt_failover({d, e});
}

TEST_P(FullQueues, TwoHaveBeenBehindThemWhenTheLeaderDies) {
  start_under_load();
  narrow({d, e});
  wait(away);
  expect_a_prompt_failover({d, e});
}

TEST_P(FullQueues, TwoBehindTheWorstMakeTheMajorityWhenTwoDie) {
  start_under_load();
  narrow_to_the_worst({d, e});
  node(b).kill();
  expect_a_prompt_failover({d, e});
}

// Replicas that seldom run shut their doors too, though their links are wide.
TEST_P(FullQueues, OnABusyMachineTwoBehindTheWorstMakeTheMajority) {
  start_under_load();
  busy = true;
  narrow_to_the_worst({d, e});
  node(b).kill();
  expect_a_prompt_failover({d, e});
}

TEST_P(FullQueues, AllFourHaveBeenBehindTheWorstWhenTheLeaderDies) {
  start_under_load();
  narrow_to_the_worst({b, c, d, e});
  expect_a_prompt_failover({b, c, d, e});
}

TEST_P(FullQueues, AllFiveHaveBeenBehindTheWorstWhenTheLeaderDies) {
  start_under_load();
  narrow_to_the_worst(world->all());
  expect_a_prompt_failover(world->all());
}

TEST_P(FullQueues, AllFourGetThemAsTheLeaderDies) {
  start_under_load();
  expect_a_prompt_failover({b, c, d, e});
}

TEST_P(FullQueues, TwoBehindThemMakeTheMajorityAfterAPowerCutOfAll) {
  start_under_load();
  narrow({d, e});
  wait(400ms + away);
  for (const ReplicaId id : world->all()) node(id).cut_power();
  wait(1s);
  for (const ReplicaId id : {b, d, e}) world->revive(id);
  expect_answers_to_resume();
}

TEST_P(FullQueues, TwoBehindTheWorstMakeTheMajorityAfterALongPowerCut) {
  start_under_load();
  narrow_to_the_worst({d, e});
  for (const ReplicaId id : world->all()) node(id).cut_power();
  wait(Random(GetParam()).between(2s, 9s));
  for (const ReplicaId id : {b, d, e}) world->revive(id);
  expect_answers_to_resume();
}

TEST_P(FullQueues, TheSourcesOfTwoThatReturnSendSlowly) {
  start_under_load();
  for (const ReplicaId id : {d, e}) world->isolate(id);
  wait(away);
  world->fabric().mend_all();
  for (const ReplicaId id : {b, c}) {
    world->fabric().narrow_outlet(node(id).ip(), link_bytes_per_s, longest_queue);
  }
  node(a).kill();
  expect_answers_to_resume();
}

// Small requests make many entries and statuses, and each client learns of a shut door by itself.
class FullQueuesOfThinClients : public Failover {};
INSTANTIATE_TEST_SUITE_P(Seeds, FullQueuesOfThinClients, script_seeds(1));

TEST_P(FullQueuesOfThinClients, TwoBehindTheWorstMakeTheMajorityWhenTwoDie) {
  setup.clients = 3000;
  setup.settings = {.log_bytes = 64 * kMiB};
  start();
  load(7000);
  wait(1500ms);
  narrow_to_the_worst({d, e});
  node(b).kill();
  expect_a_prompt_failover({d, e});
}

class Doors : public Scenario {
 protected:
  void start_sending_to_all(double calls_per_s) {
    setup.settings.copies = Copies::kAll;
    start();
    load(calls_per_s);
    wait(1s);
  }

  // The bytes of bodies that clients send B in that time, in percent of those that they send A.
  size_t share_of_b(Duration time = 1s) {
    std::map<Ip, size_t> bytes;
    world->fabric().set_filter([&](const Packet& packet, Address to) {
      if (packet.key != KeyKind::kReplica && carries_body(packet))
        bytes[to.ip] += packet.message.size();
      return false;
    });
    wait(time);
    world->fabric().set_filter({});
    return 100 * bytes[node(b).ip()] / bytes.at(node(a).ip());
  }

  void expect_all_waits_under(Duration limit) {
    const Instant began = world->now();
    wait(3s);
    EXPECT_LT(waits_since(began).back(), limit);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Doors, kScriptSeeds);

TEST_P(Doors, AFollowerFarBehindIsSentNoBodiesUntilItHasCaughtUp) {
  setup.settings.copies = Copies::kAll;
  setup.settings.catch_up_entries = 32;
  setup.settings.log_bytes = 256 * kMiB;
  start();
  load(1000);
  world->isolate(b);
  wait(5s);
  world->fabric().narrow(node(b).ip(), 1'000'000);
  world->fabric().mend_all();
  EXPECT_LT(share_of_b(), 25);
  until(
      "catching up", [&] { return report(b).ready; }, 10s);
  world->fabric().widen_all();
  wait(1s);
  EXPECT_GT(share_of_b(), 95);
}

TEST_P(Doors, AllClientsHearAtOnceThatOneHasShut) {
  setup.clients = 64;
  start_sending_to_all(8000);
  world->fabric().narrow(node(b).ip(), 200'000);
  until("a flood", [] { return reached("replica is flooded"); });
  wait(10ms);
  EXPECT_LT(share_of_b(50ms), 2);
  world->fabric().widen_all();
}

TEST_P(Doors, PeersLeaveAShutFollowersLinkToItsQueue) {
  start_sending_to_all(8000);
  world->fabric().narrow(node(b).ip(), 200'000);
  wait(200ms);
  std::map<Ip, size_t> statuses;
  world->fabric().set_filter([&](const Packet& packet, Address to) {
    statuses[to.ip] += is<wire::Status>(packet) ? 1 : 0;
    return false;
  });
  wait(200ms);
  world->fabric().set_filter({});
  EXPECT_GT(statuses[node(b).ip()], 0);
  EXPECT_LT(statuses[node(b).ip()], statuses[node(a).ip()] / 3);
  world->fabric().widen_all();
}

TEST_P(Doors, AThirdThatShutsSendsNoBodiesToTwoSlowOnes) {
  start_sending_to_all(8000);
  for (const ReplicaId id : {b, c}) world->fabric().narrow(node(id).ip(), 200'000);
  wait(500ms);
  world->fabric().delay_into(node(d).ip(), 160ms);
  EXPECT_LT(share_of_b(500ms), 5);
  world->fabric().delay_into(node(d).ip(), {});
  world->fabric().widen_all();
}

TEST_P(Doors, PeersShutThatOfAFollowerThatDoesNotRun) {
  start_sending_to_all(8000);
  node(b).pause();
  wait(60ms);
  EXPECT_TRUE(reached("door shut for a stalled peer"));
  EXPECT_EQ(share_of_b(200ms), 0);
  node(b).resume();
  wait(1s);
  EXPECT_GT(share_of_b(), 95);
}

TEST_P(Doors, AFollowerThatHearsOnlyClientsShutsItsOwn) {
  start_sending_to_all(8000);
  for (const ReplicaId id : {a, c, d, e}) world->fabric().cut(node(id).ip(), node(b).ip());
  wait(60ms);
  EXPECT_EQ(share_of_b(200ms), 0);
  world->fabric().mend_all();
  wait(1s);
  EXPECT_GT(share_of_b(), 95);
}

TEST_P(Doors, StayShutAfterARestartUntilThereIsALeader) {
  start();
  load(1000);
  for (const ReplicaId id : {b, c, d, e}) node(id).cut_power();
  until("stepping down", [&] { return !world->leader(); });
  world->revive(b);
  wait(100ms);
  EXPECT_LT(share_of_b(), 25);
}

TEST_P(Doors, APathThatGetsLongerIsNotTakenForAQueueForLong) {
  start_sending_to_all(1000);
  for (const ReplicaId id : {b, c, d, e}) world->fabric().delay_into(node(id).ip(), 160ms);
  expect_all_waits_under(1500ms);
  EXPECT_TRUE(reached("replica is flooded"));
  EXPECT_TRUE(reached("delay is no queue"));
  EXPECT_GT(share_of_b(), 95);
  for (const ReplicaId id : {b, c, d, e}) world->fabric().delay_into(node(id).ip(), {});
}

TEST_P(Doors, TwoPeersWhoseStatusesComeLateShutNoOtherDoor) {
  start();
  load(5);
  wait(1s);
  for (const ReplicaId id : {d, e}) world->fabric().delay_from(node(id).ip(), 300ms);
  expect_all_waits_under(400ms);
  EXPECT_FALSE(reached("replica is flooded"));
  for (const ReplicaId id : {d, e}) world->fabric().delay_from(node(id).ip(), {});
}

TEST_P(Doors, ClocksThatAreSetBackShutNone) {
  start();
  load(1000);
  wait(1s);
  world->oracle().expect_clocks_off(1min);
  for (const ReplicaId id : world->all()) node(id).set_clock_error(-1min);
  expect_all_waits_under(50ms);
  EXPECT_FALSE(reached("replica is flooded"));
}

}  // namespace
}  // namespace tessera::sim
