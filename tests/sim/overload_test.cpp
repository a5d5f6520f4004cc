// Promise 7 at its edges: links that are the limit, and clients of very different sizes.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class Overload : public Scenario {
 protected:
  static constexpr double kLull = 800;

  Overload() {
    setup.clients = 2000;
    setup.settings.log_bytes = 256 * kMiB;
  }

  void offer(double calls_per_s, size_t payload_bytes = 1000) {
    world->clients().set_load({.calls_per_s = calls_per_s,
                               .least_payload_bytes = payload_bytes,
                               .most_payload_bytes = payload_bytes,
                               .patience = 10s,
                               .gives_up = true,
                               .most_open = 1'000'000});
  }
  const Attempt& write(size_t client) {
    return world->clients().call(client, world->clients().make(client, RequestKind::kWrite));
  }
  // Every client has then heard from the group.
  void start_in_a_lull() {
    start();
    for (size_t client = 0; client < setup.clients; ++client, wait(500us)) write(client);
    offer(kLull);
    wait(1500ms);
  }
  // The rate of answers in each half second.
  std::vector<double> rush_on_slow_links(int halves) {
    start_in_a_lull();
    for (const ReplicaId id : world->all()) world->fabric().narrow(node(id).ip(), 2'500'000, 300ms);
    wait(500ms);
    offer(6000);
    std::vector<double> rates;
    for (int half = 0; half < halves; ++half) {
      const Instant began = world->now();
      wait(500ms);
      const auto counts = [&](const Attempt& call) {
        return call.answered() && call.ended >= began;
      };
      rates.push_back(2.0 * std::ranges::count_if(world->clients().history(), counts));
    }
    return rates;
  }

  // The first script shows that the group recovers, which takes long to simulate.
  void TearDown() override {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, Overload, script_seeds(1));

TEST_P(Overload, ARushOnSlowLinksRaisesTheAnswersAndThenFillsTheLinks) {
  const std::vector<double> rates = rush_on_slow_links(10);
  EXPECT_GT(std::ranges::min(rates), 1.4 * kLull);
  EXPECT_GT((rates[7] + rates[8] + rates[9]) / 3, 2400);
  world->fabric().widen_all();
  world->settle();
}

// A known issue. Each client sends one call before it hears of the rush, and those fill the links.
TEST_P(Overload, ARushOnSlowLinksIsExpectedToFailToFillThemWithWorkAtOnce) {
  const std::vector<double> rates = rush_on_slow_links(8);
  EXPECT_LT(rates[0], 0.9 * (rates[6] + rates[7]) / 2);
}

// A known issue. The relays still hold a call from each client, which is a second's work.
TEST_P(Overload, ARushOnSlowLinksIsExpectedToFailToEndItsSheddingWithinASecond) {
  rush_on_slow_links(4);
  offer(kLull);
  const Instant calm = world->now() + 1s;
  wait(2s);
  EXPECT_TRUE(std::ranges::any_of(world->clients().history(), [&](const Attempt& call) {
    return call.ending == channel::Ending::kShed && call.ended > calm;
  }));
}

// A known issue. All clients get one window, so the one that needs most bears the whole excess.
TEST_P(Overload, AGatewayAmongThinClientsIsExpectedToFailToLoseOnlyItsShare) {
  start_in_a_lull();
  for (const ReplicaId id : world->all()) node(id).paces().per_request = 200us;
  offer(4000, 200);
  const Instant began = world->now();
  std::set<const Attempt*> gateways;
  for (; world->now() < began + 3s; wait(500us)) gateways.insert(&write(1));
  const auto part_shed = [&](bool of_the_gateway) {
    double ended = 0;
    double shed = 0;
    for (const Attempt& call : world->clients().history()) {
      if (call.started < began || call.ended == kNever || call.operation->needs_operator ||
          gateways.contains(&call) != of_the_gateway) {
        continue;
      }
      ++ended;
      shed += call.answered() ? 0 : 1;
    }
    return shed / ended;
  };
  EXPECT_GT(part_shed(true), 0.1);
  EXPECT_LT(part_shed(false), 0.02);
}

}  // namespace
}  // namespace tessera::sim
