// Promise 7: thousands of thin clients, and replicas whose datagrams cost time.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class Rush : public Scenario {
 protected:
  // As on a slow virtual machine. A replica takes in at most 10,000 datagrams a second.
  static constexpr Duration kPerDatagram = 100us;
  static constexpr double kLull = 4000;
  // What four relays can take in and answer, less the datagrams between replicas.
  static constexpr double kCapacity = 12'000;

  void start_in_a_lull(size_t clients) {
    setup.clients = clients;
    setup.settings = {.entry_gap = 2ms, .bodies_per_s = 1000, .log_bytes = 64 * kMiB};
    start();
    world->fabric().weather().loss = 0.01;
    world->fabric().weather().only_multicast_is_lost = true;
    for (const ReplicaId id : world->all()) node(id).paces().per_datagram = kPerDatagram;
    offer(kLull);
    wait(1500ms);
  }

  void offer(double calls_per_s, bool impatient = false) {
    world->clients().set_load({.calls_per_s = calls_per_s,
                               .least_payload_bytes = 100,
                               .most_payload_bytes = 100,
                               .patience = impatient ? 300ms : 5s,
                               .gives_up = !impatient,
                               .most_open = impatient ? 8000U : 1'000'000U});
  }

  // The rate of answers in the next half second.
  double answer_rate() {
    const Instant began = world->now();
    wait(500ms);
    return 2.0 * std::ranges::count_if(world->clients().history(), [&](const Attempt& attempt) {
             return attempt.answered() && attempt.ended >= began;
           });
  }

  Duration longest_wait_for_a_refusal(Instant since) {
    Duration longest{};
    for (const Attempt& attempt : world->clients().history()) {
      if (attempt.ending == channel::Ending::kShed && attempt.started >= since) {
        longest = std::max(longest, attempt.wait());
      }
    }
    return longest;
  }

  void expect_calm_within_a_second() {
    offer(kLull);
    wait(1s);
    const Instant calm = world->now();
    wait(500ms);
    offer(0);
    wait(200ms);
    EXPECT_LT(percentile(waits_since(calm), 95), 30ms);
    EXPECT_EQ(longest_wait_for_a_refusal(calm), 0us);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Rush, script_seeds(1));

TEST_P(Rush, FromThousandsOfClientsCostsOnlyTheExcess) {
  start_in_a_lull(2000);
  offer(5 * kCapacity);
  EXPECT_GT(answer_rate(), 0.9 * kCapacity);
  const Instant settled = world->now();
  for (int half = 0; half < 2; ++half) EXPECT_GT(answer_rate(), 0.9 * kCapacity);
  EXPECT_GT(longest_wait_for_a_refusal(settled), 0us);
  EXPECT_LT(longest_wait_for_a_refusal(settled), 100ms);
  EXPECT_TRUE(reached("request relayed"));
  EXPECT_EQ(total(&Counters::elections), 1);
  expect_calm_within_a_second();
  // Clients tell what they shed with their next body, which a relay may pack twice.
  const auto shed =
      std::ranges::count(world->clients().history(), channel::Ending::kShed, &Attempt::ending);
  EXPECT_NEAR(node(a).report().counters.requests_shed, shed, 0.1 * shed);
}

TEST_P(Rush, WithImpatientRetriesCostsOnlyTheExcess) {
  start_in_a_lull(2000);
  offer(3 * kCapacity, true);
  for (int half = 0; half < 4; ++half) EXPECT_GT(answer_rate(), 0.9 * kCapacity);
}

TEST_P(Rush, GoesOnAfterTheLeaderIsKilledInIt) {
  start_in_a_lull(2000);
  offer(5 * kCapacity);
  wait(500ms);
  node(a).kill();
  wait(1s);
  // Three relays are left.
  EXPECT_GT(answer_rate(), 0.9 * kCapacity * 3 / 4);
  expect_calm_within_a_second();
}

TEST_P(Rush, ThinClientsLeaveARelayThatDiesOrCannotReachThem) {
  start_in_a_lull(500);
  const Instant struck = world->now();
  node(b).kill();
  world->cut_to_clients(c);
  wait(1s);
  offer(0);
  wait(500ms);
  EXPECT_TRUE(reached("relay given up"));
  EXPECT_LT(waits_since(struck).back(), 500ms);
  EXPECT_EQ(longest_wait_for_a_refusal(struck), 0us);
}

// Each of the two names the other as open, and the last grant that they heard is an overload's.
TEST_P(Rush, ThinClientsLeaveRelaysThatAreCutOffFromTheLeader) {
  start_in_a_lull(500);
  offer(2 * kCapacity);
  wait(500ms);
  world->partition({b, c}, {a, d, e});
  offer(0);
  until(
      "the end of all calls", [&] { return world->clients().open() == 0; }, 1500ms);
  EXPECT_TRUE(reached("relay given up"));
}

// One call from each client is already half a second of these links.
TEST_P(Rush, BehindSlowLinksFillsThemWithWork) {
  constexpr size_t kBytesPerSecond = 5'000'000;
  constexpr size_t kPayloadBytes = 1000;
  setup.clients = 2000;
  setup.settings = {.log_bytes = 64 * kMiB};
  start();
  for (const ReplicaId id : world->all()) {
    world->fabric().narrow(node(id).ip(), kBytesPerSecond, 200ms);
  }
  LoadShape shape{.calls_per_s = 2000,
                  .least_payload_bytes = kPayloadBytes,
                  .most_payload_bytes = kPayloadBytes,
                  .patience = 5s,
                  .gives_up = true,
                  .most_open = 1'000'000};
  world->clients().set_load(shape);
  wait(2s);
  shape.calls_per_s = 15'000;
  world->clients().set_load(shape);
  wait(2s);
  for (int second = 0; second < 2; ++second) {
    EXPECT_GT((answer_rate() + answer_rate()) / 2, 0.6 * kBytesPerSecond / kPayloadBytes);
  }
  world->fabric().widen_all();
}

// Its log keeps up, so the group sees nothing wrong with it.
TEST_P(Rush, ThinClientsLeaveARelayThatAppliesNothing) {
  start_in_a_lull(500);
  const Instant struck = world->now();
  const Paces usual = node(b).paces();
  node(b).paces().apply = {4s, 4s};
  wait(3500ms);
  offer(0);
  node(b).paces() = usual;
  wait(300ms);
  EXPECT_TRUE(reached("relay is stuck"));
  EXPECT_LT(waits_since(struck).back(), 3s);
}

}  // namespace
}  // namespace tessera::sim
