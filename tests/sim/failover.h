// The fixture of failovers under a heavy load, on a network that is slow in some way.
#pragma once

#include "sim/scenario.h"

namespace tessera::sim {

class Failover : public Scenario {
 protected:
  // About 30 MB/s, for links of 20 to 100 Mbit/s.
  void start_under_load(LoadShape load = {.calls_per_s = 8000,
                                          .least_payload_bytes = 5000,
                                          .most_payload_bytes = 5000}) {
    Random draw(GetParam());
    setup.clients = draw.one_of<size_t>({4, 16, 64});
    setup.settings = {.max_datagram_bytes = draw.one_of<size_t>({1472, 8972}),
                      .copies = draw.one_of({Copies::kAll, Copies::kMajority, Copies::kAuto})};
    setup.settings.log_bytes = draw.one_of({64 * kMiB, 256 * kMiB});
    setup.snapshot_time = 4s;
    link_bytes_per_s = draw.one_of<size_t>({2'500'000, 6'000'000, 12'000'000});
    longest_queue = draw.one_of<Duration>({50ms, 300ms, 1s, 3s});
    away = draw.one_of<Duration>({0ms, 200ms, 1s, 3s});
    start();
    world->fabric().weather().loss = 0.01;
    world->fabric().weather().only_multicast_is_lost = true;
    load.patience = 5s;
    load.most_open = 12'000;
    world->clients().set_load(load);
    wait(1s);
  }

  void narrow(const World::Places& places) {
    for (const ReplicaId id : places) {
      world->fabric().narrow(node(id).ip(), link_bytes_per_s, longest_queue);
    }
  }

  // On a busy machine each replica runs for about half of the time.
  void pass(Duration time) {
    const Instant end = world->now() + time;
    std::map<ReplicaId, Instant> turn_ends;
    for (Random draw(end.time_since_epoch().count()); busy && world->now() < end; wait(5ms)) {
      for (const ReplicaId id : world->all()) {
        if (world->now() < turn_ends[id]) continue;
        const bool stops = node(id).running();
        stops ? node(id).pause() : node(id).resume();
        const bool for_long = stops && draw.chance(0.05);
        turn_ends[id] =
            world->now() + (for_long ? draw.between(100ms, 200ms) : draw.between(5ms, 40ms));
      }
    }
    for (const ReplicaId id : world->all()) node(id).resume();
    wait(std::max<Duration>(end - world->now(), 0us));
  }

  // The slowest link and the deepest queue that the manual allows.
  void narrow_to_the_worst(const World::Places& places) {
    link_bytes_per_s = 2'500'000;
    longest_queue = 3s;
    narrow(places);
    pass(Random(GetParam()).between(0ms, 4s));
  }

  // The longest gap between answers, from then until now.
  Duration longest_silence(Instant since) {
    std::vector<Instant> answers{since, world->now()};
    for (const Attempt& attempt : world->clients().history()) {
      if (attempt.answered() && attempt.ended >= since) answers.push_back(attempt.ended);
    }
    std::ranges::sort(answers);
    Duration longest{};
    for (size_t i = 1; i < answers.size(); ++i) {
      longest = std::max(longest, answers[i] - answers[i - 1]);
    }
    return longest;
  }

  void expect_a_prompt_failover(const World::Places& slow) {
    narrow(slow);
    node(a).kill();
    expect_answers_to_resume();
  }

  void expect_answers_to_resume() {
    const Instant began = world->now();
    pass(4s);
    EXPECT_LT(longest_silence(began), 3s);
    world->clients().set_load({});
    ended = true;
    for (const ReplicaId id : world->all()) world->fabric().move_away(node(id).ip(), {});
    // Links of any speed would take in all the calls that have piled up at once.
    world->fabric().widen_all();
    for (const ReplicaId id : world->all()) world->fabric().narrow(node(id).ip(), 50'000'000);
    until(
        "the calls that piled up", [&] { return world->clients().open() == 0; }, 10s);
  }

  size_t link_bytes_per_s = 0;
  Duration longest_queue{};
  Duration away{};
  bool busy = false;
  bool ended = false;
};

}  // namespace tessera::sim
