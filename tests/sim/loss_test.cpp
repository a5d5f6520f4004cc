// Lost multicast, slow members and overload.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

using Loss = Scenario;
INSTANTIATE_TEST_SUITE_P(Seeds, Loss, kScriptSeeds);

constexpr double kFullLoad = 10'000;

size_t answered_within(const std::vector<Duration>& waits, Duration limit) {
  return std::ranges::upper_bound(waits, limit) - waits.begin();
}

double share_within_20_ms(const std::vector<Duration>& waits) {
  return static_cast<double>(answered_within(waits, 20ms)) / static_cast<double>(waits.size());
}

// No replica keeps a part of a body for over 3 s, so a trickle of retries would never finish it.
TEST_P(Loss, TheLargestCommandGetsThroughAfterAnOutage) {
  start();
  confine(0, {});
  const Attempt& call = send(api::CreateEvent{Bytes(kMaxCommandBytes - kKiB)}, 0);
  wait(1s);
  ASSERT_FALSE(call.answered());
  world->fabric().mend_all();
  until("an answer", [&] { return call.answered(); });
}

// B's first round trips all include its pause, and it has no quicker one to tell by.
TEST_P(Loss, OfARepairJustAfterAPauseIsSoonMadeGood) {
  start();
  world->cut_from_clients(b);
  node(b).kill();
  for (const ReplicaId id : {a, c, d, e}) world->fabric().cut(node(id).ip(), node(b).ip());
  node(b).start();
  wait(100ms);
  node(b).pause();
  for (const ReplicaId id : {a, c, d, e}) world->fabric().mend(node(id).ip(), node(b).ip());
  result_of(hold_the_seats());
  wait(2s);
  bool lost = false;
  world->fabric().set_filter([&](const Packet& packet, Address /*to*/) {
    return is<wire::RepairPiece>(packet) && !std::exchange(lost, true);
  });
  node(b).resume();
  until("a lost repair", [&] { return lost; });
  world->fabric().set_filter({});
  until(
      "catching up", [&] { return report(b).commit == report(a).commit; }, 300ms);
}

TEST_P(Loss, OnePercentCostsLittleAndIsRepairedByFollowers) {
  start();
  load(kFullLoad);
  Instant began = world->now();
  wait(500ms);
  const double loss_free = share_within_20_ms(waits_since(began));

  world->fabric().weather().only_multicast_is_lost = true;
  world->fabric().weather().loss = 0.01;
  began = world->now();
  const channel::Traffic before = world->clients().traffic();
  wait(2s);

  const uint64_t repairs = total(&Counters::repairs_served);
  ASSERT_GT(repairs, 100);
  EXPECT_GE(share_within_20_ms(waits_since(began)), 0.95 * loss_free);
  EXPECT_LE(total(&Counters::repairs_served_as_leader), repairs / 10);
  const channel::Traffic after = world->clients().traffic();
  EXPECT_LT(after.bodies_resent * 1000, after.bodies - before.bodies);
}

TEST_P(Loss, FivePercentInBurstsCausesNoCollapse) {
  start();
  world->fabric().weather().loss = 0.05;
  world->fabric().weather().burst = 20;
  const Instant began = world->now();
  load(kFullLoad);
  wait(1500ms);
  ASSERT_GT(world->fabric().lost(), 1000);
  EXPECT_LT(percentile(waits_since(began), 90), 250ms);
}

TEST_P(Loss, AFollowerDeafToClientsKeepsUp) {
  start();
  world->cut_from_clients(b);
  const Instant began = world->now();
  load(kFullLoad);
  wait(1s);
  ASSERT_GT(report(b).counters.repairs_asked, 100);
  EXPECT_LT(percentile(waits_since(began), 99), 100ms);
  EXPECT_GT(number(report(b).applied), number(report(a).applied) * 9 / 10);
}

TEST_P(Loss, ALeaderDeafToClientsDoesNotStopTheSale) {
  start();
  world->cut_from_clients(a);
  load(1000);
  world->expect_progress();
}

TEST_P(Loss, ABusyClientThatCannotReachTheLeaderKeepsUp) {
  start();
  world->fabric().cut(Clients::ip(1), node(a).ip());
  const Instant began = world->now();
  load(3 * kFullLoad);
  wait(1s);
  ASSERT_EQ(world->leader(), a);
  ASSERT_GT(report(a).counters.repairs_asked, 100);
  EXPECT_LT(percentile(waits_since(began), 99), 25ms);
}

TEST_P(Loss, EachFollowerDeadInTurnKeepsTheP99) {
  start();
  load(2000);
  for (const ReplicaId follower : {b, c, d, e}) {
    const Instant struck = world->now();
    node(follower).kill();
    wait(250ms);  // What the replies that it owed may take.
    const Instant began = world->now();
    wait(500ms);
    EXPECT_LE(percentile(waits_since(began), 99), 20ms);
    EXPECT_LE(waits_since(struck).back(), 250ms);
    node(follower).start();
    await_all_ready();
  }
}

TEST_P(Loss, EachFollowerSlowInTurnKeepsTheP99) {
  start();
  load(2000);
  for (const ReplicaId follower : {b, c, d, e}) {
    const Instant struck = world->now();
    node(follower).paces().log = {100ms, 100ms};
    wait(250ms);
    const Instant began = world->now();
    wait(500ms);
    ASSERT_GT(lead(report(a).synced, report(follower).synced), 20);
    EXPECT_LE(percentile(waits_since(began), 99), 20ms);
    EXPECT_LE(waits_since(struck).back(), 250ms);
    world->revive(follower);
    wait(300ms);
  }
}

TEST_P(Loss, TwiceTheCapacityWithImpatientRetriesCausesNoCollapse) {
  constexpr size_t kCapacityPerSecond = 4000;
  start();
  for (const ReplicaId id : world->all())
    node(id).paces().per_request = 1'000'000us / kCapacityPerSecond;
  world->clients().set_load({.calls_per_s = 2 * kCapacityPerSecond,
                             .least_payload_bytes = kKiB,
                             .most_payload_bytes = kKiB,
                             .patience = 500ms,
                             .most_open = 2 * kCapacityPerSecond});
  wait(4s);
  size_t refused = 0;
  size_t answered_lately = 0;
  size_t offered_lately = 0;
  for (const Attempt& attempt : world->clients().history()) {
    refused += attempt.ended != kNever && !attempt.answered() ? 1 : 0;
    answered_lately += attempt.answered() && attempt.ended > world->now() - 1s ? 1 : 0;
    offered_lately += attempt.started > world->now() - 1s ? 1 : 0;
  }
  ASSERT_GT(refused, 1000);
  // The cap on open calls must not have taken the overload away.
  ASSERT_GE(offered_lately, 2 * kCapacityPerSecond);
  EXPECT_GT(answered_lately, kCapacityPerSecond * 3 / 4);
}

}  // namespace
}  // namespace tessera::sim
