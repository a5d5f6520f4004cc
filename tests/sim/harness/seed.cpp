#include "sim/harness/seed.h"

#include "sim/harness/clock_faults.h"
#include "sim/harness/nemesis.h"
#include "sim/harness/tally.h"
#include "sim/harness/tickets.h"
#include "sim/harness/upgrader.h"
#include "sim/harness/violation.h"
#include "tessera/replication/wire/limits.h"

namespace tessera::sim {
namespace {

// Mostly tiny, so that a few hundred calls bring trimming, catch-up and snapshots.
Settings draw_settings(Random& random) {
  Settings settings;
  settings.max_datagram_bytes =
      random.one_of<size_t>({kMinDatagramBytes, 1472, 1472, 8972, kMaxDatagramBytes});
  settings.copies = random.one_of({Copies::kAuto, Copies::kAll, Copies::kMajority});
  settings.spread = random.chance(0.1) ? Spread::kLeader : Spread::kMulticast;
  if (random.chance(0.3)) {  // More terms in the same time.
    settings.heartbeat = 10ms;
    settings.election_timeout = 100ms;
  }
  settings.entry_gap = random.one_of<Duration>({0us, 300us, 2ms});
  settings.reply_queue_bound = random.one_of<size_t>({2, 16, 64});
  settings.thin_above_bytes_per_s = random.one_of({20 * kKiB, 200 * kKiB, 120 * kMiB});
  settings.pool_bytes = random.one_of({512 * kKiB, 2 * kMiB, 256 * kMiB});
  settings.retained_bytes = random.one_of({8 * kKiB, 64 * kKiB, 512 * kKiB, 256 * kMiB});
  settings.log_bytes = random.one_of({64 * kKiB, 128 * kKiB, 512 * kKiB});
  settings.receive_slots = random.one_of<size_t>({2, 8, 8});
  settings.transfer_chunk_bytes = random.one_of({2 * kKiB, 16 * kKiB, 256 * kKiB});
  settings.catch_up_entries = random.one_of<size_t>({8, 32, 512});
  return settings;
}

Weather draw_weather(Random& random) {
  Weather weather;
  weather.delay = random.one_of<Duration>({30us, 500us, 1500us, 4ms});
  weather.jitter = random.skewed(0us, weather.delay);
  weather.loss = random.one_of({0.0, 0.01, 0.01, 0.05, 0.1});
  weather.burst = random.one_of<size_t>({1, 1, 8});
  weather.duplicate = random.one_of({0.0, 0.02});
  weather.reorder = random.one_of({0.0, 0.02, 0.2});
  weather.replay = random.one_of({0.0, 0.002, 0.02});
  return weather;
}

LoadShape draw_load(Random& random) {
  LoadShape load;
  load.calls_per_s = random.one_of({20, 100, 200, 500});
  load.largest_burst = random.one_of<size_t>({1, 8, 60});
  load.most_payload_bytes = random.one_of({size_t{64}, kKiB, 4 * kKiB, kMaxPayloadBytes});
  load.least_payload_bytes = random.one_of({size_t{0}, load.most_payload_bytes / 16});
  load.old_id = random.one_of({0.0, 0.05, 0.2});
  load.twin = random.one_of({0.0, 0.03});
  load.patience = random.one_of<Duration>({100ms, 1s, 1h});
  load.most_open = 200;
  return load;
}

std::unique_ptr<Workload> draw_workload(Random& random, bool with_holds) {
  if (random.chance(0.4) || with_holds)
    return std::make_unique<Tickets>(random.one_of({200ms, 2000ms}));
  return std::make_unique<Tally>(random.one_of({kKiB, 20 * kKiB, 150 * kKiB}));
}

void trace_plan(World& world, const LoadShape& load) {
  const Settings& s = world.settings();
  const Weather& w = world.fabric().weather();
  world.scheduler().trace(
      1,
      "datagram {} copies {} spread {} reply bound {} pool {} retained {} log {} slots {} chunk {} "
      "catch-up {}; delay {} us, loss {} in bursts of {}; {} calls/s of up to {} bytes",
      s.max_datagram_bytes, static_cast<int>(s.copies), static_cast<int>(s.spread),
      s.reply_queue_bound, s.pool_bytes, s.retained_bytes, s.log_bytes, s.receive_slots,
      s.transfer_chunk_bytes, s.catch_up_entries, w.delay.count(), w.loss, w.burst,
      load.calls_per_s, load.most_payload_bytes);
}

// It draws from a stream of its own, so that a seed keeps its settings, weather and load.
void narrow_some_links(World& world, uint64_t seed) {
  Random random(~seed);
  for (size_t count = random.between(1, 3); count > 0; --count) {
    const auto id = static_cast<ReplicaId>(random.below(world.all().size()));
    const size_t bytes_per_s = random.one_of({50 * kKiB, 300 * kKiB, 2 * kMiB});
    world.scheduler().trace(1, "r{} takes in {} bytes/s", id, bytes_per_s);
    world.fabric().narrow(world.node(id).ip(), bytes_per_s);
  }
}

// Likewise.
void give_room_to_spill(World& world, uint64_t seed) {
  Random random(~seed - 1);
  for (const ReplicaId id : world.all()) {
    world.node(id).spill_room() = {random.one_of({32 * kKiB, 64 * kMiB}), random.chance(0.1)};
  }
}

// One or two replicas at a time are cut off, while the others forget the entries that they miss.
void strand_replicas(World& world, Random& random) {
  for (size_t round = random.between(1, 5); round > 0; --round) {
    for (size_t count = random.between(1, 2); count > 0; --count) {
      world.isolate(static_cast<ReplicaId>(random.below(world.all().size())));
    }
    for (int step = 0; step < 4; ++step) {
      world.run_for(random.between(100ms, 400ms));
      for (const ReplicaId id : world.all()) {
        world.node(id).tell([](replica::Replica& replica) { replica.checkpoint([] {}); });
      }
    }
    world.fabric().mend_all();
  }
}

void rage_at_clocks(World& world, Nemesis& nemesis) {
  for (size_t round = world.random().between(1, 4); round > 0; --round) {
    nemesis.rage(world.random().between(100ms, 1s));
    std::vector<Node*> nodes;
    for (const ReplicaId id : world.all()) nodes.push_back(&world.node(id));
    upset_clocks(world.scheduler(), nodes, nodes);
  }
}

void rage_in_lulls(World& world, Nemesis& nemesis) {
  for (size_t round = world.random().between(2, 6); round > 0; --round) {
    world.run_for(world.random().between(1s, 4s));
    nemesis.rage(1us);  // One fault.
  }
}

void record_and_restart(World& world) {
  Weather& weather = world.fabric().weather();
  const Weather usual = weather;
  weather.replay = 1;
  weather.latest_replay = 20s;
  world.run_for(10s);
  weather = usual;
  for (const ReplicaId id : world.all()) {
    world.node(id).kill();
    world.node(id).start();
  }
}

void play(World& world, Random& random, const Hardship& hardship) {
  world.fabric().weather() = draw_weather(random);
  for (const ReplicaId id : world.all()) {
    world.node(id).set_clock_error(random.between(0ms, 40ms) - 20ms);
  }
  if (hardship.recordings) record_and_restart(world);
  LoadShape load = draw_load(random);
  if (hardship.lulls) load.calls_per_s = load.largest_burst > 1 ? 2 : 0.5;
  trace_plan(world, load);
  world.clients().set_load(load);
  world.run_for(random.between(0ms, 700ms));
  std::optional<Upgrader> upgrader;
  if (hardship.upgrade) upgrader.emplace(world);
  if (hardship.slow_snapshots > 0us) strand_replicas(world, random);

  Nemesis nemesis(world, hardship.rollbacks, hardship.host_changes);
  if (hardship.copies) nemesis.add_copies();
  if (hardship.lulls) rage_in_lulls(world, nemesis);
  if (hardship.clocks) {
    world.oracle().expect_clocks_off(kFurthestUpset);
    if (hardship.lulls) world.run_for(3s);
    rage_at_clocks(world, nemesis);
  }
  nemesis.rage(random.between(1s, 4s));
  if (upgrader) upgrader->finish();
  world.clients().set_load({});
  world.fabric().widen_all();
  if (random.chance(0.5)) {
    nemesis.spare_a_majority();
  } else {
    world.heal();
  }
  world.expect_progress();
  if (upgrader) {
    world.heal();
    world.switch_format();
  }
  world.settle();
}

}  // namespace

Outcome run_seed(uint64_t seed, int verbosity, const Hardship& hardship) {
  Random random(seed);
  Setup setup{random.next(),
              random.one_of<size_t>({3, 5, 5, 5, 5, 5}),
              random.between(1, 4),
              draw_settings(random),
              verbosity,
              hardship.slow_snapshots};
  if (hardship.slow_snapshots > 0us) {
    setup.settings.retained_bytes = 8 * kKiB;
    setup.settings.log_bytes = 16 * kMiB;  // A hollow replica cannot trim.
  }
  if (hardship.upgrade) setup.format = older_format(seed, hardship.from_format);
  if (hardship.relays) setup.settings.bodies_per_s = 20;
  try {
    World world(setup, draw_workload(random, hardship.clocks));
    for (const ReplicaId id : world.all()) world.node(id).paces().most_sync = hardship.slow_syncs;
    if (seed % 2 == 1) world.fabric().let_machines_refuse();
    if (hardship.spills) give_room_to_spill(world, seed);
    if (hardship.narrow_links) narrow_some_links(world, seed);
    play(world, random, hardship);
    return {std::nullopt, world.clients().history().size(), world.fabric().fingerprint()};
  } catch (const std::exception& error) {
    return {error.what()};
  }
}

}  // namespace tessera::sim
