// One machine that takes in less than the others, and less than an even share of the payloads.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class Crowding : public Scenario {
 protected:
  // An even share is 60% of 20 MB/s, and the commands come on top.
  static constexpr double kCallsPerSecond = 5000;
  static constexpr size_t kPayloadBytes = 4000;
  static constexpr size_t kNarrowBytesPerSecond = 7'000'000;

  void start_with_narrow_link(const ReplicaId& victim) {
    setup.settings = {.copies = Copies::kMajority, .log_bytes = 64 * kMiB};
    start();
    world->fabric().narrow(node(victim).ip(), kNarrowBytesPerSecond);
    world->clients().set_load({.calls_per_s = kCallsPerSecond,
                               .least_payload_bytes = kPayloadBytes,
                               .most_payload_bytes = kPayloadBytes,
                               .most_open = 100'000});
  }

  void expect_a_prompt_second() {
    const Instant began = world->now();
    wait(1s);
    EXPECT_LE(percentile(waits_since(began), 90), 20ms);
  }

  void expect_relief_for_b() {
    const Term term = report(a).term;
    wait(1s);
    expect_a_prompt_second();
    EXPECT_GT(report(b).counters.payloads_logged, 0);
    EXPECT_LT(report(b).counters.payloads_logged, report(c).counters.payloads_logged / 2);
    EXPECT_EQ(report(a).term, term);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Crowding, kScriptSeeds);

// Its late copies may bring it relief before a queue has stood.
TEST_P(Crowding, AFollowerKeepsOnlyWhatItsLinkCarries) {
  start_with_narrow_link(b);
  expect_relief_for_b();
  EXPECT_TRUE(reached("replica is crowded") || reached("keeper is late"));
}

TEST_P(Crowding, AFollowerWithAStandingQueueAsksForRelief) {
  start_with_narrow_link(b);
  world->fabric().narrow(node(b).ip(), kNarrowBytesPerSecond * 3 / 4);
  expect_relief_for_b();
  EXPECT_TRUE(reached("replica is crowded"));
}

// Each client has sent too few bodies to learn for itself which keeper is late.
TEST_P(Crowding, AFollowerGetsReliefFromManyClientsWithinHalfASecond) {
  setup.clients = 500;
  start_with_narrow_link(b);
  world->fabric().narrow(node(b).ip(), 8'000'000);
  wait(500ms);
  const Instant began = world->now();
  wait(500ms);
  EXPECT_LE(percentile(waits_since(began), 99), 20ms);

  // The relief lasts, and is no exclusion: B stays level with the others, and keeps some payloads.
  const uint64_t kept_before = report(b).counters.payloads_logged;
  const uint64_t all_before = total(&Counters::payloads_logged);
  for (int step = 0; step < 20; ++step) {
    const Index commit = report(a).commit;
    wait(100ms);
    ASSERT_GE(report(b).applied, commit);
  }
  EXPECT_LE(percentile(waits_since(began), 99), 20ms);
  const uint64_t kept = report(b).counters.payloads_logged - kept_before;
  EXPECT_GT(kept, 0);
  EXPECT_LT(kept, (total(&Counters::payloads_logged) - all_before) / 8);
}

// Its link is too narrow even with relief, so it falls behind, and must catch up once the load
// ends.
class FarTooNarrow : public Crowding {};
INSTANTIATE_TEST_SUITE_P(Seeds, FarTooNarrow, script_seeds(1, {23, 39, 50, 54, 57}));

TEST_P(FarTooNarrow, AFollowerHoldsNobodyUp) {
  start_with_narrow_link(b);
  world->fabric().narrow(node(b).ip(), kNarrowBytesPerSecond / 2);
  expect_relief_for_b();
  EXPECT_TRUE(reached("replica is crowded"));
}

// It is too quick to be rested, and its link has no queue.
TEST_P(Crowding, AFollowerWhoseSyncsTrailKeepsLittle) {
  setup.settings = {.copies = Copies::kMajority, .log_bytes = 64 * kMiB};
  start();
  load(kCallsPerSecond);
  const Instant began = world->now();
  wait(1s);
  const Duration usual = percentile(waits_since(began), 90);
  node(b).paces().least_sync = node(b).paces().most_sync = 4ms;
  wait(1s);
  const Instant slowed = world->now();
  const uint64_t kept_before = report(b).counters.payloads_logged;
  const uint64_t all_before = total(&Counters::payloads_logged);
  wait(1s);
  EXPECT_TRUE(reached("keeper is late"));
  EXPECT_LE(percentile(waits_since(slowed), 90), usual + 1ms);
  EXPECT_LT(report(b).counters.payloads_logged - kept_before,
            (total(&Counters::payloads_logged) - all_before) / 20);
}

TEST_P(Crowding, ALeaderWhoseSyncsTrailKeepsLittleAndStays) {
  setup.settings = {.copies = Copies::kMajority, .log_bytes = 64 * kMiB};
  start();
  const Term term = report(a).term;
  node(a).paces().least_sync = node(a).paces().most_sync = 4ms;
  load(kCallsPerSecond);
  wait(3s);
  EXPECT_LT(report(a).counters.payloads_logged, report(b).counters.payloads_logged / 2);
  EXPECT_EQ(report(a).term, term);
}

TEST_P(Crowding, ALeaderThatIsQuickerThanItsFollowersKeepsTheMost) {
  setup.settings = {.copies = Copies::kMajority, .log_bytes = 64 * kMiB};
  start();
  for (const ReplicaId id : {b, c, d, e})
    node(id).paces().least_sync = node(id).paces().most_sync = 4ms;
  load(kCallsPerSecond);
  wait(2s);
  EXPECT_GT(report(a).counters.payloads_logged, total(&Counters::payloads_logged) / 4);
}

TEST_P(Crowding, ALeaderHandsOverOnce) {
  start_with_narrow_link(a);
  const Term term = report(a).term;
  wait(3s);
  EXPECT_TRUE(reached("leader is crowded"));
  expect_a_prompt_second();
  EXPECT_NE(leader_among(world->all()), a);
  EXPECT_EQ(report(b).term, Term{static_cast<uint64_t>(term) + 1});
}

TEST_P(Crowding, AnHeirStaysFiveSecondsAndThenHandsOver) {
  start_with_narrow_link(b);
  steer_to(b);
  const Term term = report(b).term;
  wait(4900ms);
  EXPECT_EQ(report(b).term, term);
  until(
      "a hand-over", [&] { return report(b).term != term; }, 1s);
  EXPECT_TRUE(reached("leader is crowded"));
  EXPECT_NE(leader_among(world->all()), b);
}

}  // namespace
}  // namespace tessera::sim
