// Prints what a group of unequal machines answers past its capacity. It asserts nothing.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class Unequal : public Scenario {
 protected:
  void begin() {
    setup.clients = 48;
    setup.settings = {
        .max_datagram_bytes = 1472, .copies = Copies::kMajority, .log_bytes = 256 * kMiB};
    setup.settings.thin_above_bytes_per_s = 5'000'000;
    start();
    world->fabric().weather().loss = 0.01;
    world->fabric().weather().only_multicast_is_lost = true;
  }
  void links(std::array<size_t, 5> mb) {
    const std::array ids{a, b, c, d, e};
    for (size_t i = 0; i < 5; ++i)
      world->fabric().narrow(node(ids[i]).ip(), mb[i] * 1'000'000, 100ms);
  }
  void threads(std::array<int, 5> us) {
    const std::array ids{a, b, c, d, e};
    for (size_t i = 0; i < 5; ++i) node(ids[i]).paces().per_datagram = us[i] * 1us;
  }
  void stall(ReplicaId id, Instant end) {
    world->scheduler().after(world->random().between(0ms, 40ms), [=, this] {
      if (world->now() >= end) return;
      node(id).pause();
      world->scheduler().after(world->random().between(1ms, 9ms), [=, this] {
        node(id).resume();
        stall(id, end);
      });
    });
  }
  void overload() {
    world->clients().set_load({.calls_per_s = 16'000,
                               .least_payload_bytes = 4000,
                               .most_payload_bytes = 4000,
                               .gives_up = true,
                               .most_open = 1'000'000});
    wait(2s);
    const auto answered = [&] {
      return std::ranges::count_if(world->clients().history(),
                                   [](const Attempt& x) { return x.answered(); });
    };
    const auto before = answered();
    const uint64_t copies = total(&Counters::payloads_logged);
    wait(3s);
    printf("RESULT %s %ld\n", testing::UnitTest::GetInstance()->current_test_info()->name(),
           (answered() - before) / 3);
    (void)copies;
    fflush(stdout);
    _exit(0);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Unequal, script_seeds(3));

TEST_P(Unequal, EqualLinks) {
  begin();
  links({25, 25, 25, 25, 25});
  overload();
}
TEST_P(Unequal, WideLeader) {
  begin();
  links({50, 20, 20, 20, 20});
  overload();
}
TEST_P(Unequal, TwoNarrow) {
  begin();
  links({30, 30, 30, 15, 15});
  overload();
}
TEST_P(Unequal, ThreeNarrow) {
  begin();
  links({40, 40, 15, 15, 15});
  overload();
}
TEST_P(Unequal, EqualThreads) {
  begin();
  threads({25, 25, 25, 25, 25});
  overload();
}
TEST_P(Unequal, SlowThreads) {
  begin();
  threads({15, 20, 35, 35, 40});
  overload();
}
TEST_P(Unequal, Stalling) {
  begin();
  threads({20, 25, 25, 25, 25});
  for (ReplicaId id : {c, d, e}) stall(id, world->now() + 5s);
  overload();
}

}  // namespace
}  // namespace tessera::sim
