// A link of 10 Mbit/s, under a load of over twice that.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class NarrowLeader : public Scenario {
 protected:
  void start_under_load() {
    setup.clients = 4;
    setup.settings = {.max_datagram_bytes = 1472, .copies = Copies::kAll, .log_bytes = 64 * kMiB};
    start();
    world->clients().set_load({.calls_per_s = 3000,
                               .least_payload_bytes = 1000,
                               .most_payload_bytes = 1000,
                               .patience = 5s,
                               .gives_up = true,
                               .most_open = 100'000});
    wait(1s);
    term = report(a).term;
  }

  void narrow(const World::Places& places) {
    for (const ReplicaId id : places) world->fabric().narrow(node(id).ip(), 1'250'000, 200ms);
  }

  size_t shed() {
    return std::ranges::count(world->clients().history(), channel::Ending::kShed, &Attempt::ending);
  }

  Term term{};
};
INSTANTIATE_TEST_SUITE_P(Seeds, NarrowLeader, script_seeds(2));

TEST_P(NarrowLeader, HandsOverOnceAndNoMoreIsShed) {
  start_under_load();
  narrow({a});
  until(
      "a hand-over", [&] { return report(b).term != term; }, 5s);
  EXPECT_TRUE(reached("leader is crowded"));
  wait(2s);
  const size_t before = shed();
  wait(2s);
  EXPECT_EQ(shed(), before);
  EXPECT_EQ(report(b).term, next(term));
}

TEST_P(NarrowLeader, HandsOverInAGroupOfThreeWithOneSlowDisk) {
  setup.replicas = 3;
  start_under_load();
  node(c).paces().least_sync = node(c).paces().most_sync = 150ms;
  wait(1s);
  narrow({a});
  wait(6s);
  const size_t before = shed();
  wait(2s);
  EXPECT_EQ(world->leader(), b);
  EXPECT_EQ(report(b).term, next(term));
  EXPECT_EQ(shed(), before);
}

TEST_P(NarrowLeader, StaysIfEveryQuorumHasSuchALink) {
  start_under_load();
  narrow({a, b, c});
  wait(8s);
  ASSERT_GT(shed(), 0);
  EXPECT_FALSE(reached("leader is crowded"));
}

TEST_P(NarrowLeader, StaysIfAllLinksAreAsNarrow) {
  start_under_load();
  narrow(world->all());
  wait(8s);
  ASSERT_GT(shed(), 0);
  EXPECT_FALSE(reached("leader is crowded"));
}

}  // namespace
}  // namespace tessera::sim
