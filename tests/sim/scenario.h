// The fixture of the scripted tests. Each runs on several seeds, and ends with World::settle.
#pragma once

#include <gtest/gtest.h>

#include "sim/harness/hooks.h"
#include "sim/harness/tickets.h"
#include "sim/harness/world.h"
#include "tessera/tickets/api/result.h"

namespace tessera::sim {

// Scenario lengthens the paths after the start, and for this long that passes for a queue.
constexpr Duration kPathsAreLearned = 10s;

// Five replicas with a 3 ms round trip and a 1,500-byte MTU, selling one event.
class Scenario : public testing::TestWithParam<uint64_t> {
 protected:
  // Change `setup` first. Returns once all five are ready. `a` then leads.
  void start();
  void TearDown() override;

  Node& node(ReplicaId id) { return world->node(id); }
  replica::Report report(ReplicaId id) { return node(id).report(); }
  static bool reached(std::string_view mark) { return reached_marks().contains(mark); }
  uint64_t total(uint64_t Counters::*counter);
  void wait(Duration duration) { world->run_for(duration); }
  Duration until(std::string_view what, const std::function<bool()>& done, Duration limit = 3s);
  // Waits for a leader among these.
  ReplicaId leader_among(const World::Places& places);
  void await_all_ready();
  // Keeps asking whoever leads to hand over, until `id` leads.
  void steer_to(ReplicaId id);

  // Open-loop calls with 1 KB payloads.
  void load(double calls_per_s);
  // The waits of calls begun since then, ascending. An open call counts with its wait so far.
  std::vector<Duration> waits_since(Instant since);

  const Attempt& send(const api::Command& command, size_t client = 1);
  const Attempt& retry(const Attempt& earlier, size_t client = 1);
  api::Result result_of(const Attempt& attempt);
  api::Status status_of(const Attempt& attempt) { return api::status_of(result_of(attempt)); }
  // Each asks for the same two seats, for a new buyer.
  const Attempt& hold_the_seats(size_t client = 1);
  void buy_the_seats();
  // Leaves `client` connected to these replicas only.
  void confine(size_t client, const World::Places& places);

  sim::Setup setup{.seed = GetParam(),
                   .settings = {.max_datagram_bytes = 1472, .log_bytes = 8 * kMiB}};
  std::unique_ptr<World> world;
  ReplicaId a = 0, b = 0, c = 0, d = 0, e = 0;

 private:
  api::BuyerId buyers_ = 1000;
};

inline Duration percentile(const std::vector<Duration>& ascending, double percent) {
  return ascending.at(
      static_cast<size_t>(static_cast<double>(ascending.size() - 1) * percent / 100));
}

// The seeds that a script runs on: 1 to `count`, and those that once failed. For a sweep,
// TESSERA_SIM_SEEDS gives a larger count.
inline auto script_seeds(uint64_t count, std::set<uint64_t> seeds = {}) {
  if (const char* more = std::getenv("TESSERA_SIM_SEEDS")) {
    count = std::max<uint64_t>(count, std::stoull(more));
  }
  for (uint64_t seed = 1; seed <= count; ++seed) seeds.insert(seed);
  return testing::ValuesIn(seeds);
}
inline const auto kScriptSeeds = script_seeds(3);

}  // namespace tessera::sim
