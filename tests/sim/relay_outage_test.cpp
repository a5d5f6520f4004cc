// Thin clients, whose calls go through relays, in a flurry of kills and cuts.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class RelayOutage : public Scenario {
 protected:
  void flurry(Random& draw) {
    for (int blow = 0; blow < 5; ++blow) {
      const ReplicaId first = draw.between(0, 4);
      const World::Places dead{first, static_cast<ReplicaId>((first + 1) % 5),
                               static_cast<ReplicaId>((first + draw.between(2, 4)) % 5)};
      for (const ReplicaId id : dead) node(id).kill();
      for (const ReplicaId from : world->all()) {
        for (const ReplicaId to : world->all_but({from})) {
          if (draw.chance(0.25)) world->fabric().cut(node(from).ip(), node(to).ip());
        }
      }
      wait(draw.between(300ms, 1200ms));
      for (const ReplicaId id : dead) node(id).start();
      world->fabric().mend_all();
      wait(draw.between(0ms, 300ms));
    }
  }

  // How long the calls of an outage went on waiting once all were ready.
  Duration longest_wait_after_a_flurry() {
    setup.clients = 14;
    setup.settings.bodies_per_s = 100;
    start();
    world->fabric().weather().loss = 0.01;
    world->clients().set_load({.calls_per_s = 280, .most_payload_bytes = 40});
    wait(2s);
    Random draw(GetParam());
    flurry(draw);
    await_all_ready();
    const Instant ready = world->now();
    wait(6s);
    Duration longest{};
    for (const Attempt& attempt : world->clients().history()) {
      if (attempt.started > ready) continue;
      longest = std::max(longest, std::min(attempt.ended, world->now()) - ready);
    }
    return longest;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, RelayOutage, script_seeds(1, {48, 70, 106}));

TEST_P(RelayOutage, LeavesNoCallWaiting) { EXPECT_LT(longest_wait_after_a_flurry(), 2s); }

}  // namespace
}  // namespace tessera::sim
