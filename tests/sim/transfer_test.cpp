// Catch-up and snapshots, with sources that die.
#include "sim/harness/violation.h"
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class Transfers : public Scenario {
 protected:
  static constexpr size_t kSlots = 8;

  void start_under_load() {
    setup.settings.catch_up_entries = 32;
    start();
    load(1000);
  }

  // B falls behind, hears of no source but this one, and gets none of its pieces.
  void fill_slots_from(ReplicaId source) {
    world->isolate(b);
    wait(300ms);
    world->fabric().mend_all();
    world->fabric().set_filter([this, from = node(source).ip(), receiver = node(b).ip()](
                                   const Packet& packet, Address to) {
      note_transfer(packet);
      return to.ip == receiver &&
             (is<wire::ChunkPiece>(packet) || (is<wire::Status>(packet) && packet.from.ip != from));
    });
    until("full slots",
          [&] { return report(b).slot_sources == std::vector<ReplicaId>(kSlots, source); });
  }

  // `downtime` decides whether B first hears of a new term or of a new run.
  void kill_source_with_full_slots(ReplicaId source, Duration downtime) {
    fill_slots_from(source);
    // No old transfer can finish, so a new one shows that the full slots were freed.
    const uint64_t last_old = newest_transfer_;
    world->fabric().set_filter([this](const Packet& packet, Address /*to*/) {
      note_transfer(packet);
      return is<wire::ChunkPiece>(packet);
    });
    const replica::Report before = report(b);
    const auto freed = [&] {
      return newest_transfer_ > last_old || report(b).slot_sources.empty();
    };
    node(source).kill();
    world->scheduler().after(downtime, [this, source] { node(source).start(); });
    until(
        "a new term or run",
        [&] { return freed() || report(b).term > before.term || node(source).up(); }, 2s);
    until("the freeing of old slots", freed, 200ms);
    world->fabric().set_filter({});
    until(
        "catching up", [&] { return report(b).ready; }, 2s);
    await_all_ready();
  }

  // B returns under load, with one small slot and a long path.
  void outrun_b(double calls_per_s = 1000) {
    setup.settings.receive_slots = 1;
    setup.settings.transfer_chunk_bytes = 4 * kKiB;
    start();
    load(calls_per_s);
    world->isolate(b);
    wait(2s);
    world->fabric().move_away(node(b).ip(), 10ms);
    world->fabric().mend_all();
    const auto ready = [&] { return report(b).ready; };
    until("falling behind", std::not_fn(ready));
    until("catching up", ready, 15s);
    EXPECT_TRUE(reached("chunks widened"));
    const uint64_t snapshots = report(b).counters.snapshots_installed;
    wait(2s);
    EXPECT_TRUE(ready());
    EXPECT_EQ(report(b).counters.snapshots_installed, snapshots);
  }

  // B returns to an idle group, and gets a snapshot of several seconds' length.
  void begin_slow_snapshot(Duration longest_queue = 1h) {
    setup.settings.log_bytes = 512 * kKiB;
    setup.settings.retained_bytes = 128 * kKiB;
    start();
    node(b).kill();
    load(4000);
    wait(3s);
    load(0);
    wait(1s);
    world->fabric().narrow(node(b).ip(), 64 * kKiB, longest_queue);
    node(b).start();
    until(
        "a part of a snapshot", [&] { return node(b).machine().has_staged(); }, 20s);
  }

  // Returns the source of B's snapshot.
  ReplicaId begin_long_snapshot() {
    begin_slow_snapshot(50ms);
    until("a source", [&] { return !report(b).slot_sources.empty(); });
    return report(b).slot_sources[0];
  }

  // The longest that the network carries no piece to B in that time. B's own figure is not trusted.
  Duration longest_stall_in(Duration time) {
    Instant last = world->now();
    Duration longest{};
    world->fabric().set_filter([&](const Packet& packet, Address to) {
      if (to.ip == node(b).ip() && is<wire::ChunkPiece>(packet)) {
        longest = std::max(longest, world->now() - std::exchange(last, world->now()));
      }
      return false;
    });
    wait(time);
    world->fabric().set_filter({});
    EXPECT_EQ(report(b).counters.snapshots_installed, 0);
    return std::max(longest, world->now() - last);
  }

 private:
  void note_transfer(const Packet& packet) {
    if (packet.from.ip != node(b).ip() || !is<wire::ChunkAsk>(packet)) return;
    const uint64_t transfer = std::get<wire::ChunkAsk>(*peer_message(packet)).transfer;
    newest_transfer_ = std::max(newest_transfer_, transfer);
  }

  uint64_t newest_transfer_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Transfers, kScriptSeeds);

TEST_P(Transfers, TheLeaderIsRestartedTwentyTimesWithAllSlotsItsOwn) {
  start_under_load();
  for (int round = 0; round < 20; ++round) {
    if (world->leader() == b) steer_to(c);
    kill_source_with_full_slots(leader_among(world->all()), round % 2 == 0 ? 20ms : 600ms);
  }
  EXPECT_TRUE(reached("slot fenced by a new term"));
  EXPECT_LT(report(b).counters.longest_transfer_stall_us, 2'000'000);
}

TEST_P(Transfers, AFollowerIsRestartedTwentyTimesWithAllSlotsItsOwn) {
  start_under_load();
  for (int round = 0; round < 20; ++round) {
    kill_source_with_full_slots(c, round % 2 == 0 ? 20ms : 600ms);
  }
  EXPECT_TRUE(reached("slot fenced by a restarted sender"));
  EXPECT_TRUE(reached("slot timed out"));
  EXPECT_LT(report(b).counters.longest_transfer_stall_us, 2'000'000);
}

// With the default timeouts, the no-progress timer would also free them within those 200 ms.
TEST_P(Transfers, ANewTermAloneFreesTheSlots) {
  setup.settings.heartbeat = 10ms;
  setup.settings.election_timeout = 100ms;
  start_under_load();
  for (int round = 0; round < 20; ++round) {
    if (world->leader() == b) steer_to(c);
    const Counters before = report(b).counters;
    kill_source_with_full_slots(leader_among(world->all()), 600ms);
    EXPECT_GE(report(b).counters.slots_fenced, before.slots_fenced + kSlots);
    EXPECT_EQ(report(b).counters.slots_timed_out, before.slots_timed_out);
  }
}

TEST_P(Transfers, WithoutFencingTheSameScriptFails) {
  const PlantedBug bug("no_transfer_fencing");
  start_under_load();
  std::string violation;
  try {
    kill_source_with_full_slots(a, 20ms);
  } catch (const Violation& error) {
    violation = error.what();
  }
  EXPECT_TRUE(violation.starts_with("progress: the freeing of old slots")) << violation;
  world.reset();
}

TEST_P(Transfers, WhenEverySourceHasFailedTheLeaderGetsAnotherTurn) {
  start_under_load();
  world->isolate(b);
  wait(300ms);
  world->fabric().mend_all();
  world->fabric().set_filter(
      [](const Packet& packet, Address /*to*/) { return is<wire::ChunkAsk>(packet); });
  wait(3s);
  ASSERT_TRUE(report(b).catching_up);
  world->fabric().set_filter([leader = node(a).ip()](const Packet& packet, Address to) {
    return is<wire::ChunkAsk>(packet) && to.ip != leader;
  });
  const Index goal = report(a).commit;
  until("catching up", [&] { return report(b).commit >= goal; });
}

TEST_P(Transfers, SnapshotSourcesGetAnotherTurnWhenOnlyADeafPeerHasTheEntries) {
  setup.settings.log_bytes = 512 * kKiB;
  setup.settings.retained_bytes = 128 * kKiB;
  start();
  load(2000);
  world->isolate(b);
  wait(20ms);
  const Ip deaf = node(c).ip();
  world->fabric().set_filter([deaf](const Packet& packet, Address to) {
    return to.ip == deaf || is<wire::ChunkAsk>(packet);
  });
  wait(1s);
  ASSERT_LE(report(c).first, report(b).commit + 1);
  ASSERT_GT(report(c).commit, report(b).last);
  for (const ReplicaId id : {a, d, e}) ASSERT_GT(report(id).first, report(b).last + 500);
  world->fabric().mend_all();
  wait(1800ms);  // Each peer fails once.
  world->fabric().set_filter(
      [deaf](const Packet& /*packet*/, Address to) { return to.ip == deaf; });
  until(
      "a snapshot", [&] { return report(b).counters.snapshots_installed > 0; }, 2s);
}

// The slots together take a second to drain, which is longer than one may go without progress.
TEST_P(Transfers, CatchUpEndsBehindASlowLinkWithADeepQueue) {
  start();
  world->isolate(b);
  load(10'000);
  wait(4s);
  load(0);
  world->fabric().narrow(node(b).ip(), 2 * kMiB);
  world->fabric().mend_all();
  const Index goal = report(a).commit;
  until(
      "catching up", [&] { return report(b).commit >= goal; }, 20s);
  const Counters counters = report(b).counters;
  EXPECT_GT(counters.transfer_bytes_in, 4 * kMiB);
  EXPECT_EQ(counters.slots_timed_out, 0);
}

TEST_P(Transfers, CatchUpEndsThoughItsSlotsHoldLessThanARoundTripOfTheLoad) {
  outrun_b();
  EXPECT_EQ(report(b).counters.snapshots_installed, 0);
}

TEST_P(Transfers, ASnapshotEndsThoughTheLogFirstOutrunsIt) {
  setup.settings.retained_bytes = 64 * kKiB;
  setup.settings.log_bytes = 512 * kKiB;
  outrun_b();
  EXPECT_GT(report(b).counters.snapshots_installed, 0);
}

TEST_P(Transfers, ASnapshotThatTheStateOutgrowsSpeedsUpWithinItsFirstRound) {
  setup.settings.retained_bytes = 64 * kKiB;
  setup.settings.log_bytes = 512 * kKiB;
  setup.settings.receive_slots = 1;
  setup.settings.transfer_chunk_bytes = 4 * kKiB;
  start();
  node(b).kill();
  load(1000);
  wait(4s);
  world->fabric().move_away(node(b).ip(), 20ms);
  node(b).start();
  until("wider chunks", [&] { return reached("chunks widened"); });
  EXPECT_TRUE(node(b).machine().has_staged());
  EXPECT_FALSE(reached("snapshot round repeated"));
  until(
      "catching up", [&] { return report(b).ready; }, 15s);
}

TEST_P(Transfers, ASnapshotEndsThoughPeersKeepLessThanARoundTripOfTheLog) {
  setup.settings.retained_bytes = 4 * kKiB;
  setup.settings.log_bytes = 32 * kKiB;
  outrun_b(300);
  EXPECT_GT(report(b).counters.snapshots_installed, 0);
}

// The simulator's files all get new names at each checkpoint, as a real state's do at a rewrite.
TEST_P(Transfers, ANewRoundOfASnapshotDropsTheFilesThatItNoLongerLists) {
  setup.settings.retained_bytes = 4 * kKiB;
  setup.settings.log_bytes = 32 * kKiB;
  setup.settings.receive_slots = 1;
  setup.settings.transfer_chunk_bytes = 4 * kKiB;
  start();
  load(300);
  node(b).kill();
  wait(2s);
  world->fabric().move_away(node(b).ip(), 10ms);
  node(b).start();
  uint64_t most_unlisted_bytes = 0;
  until(
      "catching up",
      [&] {
        const uint64_t listed = report(b).headway.snapshot_bytes;
        const uint64_t staged = node(b).machine().staged_bytes();
        if (listed > 0 && staged > listed)
          most_unlisted_bytes = std::max(most_unlisted_bytes, staged - listed);
        return report(b).ready;
      },
      15s);
  EXPECT_TRUE(reached("snapshot round repeated"));
  EXPECT_EQ(most_unlisted_bytes, 0);
}

TEST_P(Transfers, KnownIssue109ASnapshotBeginsAgainWhenItsReceiverRestarts) {
  begin_long_snapshot();
  until(
      "half of it",
      [&] { return report(b).headway.snapshot_bytes_left < report(b).headway.snapshot_bytes / 2; },
      30s);
  node(b).kill();
  node(b).start();
  until(
      "a listing", [&] { return report(b).headway.snapshot_bytes > 0; }, 20s);
  EXPECT_GT(report(b).headway.snapshot_bytes_left, report(b).headway.snapshot_bytes / 10 * 9);
  world->fabric().widen_all();
}

TEST_P(Transfers, ASnapshotThatIsGivenUpLeavesNoFiles) {
  begin_slow_snapshot(200ms);
  // No source is left, so no new fetch begins.
  world->fabric().set_filter([receiver = node(b).ip()](const Packet& packet, Address to) {
    return to.ip == receiver && is<wire::Status>(packet);
  });
  wait(10s);
  EXPECT_FALSE(node(b).machine().has_staged());
  EXPECT_EQ(report(b).counters.snapshots_installed, 0);
  world->fabric().set_filter({});
  world->fabric().widen_all();
  await_all_ready();
}

TEST_P(Transfers, ALeaderThatHandsOverAndStopsStallsNoSnapshot) {
  const ReplicaId source = begin_long_snapshot();
  steer_to(source);
  wait(8s);
  const Term term = report(source).term;
  node(source).tell([](replica::Replica& replica) { replica.drain(); });
  until("a new term", [&] { return report(b).term > term; });
  const uint64_t left = report(b).headway.snapshot_bytes_left;
  until("a chunk in that term", [&] { return report(b).headway.snapshot_bytes_left < left; });
  node(source).kill();
  EXPECT_LT(longest_stall_in(4s) / 1ms, 2000);
  world->fabric().widen_all();
}

TEST_P(Transfers, TheWaitForASnapshotsSourceCountsAsAStall) {
  ReplicaId source = begin_long_snapshot();
  world->fabric().set_filter([leader = node(a).ip()](const Packet& packet, Address to) {
    return to.ip == leader && is<wire::ChunkAsk>(packet);
  });
  until(
      "a follower as the source",
      [&] {
        if (const auto sources = report(b).slot_sources; !sources.empty()) source = sources[0];
        return source != a;
      },
      10s);
  world->fabric().set_filter({});
  wait(8s);
  node(source).kill();
  const Duration seen = longest_stall_in(3s);
  ASSERT_GT(seen / 1ms, 2500);
  EXPECT_NEAR(report(b).counters.longest_transfer_stall_us, seen.count(), 300'000);
  world->fabric().widen_all();
}

TEST_P(Transfers, ASnapshotEndsThoughHeartbeatsAreSecondsApart) {
  setup.settings.heartbeat = 1500ms;
  setup.settings.election_timeout = 4500ms;
  begin_slow_snapshot();
  until(
      "a snapshot", [&] { return report(b).counters.snapshots_installed > 0; }, 60s);
  EXPECT_FALSE(reached("snapshot source lost"));
}

TEST_P(Transfers, CatchUpEndsThoughARoundTripHoldsHundredsOfEntries) {
  start();
  world->fabric().move_away(node(b).ip(), 240ms);
  load(2000);
  node(b).kill();
  wait(5s);
  node(b).start();
  wait(2s);
  until(
      "catching up", [&] { return report(b).ready; }, 15s);
  for (int look = 0; look < 100; ++look) {
    wait(100ms);
    ASSERT_FALSE(report(b).catching_up);
  }
}

TEST_P(Transfers, CatchUpReplacesAnOldLeadersUncommittedTail) {
  start_under_load();
  world->partition({a}, {b, c, d, e});
  wait(1500ms);
  ASSERT_GT(report(a).last, report(a).commit);
  // Without appends, only the transfer can show that the tail is stale.
  world->fabric().set_filter([old_leader = node(a).ip()](const Packet& packet, Address to) {
    return to.ip == old_leader && is<wire::Append>(packet);
  });
  const Index goal = report(b).commit;
  world->fabric().mend_all();
  until("catching up", [&] { return report(a).commit >= goal; });
  EXPECT_TRUE(reached("catch-up found a stale tail"));
}

TEST_P(Transfers, AFollowerStarvedOfBodiesBoundsItsWindowAndRecovers) {
  setup.settings.catch_up_entries = 100'000;
  start();
  load(3000);
  world->fabric().set_filter([starved = node(b).ip()](const Packet& packet, Address to) {
    return to.ip == starved && carries_body(packet);
  });
  wait(1s);
  EXPECT_TRUE(reached("window full"));
}

TEST_P(Transfers, AFollowerTrimmedPastComesBackUnderLoadAndThenCounts) {
  setup.settings.log_bytes = 512 * kKiB;
  setup.settings.retained_bytes = 128 * kKiB;
  start();
  load(2000);
  buy_the_seats();
  node(b).pause();
  wait(1s);
  for (const ReplicaId id : {a, c, d, e}) ASSERT_GT(report(id).first, report(b).last + 500);
  node(b).resume();
  until("a snapshot", [&] { return report(b).counters.snapshots_installed > 0; });
  await_all_ready();
  for (const ReplicaId id : {a, c}) node(id).kill();
  EXPECT_EQ(status_of(hold_the_seats()), api::Status::kConflict);
}

TEST_P(Transfers, RestartedPeersSpareALaggingQuorumTheSnapshot) {
  start_under_load();
  buy_the_seats();
  for (const ReplicaId id : {d, e}) world->isolate(id);
  wait(1s);
  for (const ReplicaId id : {b, c}) {
    node(id).tell([](replica::Replica& replica) { replica.checkpoint([] {}); });
  }
  wait(1s);
  for (const ReplicaId id : {b, c}) ASSERT_GT(report(id).checkpoint, report(d).last + 200);
  for (const ReplicaId id : {a, b, c}) node(id).cut_power();
  wait(100ms);  // Or their last statuses would still arrive.
  world->fabric().mend_all();
  for (const ReplicaId id : {b, c}) node(id).start();
  const Instant back = world->now();
  EXPECT_EQ(status_of(hold_the_seats()), api::Status::kConflict);
  EXPECT_LT(world->now() - back, 3s);
  EXPECT_TRUE(reached("log kept for a lagging peer"));
  for (const ReplicaId id : {d, e}) EXPECT_EQ(report(id).counters.snapshots_installed, 0);
}

// The tail comes by repair, as no foothold gets through, and nothing commits meanwhile.
TEST_P(Transfers, ALeaderStaysWhileItsQuorumTakesInALongTail) {
  setup.settings.catch_up_entries = 100'000;
  setup.settings.log_bytes = 64 * kMiB;
  start();
  load(1000);
  for (const ReplicaId id : {d, e}) world->isolate(id);
  wait(5s);
  for (const ReplicaId id : {a, b, c}) node(id).cut_power();
  wait(100ms);  // Or their last statuses would still arrive.
  load(0);
  world->fabric().mend_all();
  world->fabric().set_filter([this](const Packet& packet, Address /*to*/) {
    return is<wire::Foothold>(packet) ||
           (is<wire::RepairPiece>(packet) && world->random().chance(0.75));
  });
  for (const ReplicaId id : {b, c}) node(id).start();
  const ReplicaId leader = leader_among({b, c});
  const replica::Report elected = report(leader);
  const auto ended = [&] { return report(leader).ready || report(leader).term != elected.term; };
  ASSERT_GT(until("a commit", ended, 30s), 6 * world->settings().election_timeout);
  EXPECT_EQ(report(leader).term, elected.term);
  world->fabric().set_filter({});
}

}  // namespace
}  // namespace tessera::sim
