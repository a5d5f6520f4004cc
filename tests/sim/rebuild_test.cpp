// Catching up when that takes far longer than the peers' memory of the log lasts.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class Rebuilds : public Scenario {
 protected:
  // Memory holds about half a second of the log.
  void start_busy(uint64_t spill_bytes = 1024 * kMiB) {
    setup.settings.log_bytes = 512 * kKiB;
    setup.settings.retained_bytes = 64 * kKiB;
    setup.settings.catch_up_entries = 64;
    start();
    for (const ReplicaId id : world->all()) node(id).spill_room().bytes = spill_bytes;
    load(1000);
    buy_the_seats();
    wait(1500ms);
  }

  void restart_b_after(Duration absence) {
    node(b).cut_power();
    wait(absence);
    node(b).start();
  }

  // Each install takes 3 s. Returns whether B is ready before a third one begins.
  bool rebuild_b_slowly() {
    node(b).wipe();
    node(b).start();
    const auto installs = [this] { return stage_of_b() == Headway::Stage::kInstall; };
    for (int install = 0; install < 3; ++install) {
      node(b).paces().state = {20ms, 20ms};
      until(
          "an install", [&] { return installs() || report(b).ready; }, 20s);
      if (report(b).ready || install == 2) break;
      node(b).paces().state.hung = true;
      wait(3s);
      node(b).paces().state.hung = false;
      until("its end", std::not_fn(installs));
    }
    return report(b).ready;
  }

  Headway::Stage stage_of_b() { return report(b).headway.stage; }

  World::Places spillers() {
    World::Places all = world->all();
    std::erase_if(all, [this](ReplicaId id) { return report(id).spilled_bytes == 0; });
    return all;
  }

  void expect_b_to_get_ready(uint64_t snapshots) {
    await_all_ready();
    EXPECT_EQ(report(b).counters.snapshots_installed, snapshots);
    until("the spill's release", [this] { return spillers().empty(); });
    for (const ReplicaId id : {a, c}) node(id).kill();
    EXPECT_EQ(status_of(hold_the_seats()), api::Status::kConflict);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Rebuilds, script_seeds(2, {14}));

TEST_P(Rebuilds, OneSnapshotWillDoThoughItsInstallOutlastsTheMemory) {
  start_busy();
  EXPECT_TRUE(rebuild_b_slowly());
  EXPECT_TRUE(reached("spilled entries served"));
  expect_b_to_get_ready(1);
}

TEST_P(Rebuilds, WithNoRoomToSpillTheSameScriptFetchesAgain) {
  start_busy(0);
  rebuild_b_slowly();
  // B finds a whole snapshot too old either after its install or before it. The latter may happen
  // once with a spill too, and a refusal would also repeat a round.
  const bool fetched_in_vain =
      reached_marks()["snapshot round repeated"] > 1 && !reached("transfer refused");
  EXPECT_TRUE(report(b).counters.snapshots_installed > 1 || fetched_in_vain);
  EXPECT_FALSE(reached("spilled entries served"));
}

TEST_P(Rebuilds, ARestartNeedsNoSnapshotAndOneFollowerSpillsForIt) {
  start_busy();
  EXPECT_FALSE(reached("entry spilled"));
  restart_b_after(4s);
  ASSERT_EQ(spillers().size(), 1);
  EXPECT_NE(spillers()[0], a);
  expect_b_to_get_ready(0);
}

TEST_P(Rebuilds, NorDoesItIfThatFollowerComesToLeadAndThenStalls) {
  start_busy();
  node(b).kill();
  wait(2s);
  const ReplicaId spiller = spillers().at(0);
  steer_to(spiller);
  wait(1s);
  world->fabric().set_filter(
      [](const Packet& packet, Address /*to*/) { return is<wire::ChunkPiece>(packet); });
  node(b).start();
  wait(2s);
  EXPECT_EQ(stage_of_b(), Headway::Stage::kEntries);
  world->fabric().set_filter({});
  expect_b_to_get_ready(0);
}

TEST_P(Rebuilds, ADamagedSpillCostsOnlyASnapshot) {
  start_busy();
  for (const ReplicaId id : world->all()) node(id).spill_room().rotten = true;
  restart_b_after(2s);
  until("the damage", [] { return reached("spill damaged"); });
  EXPECT_TRUE(reached("spill damaged"));  // As seeds_test.cpp looks for it.
  for (const ReplicaId id : world->all()) node(id).spill_room().rotten = false;
  expect_b_to_get_ready(1);
  EXPECT_EQ(report(b).counters.malformed, 0);
}

TEST_P(Rebuilds, ASpillThatOutgrowsItsRoomIsGivenUp) {
  start_busy(256 * kKiB);
  restart_b_after(4s);
  EXPECT_TRUE(reached("entry spilled"));
  EXPECT_TRUE(spillers().empty());
  expect_b_to_get_ready(1);
}

TEST_P(Rebuilds, ALongSnapshotOutlastsItsSourcesPauseAndSaysWhenItWillEnd) {
  start_busy();
  load(4000);
  wait(6s);
  load(0);
  node(b).wipe();
  world->fabric().narrow(node(b).ip(), 128 * kKiB);
  // A source that leads is given up after a second, for the sake of promise 5.
  world->fabric().cut(node(a).ip(), node(b).ip());
  node(b).start();
  until("a source", [this] { return !report(b).slot_sources.empty(); });
  world->fabric().mend_all();
  const auto fetched = [this](double share) {
    const Headway headway = report(b).headway;
    return headway.snapshot_bytes_left < (1 - share) * headway.snapshot_bytes;
  };
  until(
      "a third", [&] { return fetched(1.0 / 3); }, 60s);
  const double foretold_s = report(b).headway.seconds_left.value_or(0);
  const Duration took = until(
      "two thirds", [&] { return fetched(2.0 / 3) && !report(b).slot_sources.empty(); }, 60s);
  EXPECT_NEAR(2 * took / 1.0s, foretold_s, foretold_s / 2);
  const ReplicaId source = report(b).slot_sources[0];
  node(source).pause();
  wait(1200ms);
  node(source).resume();
  until(
      "the rest", [this] { return report(b).counters.snapshots_installed > 0; }, 60s);
  EXPECT_FALSE(reached("snapshot source lost"));
  // Only the requests that waited for the source are answered in vain.
  EXPECT_LT(total(&Counters::transfer_bytes_out), report(b).counters.transfer_bytes_in + 64 * kKiB);
  EXPECT_FALSE(reached("transfer refused"));
  world->fabric().widen_all();
}

TEST_P(Rebuilds, ASnapshotFloodsNoSlowLinkWhoseQueueIsShort) {
  start_busy();
  load(4000);
  wait(6s);
  load(0);
  node(b).wipe();
  world->fabric().narrow(node(b).ip(), 64 * kKiB, 500ms);
  node(b).start();
  until(
      "a snapshot", [this] { return report(b).headway.snapshot_bytes > 0; }, 10s);
  wait(5s);  // The first window goes out before the link's speed is known.
  ASSERT_GT(report(b).headway.snapshot_bytes_left, 256 * kKiB);
  const uint64_t lost = world->fabric().lost();
  until(
      "the rest", [this] { return report(b).headway.snapshot_bytes_left == 0; }, 60s);
  EXPECT_EQ(world->fabric().lost(), lost);
  world->fabric().widen_all();
}

TEST_P(Rebuilds, AReplicaSaysWhileItIsLosingGround) {
  start_busy();
  node(b).paces().least_sync = node(b).paces().most_sync = 1s;
  restart_b_after(2s);
  until(
      "the warning", [this] { return report(b).headway.losing_ground; }, 20s);
  EXPECT_FALSE(report(b).headway.seconds_left);
  node(b).paces().least_sync = node(b).paces().most_sync = 0s;
  expect_b_to_get_ready(0);
  EXPECT_FALSE(report(b).headway.losing_ground);
}

}  // namespace
}  // namespace tessera::sim
