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

  // The part of the gateway's calls, and of all others, that a group answers if it has room for
  // some 5,500 a second. Calls that still wait at the end count as lost.
  std::pair<double, double> share(double thin_per_s, int gateway_per_s) {
    start_in_a_lull();
    for (const ReplicaId id : world->all()) node(id).paces().per_request = 200us;
    offer(thin_per_s, 200);
    const Instant began = world->now();
    std::set<const Attempt*> gateways;
    for (; world->now() < began + 3s; wait(Duration(1s) / gateway_per_s))
      gateways.insert(&write(1));
    const auto part_answered = [&](bool of_the_gateway) {
      double made = 0;
      double answered = 0;
      for (const Attempt& call : world->clients().history()) {
        if (call.started < began || call.operation->needs_operator ||
            gateways.contains(&call) != of_the_gateway) {
          continue;
        }
        ++made;
        answered += call.answered() ? 1 : 0;
      }
      return answered / made;
    };
    return {part_answered(true), part_answered(false)};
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
// That shows in about two runs of five, so the test searches for one.
TEST_P(Overload, ARushOnSlowLinksIsExpectedToFailToEndItsSheddingWithinASecond) {
  bool missed = false;
  for (int tried = 0; tried < 16 && !missed; ++tried, ++setup.seed) {
    world.reset();
    rush_on_slow_links(4);
    offer(kLull);
    const Instant calm = world->now() + 1s;
    wait(2s);
    missed = std::ranges::any_of(world->clients().history(), [&](const Attempt& call) {
      return call.ending == channel::Ending::kShed && call.ended > calm;
    });
  }
  EXPECT_TRUE(missed);
}

TEST_P(Overload, AGatewayAmongThinClientsGetsTheRoomThatTheyLeave) {
  const auto [gateway, thin] = share(1000, 3000);
  EXPECT_GT(gateway, 0.9);
  EXPECT_GT(thin, 0.9);
}

TEST_P(Overload, AGatewayAmongThinClientsLosesOnlyItsShareOfASmallExcess) {
  const auto [gateway, thin] = share(4000, 2000);
  EXPECT_GT(gateway, 0.8);
  EXPECT_GT(thin, 0.8);
}

// A known issue. Each thin client may always have one call under way.
TEST_P(Overload, AGatewayAmongThinClientsIsExpectedToFailToLoseOnlyItsShareOfALargeExcess) {
  const auto [gateway, thin] = share(4000, 10'000);
  EXPECT_LT(gateway, thin / 2);
}

}  // namespace
}  // namespace tessera::sim
