// Partitions, pauses, wrong clocks and awkward clients.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

using Partitions = Scenario;
INSTANTIATE_TEST_SUITE_P(Seeds, Partitions, kScriptSeeds);

TEST_P(Partitions, RequestsResumeAfterTheLeaderIsKilled) {
  start();
  load(2000);
  wait(100ms);
  const Instant began = world->now();
  node(a).kill();
  wait(1500ms);
  EXPECT_LT(waits_since(began).back(), 1s);
}

// Their answers take longer than a leader may go unanswered.
TEST_P(Partitions, ALeaderStaysWhoseVotersAreBehindFullQueues) {
  start();
  world->partition({a, d, e}, {b, c});
  ASSERT_EQ(status_of(hold_the_seats()), api::Status::kOk);
  wait(50ms);
  node(a).kill();
  for (const ReplicaId id : {b, c}) world->fabric().delay_into(node(id).ip(), 700ms);
  world->fabric().mend_all();
  until(
      "a leader", [&] { return node(d).leads() || node(e).leads(); }, 10s);
  const ReplicaId leader = node(d).leads() ? d : e;
  const Term term = report(leader).term;
  const Index commit = report(leader).commit;
  until("a commit", [&] { return report(leader).commit > commit; });
  wait(2s);
  EXPECT_TRUE(node(leader).leads());
  EXPECT_EQ(report(leader).term, term);
  for (const ReplicaId id : {b, c}) world->fabric().delay_into(node(id).ip(), {});
}

TEST_P(Partitions, VotesAreNotSplitAgainAndAgainOnLongPaths) {
  start();
  load(300);
  wait(500ms);
  const Duration delay = world->random().between(100ms, 250ms);
  for (const ReplicaId id : {b, c, d, e}) world->fabric().delay_into(node(id).ip(), delay);
  node(a).kill();
  const Attempt& hold = hold_the_seats();
  EXPECT_EQ(status_of(hold), api::Status::kOk);
  EXPECT_LT(hold.wait(), 3s);
  EXPECT_TRUE(reached("trial gives way"));
  for (const ReplicaId id : {b, c, d, e}) world->fabric().delay_into(node(id).ip(), {});
}

TEST_P(Partitions, AnIsolatedLeadersPendingPurchaseLosesToTheOtherSide) {
  start();
  const api::HoldId hold = std::get<api::Held>(result_of(hold_the_seats())).hold;
  wait(50ms);
  world->partition({a}, {b, c, d, e});
  confine(1, {a});
  confine(2, {b, c, d, e});
  const Attempt& pending = send(api::Purchase{hold}, 1);
  until("an entry that cannot commit", [&] { return report(a).last > report(a).commit; });

  ASSERT_EQ(status_of(send(api::Release{hold}, 2)), api::Status::kOk);
  const api::HoldId second = std::get<api::Held>(result_of(hold_the_seats(2))).hold;
  ASSERT_EQ(status_of(send(api::Purchase{second}, 2)), api::Status::kOk);

  // The old leader hears the new entries, but none of their bodies.
  const Ip old_leader = node(a).ip();
  world->fabric().set_filter([old_leader](const Packet& packet, Address to) {
    return to.ip == old_leader && carries_body(packet);
  });
  const Index stale = report(a).commit;
  world->fabric().mend_all();
  wait(1s);
  EXPECT_LE(report(a).applied, stale + 1);  // The new term's first entry needs no body.
  world->fabric().set_filter({});
  EXPECT_EQ(status_of(pending), api::Status::kReleased);
}

TEST_P(Partitions, APausedLeadersQueuedReadsAreNotStale) {
  start();
  confine(1, {a});
  node(a).pause();
  leader_among({b, c, d, e});
  const api::Result held = result_of(hold_the_seats(2));
  const Attempt& read = send(api::ReadHold{std::get<api::Held>(held).hold}, 1);
  wait(100ms);
  ASSERT_TRUE(node(a).leads());
  node(a).resume();
  wait(100ms);
  world->fabric().mend_all();
  EXPECT_TRUE(std::holds_alternative<api::HoldInfo>(result_of(read)));
}

TEST_P(Partitions, AMinorityAnswersNoWriteNoReadAndNoOldId) {
  start();
  const Attempt& old = hold_the_seats();
  result_of(old);
  world->partition({a, b}, {c, d, e});
  confine(1, {a, b});
  std::vector<const Attempt*> calls;
  for (int round = 0; round < 2; ++round) {  // While A still leads, and after.
    calls.insert(calls.end(), {&hold_the_seats(), &send(api::ReadAvailability{}), &retry(old)});
    wait(2s);
  }
  EXPECT_TRUE(std::ranges::none_of(calls, &Attempt::answered));
  EXPECT_EQ(result_of(retry(old, 2)), result_of(old));
}

TEST_P(Partitions, ALeaderThatSendsButCannotHearStepsDown) {
  start();
  load(1000);
  for (const ReplicaId id : {b, c, d, e}) world->fabric().cut(node(id).ip(), node(a).ip());
  const Instant struck = world->now();
  until("stepping down", [&] { return !node(a).leads(); });
  world->expect_progress();
  EXPECT_LE(world->now() - struck, 3s);
}

TEST_P(Partitions, AFollowerThatCannotHearDisturbsNobody) {
  start();
  load(1000);
  const Term term = report(a).term;
  for (const ReplicaId id : {a, c, d, e}) world->fabric().cut(node(id).ip(), node(b).ip());
  wait(2s);
  ASSERT_FALSE(report(b).ready);
  world->heal();
  await_all_ready();
  EXPECT_EQ(report(b).term, term);
}

TEST_P(Partitions, TwoSidesJoinedByOneReplicaGoOn) {
  start();
  load(1000);
  const Instant cut = world->now();
  world->partition({a, b}, {d, e});
  wait(1s);
  world->expect_progress();
  EXPECT_LE(world->now() - cut, 3s);
  const Instant cut_again = world->now();
  world->partition({a}, {b});
  wait(1s);
  world->expect_progress();
  EXPECT_FALSE(node(a).leads());
  EXPECT_LE(world->now() - cut_again, 3s);
}

TEST_P(Partitions, RunningClientsFollowTheGroupToFiveNewMachines) {
  start();
  load(200);
  for (const ReplicaId id : {a, b, c, d, e}) {
    node(id).kill();
    world->replace(id);
    world->expect_progress();
    await_all_ready();
    until("the end of the replacement", [&] { return !world->replacing(); });
  }
  world->expect_progress();
}

TEST_P(Partitions, ALeadersWrongClockNeitherExpiresHoldsNorStopsTime) {
  start();
  const api::HoldId hold = std::get<api::Held>(result_of(hold_the_seats())).hold;
  for (const Duration error : {1h, -1h}) {
    node(a).set_clock_error(error);
    wait(2s);
    const Attempt& read = send(api::ReadHold{hold});
    EXPECT_TRUE(std::holds_alternative<api::HoldInfo>(result_of(read)));
    EXPECT_NEAR(read.stamp.time, true_time(world->now()), 100);
    ASSERT_TRUE(node(a).leads());
  }
}

TEST_P(Partitions, AClientThatDiesMidBodyLeavesNothingBehind) {
  start();
  Operation operation = Tickets::operation(api::HoldSeats{1, {{Tickets::kSpareSeat, 2}}});
  operation = world->clients().complete(1, operation);
  operation.payload = world->random().bytes(kMaxPayloadBytes);
  operation.payload_digest = digest_of(operation.payload);
  world->clients().restart_mid_send(1);
  const Attempt& doomed = world->clients().call(1, operation);
  const World::Places all = world->all();
  const auto pooled = [&](ReplicaId id) { return report(id).pool_bytes > 0; };
  until("part of a body", [&] { return std::ranges::any_of(all, pooled); });
  ASSERT_FALSE(doomed.answered());
  world->expect_progress();
  until(
      "empty pools", [&] { return std::ranges::none_of(all, pooled); }, 60s);
}

TEST_P(Partitions, OneIdWithTwoBodiesAtOnceHasOneWinner) {
  start();
  const Attempt& one = hold_the_seats(1);
  Operation other = Tickets::operation(api::HoldStanding{1, {0, 1}});
  other.id = one.operation->id;
  const Attempt& two = world->clients().call(2, other);
  const std::set<api::Status> statuses{status_of(one), status_of(two)};
  EXPECT_EQ(statuses, std::set({api::Status::kOk, api::Status::kIdReused}));
}

TEST_P(Partitions, IdsUsedFarOutOfOrderStillTakeEffectOnce) {
  start();
  Operation hold = Tickets::operation(api::HoldStanding{1, {0, 1}});
  const auto use = [&](uint64_t counter) -> const Attempt& {
    hold.id = {{7, 7}, counter};
    return world->clients().call(1, hold);
  };
  const Attempt& first = use(2);
  const api::Result held = result_of(first);
  for (uint64_t counter = 4; !reached("gaps_forgotten") && counter < 40'000; counter += 2) {
    use(counter);
    wait(50us);
  }
  EXPECT_TRUE(reached("gaps_forgotten"));
  EXPECT_EQ(result_of(retry(first, 2)), held);
  EXPECT_EQ(status_of(use(1)), api::Status::kOverLimit);
}

TEST_P(Partitions, DatagramsReplayedSecondsLaterChangeNothing) {
  start();
  world->fabric().weather().replay = 0.5;
  load(500);
  for (int round = 0; round < 3; ++round) {
    const ReplicaId leader = leader_among(world->all());
    wait(500ms);
    node(leader).kill();
    node(leader).start();
    world->expect_progress();
  }
  EXPECT_GE(static_cast<uint64_t>(report(b).term), 4);
}

TEST_P(Partitions, NoPlaceIsEmptiedThatTheLeadersQuorumNeeds) {
  start();
  for (const ReplicaId id : {d, e}) world->fabric().cut(node(a).ip(), node(id).ip());
  wait(1s);
  std::optional<bool> accepted;
  node(a).tell([&](replica::Replica& replica) { accepted = replica.replace({b, "99"}).empty(); });
  until("an answer", [&] { return accepted.has_value(); });
  EXPECT_FALSE(*accepted);
  world->fabric().mend_all();
}

// Only the leader hears of three copies of a payload, and no client hears the leader.
TEST_P(Partitions, AMuteLeaderBetweenTwoFollowersStopsNoAnswers) {
  start();
  const Term term = report(a).term;
  load(300);
  world->cut_to_clients(a);
  world->partition({a}, {d, e});
  world->partition({b}, {c});
  wait(100ms);
  world->expect_progress();
  EXPECT_TRUE(reached("copies vouched for"));
  for (int round = 0; round < 10; ++round) world->expect_progress();
  EXPECT_EQ(report(a).term, term);
}

}  // namespace
}  // namespace tessera::sim
