// What the loss of one datagram costs, whatever its kind, and what loss on every link costs.
#include "sim/harness/records.h"
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class OneLoss : public Scenario {
 protected:
  static constexpr Duration kRoundTrip = 3ms;

  // The longest wait of `calls` writes that are made together, after which the group falls quiet.
  Duration call_once(size_t calls, size_t payload_bytes) {
    Clients& clients = world->clients();
    clients.set_load({.least_payload_bytes = payload_bytes, .most_payload_bytes = payload_bytes});
    std::vector<const Attempt*> made;
    made.reserve(calls);
    while (made.size() < calls)
      made.push_back(&clients.call(1, clients.make(1, RequestKind::kWrite)));
    until("the answers", [&] { return std::ranges::all_of(made, &Attempt::answered); });
    Duration longest{};
    for (const Attempt* attempt : made) longest = std::max(longest, attempt->wait());
    wait(10ms);
    return longest;
  }

  // Makes the same calls again and again, and loses their first datagram of that kind, then their
  // second, and so on. No later call shows such a loss. Returns the most that one has cost.
  Duration cost_of_losing(std::string_view kind, size_t calls, size_t payload_bytes) {
    Duration most{};
    for (size_t victim = 0;; ++victim) {
      Duration usual{};
      for (int i = 0; i < 8; ++i) usual = std::max(usual, call_once(calls, payload_bytes));
      size_t seen = 0;
      world->fabric().set_filter([&](const Packet& packet, Address /*to*/) {
        return describe(packet).find(kind) != std::string::npos && seen++ == victim;
      });
      const Duration waited = call_once(calls, payload_bytes);
      world->fabric().set_filter({});
      if (seen > victim) {
        most = std::max(most, waited - usual);
        continue;
      }
      EXPECT_GT(victim, 0) << "no " << kind << " was sent";
      return most;
    }
  }

  // A status is the acknowledgement and the word of a commit, and each parcel has the grant.
  void expect_each_loss_to_cost_under_three_trips(size_t calls, size_t payload_bytes) {
    for (int i = 0; i < 30; ++i) call_once(calls, payload_bytes);
    for (const char* kind : {"BodyPiece", "Append", "Status", "ParcelPiece"})
      EXPECT_LT(cost_of_losing(kind, calls, payload_bytes), 3 * kRoundTrip) << kind;
  }

  // Only the keepers that are needed, so that no spare copy hides a loss.
  void start_thin() {
    setup.settings.copies = Copies::kMajority;
    start();
  }

  // Until the load ends, thin clients send through relays.
  void start_with_relays(size_t clients, double calls_per_s) {
    setup.clients = clients;
    setup.settings.log_bytes = 64 * kMiB;
    start_thin();
    load(calls_per_s);
    wait(1500ms);
    ASSERT_TRUE(report(a).grant.relay);
  }

  Duration p99_of_next(Duration span) {
    const Instant began = world->now();
    wait(span);
    return percentile(waits_since(began), 99);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, OneLoss, kScriptSeeds);

TEST_P(OneLoss, CostsASmallCallAboutTwoRoundTrips) {
  start_thin();
  expect_each_loss_to_cost_under_three_trips(1, 100);
}

TEST_P(OneLoss, CostsABodyAndAnAnswerOfSeveralPiecesAboutTwoRoundTrips) {
  start_thin();
  expect_each_loss_to_cost_under_three_trips(100, 40);
}

TEST_P(OneLoss, CostsLittleMoreWhenEveryAcknowledgementIsNeeded) {
  start_thin();
  for (const ReplicaId id : {d, e}) node(id).kill();
  wait(500ms);
  expect_each_loss_to_cost_under_three_trips(1, 3000);
}

// Only the client has the request, and only the relay its answer, so the call starts again.
TEST_P(OneLoss, OnTheWayToOrFromARelayCostsOneMoreCallAndUnderThreeRoundTrips) {
  setup.settings.bodies_per_s = 20;
  start_with_relays(8, 400);
  Duration usual{};
  for (int i = 0; i < 60; ++i) usual = call_once(1, 1000);
  for (const char* kind : {"Submit", "ParcelPiece"})
    EXPECT_LT(cost_of_losing(kind, 1, 1000), usual + 3 * kRoundTrip) << kind;
}

// On the paths of one data centre.
TEST_P(OneLoss, OnEveryLinkKeepsTheP99) {
  setup.clients = 12;
  setup.settings.log_bytes = 64 * kMiB;
  start_thin();
  world->fabric().weather().delay = 250us;
  load(10'000);
  wait(300ms);
  world->fabric().weather().loss = 0.02;
  EXPECT_LE(p99_of_next(700ms), 15ms);
  world->fabric().weather().loss = 0.05;
  EXPECT_LE(p99_of_next(700ms), 25ms);
}

TEST_P(OneLoss, InBurstsCostsRelayedClientsLittle) {
  start_with_relays(200, 20'000);
  const Duration usual = p99_of_next(300ms);
  Weather& weather = world->fabric().weather();
  weather.only_multicast_is_lost = true;
  weather.loss = 0.03;
  weather.burst = 24;
  EXPECT_LE(p99_of_next(1500ms), usual + 3 * kRoundTrip);
  EXPECT_TRUE(reached("silent relay passed over"));
  weather.loss = 0;
}

TEST_P(OneLoss, IsNotSuspectedOfBodiesThatWaitInAFullSocket) {
  setup.clients = 12;
  setup.settings = {.max_datagram_bytes = 1472, .copies = Copies::kAll, .log_bytes = 64 * kMiB};
  start();
  load(10'000);
  wait(300ms);
  const uint64_t before = report(b).counters.repairs_asked;
  for (int spell = 0; spell < 5; ++spell) {
    node(b).paces().per_datagram = 100us;
    wait(40ms);
    node(b).paces().per_datagram = 5us;
    wait(160ms);
  }
  EXPECT_LT(report(b).counters.repairs_asked - before, 20);
}

}  // namespace
}  // namespace tessera::sim
