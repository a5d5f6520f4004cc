// A group with nothing to do rests, and callers notice nothing of it.
#include "sim/harness/records.h"
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class Rest : public Scenario {
 protected:
  // The seed chooses how far the replicas are from their next statuses.
  void await_rest() {
    until(
        "all resting",
        [this] {
          return std::ranges::all_of(world->all(), [this](ReplicaId id) {
            return !node(id).running() || node(id).replica().rests();
          });
        },
        5s);
    wait(world->random().between(0ms, 1s));
  }
  void start_resting() {
    start();
    result_of(send(api::ReadAvailability{}));
    await_rest();
  }
  size_t datagrams_in(Duration time) {
    size_t count = 0;
    world->fabric().set_filter([&count](const Packet& packet, Address /*to*/) {
      count += packet.key == KeyKind::kReplica ? 1 : 0;
      return false;
    });
    wait(time);
    world->fabric().set_filter({});
    return count;
  }
  Duration wait_of_a_hold() {
    const Attempt& hold = hold_the_seats();
    EXPECT_EQ(status_of(hold), api::Status::kOk);
    return hold.wait();
  }

  // Statuses from each to all, and the leader's heartbeats.
  static constexpr size_t kAwakePerSecond = 40 * (5 * 4 + 4);
};
INSTANTIATE_TEST_SUITE_P(Seeds, Rest, script_seeds(5));

TEST_P(Rest, TakesTwoStatusesASecondAndAllStayReady) {
  start_resting();
  const Term term = report(a).term;
  EXPECT_LE(datagrams_in(10s), 21 * 5 * 4);
  for (int look = 0; look < 100; ++look, wait(13ms)) {
    for (const ReplicaId id : world->all()) ASSERT_TRUE(report(id).ready);
  }
  EXPECT_EQ(report(a).term, term);
}

TEST_P(Rest, CostsTheFirstCallUnderOneTripMore) {
  start_resting();
  const Duration first = wait_of_a_hold();
  EXPECT_TRUE(reached("replica wakes"));
  EXPECT_LE(first, 16ms);
  EXPECT_EQ(total(&Counters::keepers_replaced), 0);
}

TEST_P(Rest, EndsForAClientThatReachesOneFollower) {
  start_resting();
  confine(1, {b});
  EXPECT_LE(wait_of_a_hold(), 250ms);
}

TEST_P(Rest, EndsAtOnceInARush) {
  start_resting();
  const Instant began = world->now();
  load(10'000);
  wait(200ms);
  EXPECT_LE(percentile(waits_since(began), 99), 25ms);
}

TEST_P(Rest, AKilledLeaderCostsACallerAtMost100Ms) {
  start_resting();
  world->fabric().let_machines_refuse();
  node(a).kill();
  wait(world->random().between(0ms, 200ms));
  EXPECT_LE(wait_of_a_hold(), 100ms);
}

TEST_P(Rest, ASilentLeaderCostsACallerAtMost300Ms) {
  start_resting();
  node(a).kill();
  wait(world->random().between(0ms, 200ms));
  EXPECT_LE(wait_of_a_hold(), 300ms);
}

TEST_P(Rest, ASilentLeaderIsReplacedWithoutACallerAndTheOthersRestAgain) {
  start_resting();
  node(a).kill();
  until(
      "a new leader", [this] { return world->leader().has_value(); }, 850ms);
  await_rest();
  EXPECT_LE(datagrams_in(5s), 11 * 4 * 4);
  node(a).start();
  await_all_ready();
}

TEST_P(Rest, ALeaderThatWasCutOffMeanwhileAnswersNoRead) {
  start_resting();
  confine(0, {a});
  confine(1, {b, c, d, e});
  world->partition({a}, {b, c, d, e});
  buy_the_seats();
  const Attempt& read = send(api::ReadAvailability{}, 0);
  wait(2s);
  EXPECT_FALSE(read.answered());
  EXPECT_FALSE(report(a).ready);
}

TEST_P(Rest, NeitherForgedRefusalsNorAShortPauseUnseatTheLeader) {
  start_resting();
  const Term term = report(a).term;
  for (const ReplicaId id : {b, c, d, e})
    world->fabric().refuse(node(id).ip(), control_of(node(a).address()));
  await_rest();
  node(a).pause();
  const Attempt& hold = hold_the_seats();
  wait(200ms);
  node(a).resume();
  result_of(hold);
  EXPECT_EQ(report(b).term, term);
}

TEST_P(Rest, ALostStatusWakesTheGroupOnlyBriefly) {
  start_resting();
  const Term term = report(a).term;
  world->fabric().weather().loss = 0.02;
  EXPECT_LE(datagrams_in(20s), 20 * kAwakePerSecond / 5);
  EXPECT_EQ(report(a).term, term);
}

TEST_P(Rest, ALiveHoldAgesAndEndsOnTime) {
  start();
  const Instant granted = world->now();
  const api::HoldId hold = std::get<api::Held>(result_of(hold_the_seats())).hold;
  await_rest();
  EXPECT_LE(datagrams_in(10s), 10 * kAwakePerSecond / 6);
  wait(granted + 15min - 100ms - world->now());
  EXPECT_EQ(status_of(send(api::ReadHold{hold})), api::Status::kOk);
  wait(200ms);
  EXPECT_EQ(status_of(hold_the_seats()), api::Status::kOk);
}

TEST_P(Rest, ALiveHoldStandsStillWhileAMajorityIsDown) {
  start();
  const api::HoldId hold = std::get<api::Held>(result_of(hold_the_seats())).hold;
  const auto time_left = [&] {
    const Attempt& read = send(api::ReadHold{hold});
    const UnixMs deadline = std::get<api::HoldInfo>(result_of(read)).deadline;
    return static_cast<int64_t>(deadline - read.stamp.time) * 1ms;
  };
  const Instant looked = world->now();
  const Duration before = time_left();
  await_rest();
  for (const ReplicaId id : {b, c, d}) node(id).kill();
  const Duration served = world->now() - looked;
  wait(30s);
  world->heal();
  await_all_ready();
  EXPECT_GE(time_left(), before - served - 100ms);
}

TEST_P(Rest, WaitsForTheSwitchOfFormat) {
  setup.format = kPreviousFormat;
  start();
  wait(3s);
  EXPECT_GE(datagrams_in(1s), kAwakePerSecond * 9 / 10);
  world->switch_format();
  await_rest();
}

}  // namespace
}  // namespace tessera::sim
