// A majority that needs replicas whose snapshots take far longer than the 3 s of promise 4.
#include "sim/harness/records.h"
#include "sim/harness/violation.h"
#include "sim/scenario.h"
#include "tessera/replication/consensus/log.h"

namespace tessera::sim {
namespace {

class Hollow : public Scenario {
 protected:
  static constexpr Duration kSnapshotTime = 8s;

  void start_under_load(size_t log_bytes = 16 * kMiB, Duration snapshot_time = kSnapshotTime) {
    setup.snapshot_time = snapshot_time;
    setup.settings.retained_bytes = 8 * kKiB;
    setup.settings.log_bytes = log_bytes;
    start();
    load(300);
  }

  // More than a hollow replica's log takes.
  void load_heavily() {
    world->clients().set_load({.calls_per_s = 1000,
                               .least_payload_bytes = 8 * kKiB,
                               .most_payload_bytes = 8 * kKiB,
                               .most_open = 100});
  }

  // Cuts these off until no other replica has the entries that they lack, in memory or on disk.
  void strand(const World::Places& places) {
    for (const ReplicaId id : places) world->isolate(id);
    wait(1s);
    for (const ReplicaId id : world->all_but(places)) {
      node(id).tell([](replica::Replica& replica) { replica.checkpoint([] {}); });
    }
    wait(500ms);
    for (const ReplicaId id : world->all_but(places)) {
      if (hollow(id) || !node(id).up()) continue;
      ASSERT_GT(report(id).first, report(places.front()).last + 50);
    }
  }

  // D and E miss a sale, and return as the leader dies.
  void make_d_and_e_hollow() {
    world->isolate(d);
    world->isolate(e);
    buy_the_seats();
    strand({d, e});
    node(a).cut_power();
    world->fabric().mend_all();
    expect_the_seats_sold_within(1500ms);
    ASSERT_TRUE(hollow(d) && hollow(e));
  }

  bool hollow(ReplicaId id) { return report(id).hollow(); }

  void expect_the_seats_sold_within(Duration limit) {
    const Attempt& hold = hold_the_seats();
    EXPECT_EQ(status_of(hold), api::Status::kConflict);
    EXPECT_LT(hold.wait(), limit);
  }

  // B misses entries that commit only thanks to hollow D, and cannot fetch them.
  void strand_a_second_while_one_is_hollow() {
    setup.settings.catch_up_entries = 32;
    start_under_load();
    buy_the_seats();
    strand({d, e});
    node(e).kill();
    world->fabric().mend_all();
    world->isolate(b);
    wait(2s);
    ASSERT_TRUE(hollow(d));
    ASSERT_GT(report(d).commit, report(b).last + 100);
    node(c).pause();
    world->fabric().set_filter([from = node(b).ip()](const Packet& packet, Address /*to*/) {
      return packet.from.ip == from && is<wire::ChunkAsk>(packet);
    });
    world->fabric().mend_all();
    wait(2s);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Hollow, kScriptSeeds);

TEST_P(Hollow, TwoReturnAsTheLeaderDiesAndAnswersGoOnThroughTheirSnapshots) {
  start_under_load();
  make_d_and_e_hollow();
  const Instant resumed = world->now();
  EXPECT_GT(until(
                "the snapshots", [&] { return report(d).ready && report(e).ready; }, 20s),
            5s);
  EXPECT_LT(waits_since(resumed).back(), 500ms);
  EXPECT_TRUE(reached("foothold taken"));
  EXPECT_TRUE(reached("hollow no more"));
}

TEST_P(Hollow, OneThatIsNotNeededStaysWhole) {
  start_under_load();
  strand({d, e});
  world->fabric().mend_all();
  until(
      "the snapshots", [&] { return report(d).ready && report(e).ready; }, 20s);
  EXPECT_FALSE(reached("foothold taken"));
}

TEST_P(Hollow, OneLeadsWhenTheOnlyWholeReplicaIsBehindIt) {
  start_under_load();
  make_d_and_e_hollow();
  const ReplicaId leader = leader_among({b, c});
  const ReplicaId other = leader == b ? c : b;
  world->isolate(other);
  wait(1s);
  ASSERT_GT(report(d).commit, report(other).last + 50);
  node(leader).cut_power();
  world->fabric().mend_all();
  const Attempt& hold = hold_the_seats();
  EXPECT_TRUE(hollow(leader_among({d, e})));
  EXPECT_EQ(status_of(hold), api::Status::kConflict);
  EXPECT_LT(hold.wait(), 3s);
  leader_among({other});
}

TEST_P(Hollow, OneGoesOnLeadingWhileNoWholeReplicaHearsAQuorum) {
  start_under_load();
  make_d_and_e_hollow();
  node(e).cut_power();
  world->fabric().cut(node(b).ip(), node(c).ip());
  if (GetParam() % 2 == 0) world->fabric().cut(node(c).ip(), node(b).ip());
  const Instant cut = world->now();
  wait(3s);
  const Term term = report(d).term;
  wait(2s);
  ASSERT_TRUE(hollow(d));
  EXPECT_EQ(report(d).term, term);
  EXPECT_LT(waits_since(cut).back(), 3s);
  EXPECT_LT(waits_since(cut + 3s).back(), 500ms);
  world->fabric().mend_all();
  leader_among({b, c});
  EXPECT_TRUE(hollow(d));
}

TEST_P(Hollow, AWholeReplicaCutOffFromAMuteLeaderAnswersThroughThem) {
  start_under_load();
  make_d_and_e_hollow();
  const ReplicaId leader = leader_among({b, c});
  const ReplicaId other = leader == b ? c : b;
  load(20);
  world->fabric().cut(node(leader).ip(), node(other).ip());
  world->fabric().cut(node(other).ip(), node(leader).ip());
  for (size_t client = 0; client < world->clients().size(); ++client) {
    world->fabric().cut(node(leader).ip(), Clients::ip(client));
  }
  expect_the_seats_sold_within(3s);
  expect_the_seats_sold_within(3s);
  EXPECT_TRUE(reached("catch-up with no leader heard"));
  ASSERT_TRUE(hollow(d) && hollow(e));
  world->fabric().mend_all();
}

TEST_P(Hollow, WhatTheyAcknowledgedOutlivesAPowerCutOfAll) {
  start_under_load();
  strand({d, e});
  node(a).cut_power();
  world->fabric().mend_all();
  until("footholds", [&] { return hollow(d) && hollow(e); });
  world->isolate(c);
  buy_the_seats();
  for (const ReplicaId id : world->all()) node(id).cut_power();
  wait(100ms);
  world->fabric().mend_all();
  for (const ReplicaId id : {c, d, e}) node(id).start();
  ASSERT_TRUE(hollow(d) && hollow(e));
  expect_the_seats_sold_within(3s);
}

TEST_P(Hollow, ALeaderThatHasJustRestartedCanOfferAFoothold) {
  start_under_load();
  load_heavily();
  world->isolate(d);
  world->isolate(e);
  buy_the_seats();
  wait(4s);  // Until the logs are trimmed, lagging peers or not.
  for (const ReplicaId id : world->all()) node(id).cut_power();
  load(0);
  wait(100ms);
  world->fabric().mend_all();
  for (const ReplicaId id : {c, d, e}) node(id).start();
  ASSERT_GT(report(c).first, report(d).last + 50);
  expect_the_seats_sold_within(3s);
  EXPECT_TRUE(hollow(d) && hollow(e));
}

TEST_P(Hollow, OneThatFallsBehindAgainFetchesEntriesBeforeItsSnapshot) {
  start_under_load();
  make_d_and_e_hollow();
  node(d).cut_power();
  wait(4s);
  node(e).cut_power();
  node(d).start();
  expect_the_seats_sold_within(1500ms);
  EXPECT_TRUE(hollow(d));
  EXPECT_TRUE(reached("snapshot paused for entries"));
}

TEST_P(Hollow, RestartedPeersStillHoldAllThatRestedOnHollowReplicasWhoseDisksAreLost) {
  start_under_load();
  load_heavily();
  until("a log that is partly full", [&] { return node(b).log_bytes() > 5 * kMiB; });
  load(300);
  make_d_and_e_hollow();
  load_heavily();
  const Index checkpoint = report(b).checkpoint;
  const auto nearly_full = [&] { return node(b).log_bytes() > 13 * kMiB; };
  until("a log too full to be kept for a lagging peer", nearly_full, 5s);
  ASSERT_GT(report(b).checkpoint, checkpoint);
  load(0);
  wait(1s);
  ASSERT_TRUE(hollow(d) && hollow(e));
  for (const ReplicaId id : {b, c}) node(id).cut_power();
  for (const ReplicaId id : {d, e}) node(id).wipe();
  for (const ReplicaId id : {a, b, c}) node(id).start();
  expect_the_seats_sold_within(3s);
  EXPECT_EQ(report(a).counters.snapshots_installed, 0);
}

TEST_P(Hollow, AFullLogSlowsTheGroupAndNeverSilencesIt) {
  start_under_load();
  make_d_and_e_hollow();
  load_heavily();
  node(c).kill();
  wait(1500ms);
  for (int step = 0; step < 9; ++step) {
    const Counters before = report(b).counters;
    wait(500ms);
    ASSERT_TRUE(hollow(d) || hollow(e));
    const uint64_t applied = report(b).counters.requests_applied - before.requests_applied;
    EXPECT_GT(applied, 20);
    EXPECT_TRUE(step == 0 || applied < 250) << applied;  // At first it still has room to spare.
  }
}

// The group needs D, which is restarted before each snapshot ends. Each start keeps the log.
class HollowOnASmallDisk : public Hollow {
 protected:
  static constexpr size_t kLogBytes = 256 * kKiB;

  // Returns the snapshot's size.
  uint64_t begin_a_snapshot() {
    setup.settings.transfer_chunk_bytes = 4 * kKiB;
    start_under_load(kLogBytes, 3s);
    load(2000);
    wait(4s);
    load(300);
    make_d_and_e_hollow();
    node(e).kill();
    until("a listing", [&] { return report(d).headway.snapshot_bytes > 0; });
    load_heavily();
    return report(d).headway.snapshot_bytes;
  }

  void restart_d(int times) {
    for (int start = 0; start < times; ++start) {
      const Instant end = world->now() + 1s;
      until("the next kill", [&] { return is_whole() || world->now() >= end; });
      node(d).kill();
      node(d).start();
    }
    ASSERT_TRUE(hollow(d));
  }

  // Returns the most that D's log and staged files have ever taken.
  uint64_t finish_the_snapshot() {
    until("the snapshot", std::bind_front(&HollowOnASmallDisk::is_whole, this), 10s);
    return most_bytes_;
  }

 private:
  bool is_whole() {
    most_bytes_ = std::max(most_bytes_, node(d).log_bytes() + node(d).machine().staged_bytes());
    return !hollow(d);
  }

  uint64_t most_bytes_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, HollowOnASmallDisk, script_seeds(2));

TEST_P(HollowOnASmallDisk, TheLogLeavesRoomForTheSnapshot) {
  const uint64_t snapshot_bytes = begin_a_snapshot();
  ASSERT_GT(snapshot_bytes, kLogBytes);
  const uint64_t disk_bytes = node(d).log_bytes() + snapshot_bytes + 3 * kLogBytes;
  node(d).set_disk_bytes(disk_bytes);
  restart_d(12);
  const uint64_t most_bytes = finish_the_snapshot();
  EXPECT_LE(most_bytes, disk_bytes);
  EXPECT_GT(most_bytes, disk_bytes - kLogBytes) << "the log stopped too early";
  EXPECT_TRUE(reached("log leaves the disk to a snapshot"));
  expect_the_seats_sold_within(3s);
}

// The room shrinks as it would if the snapshot had grown. With an ordinary log it would still do.
TEST_P(HollowOnASmallDisk, KnownIssue110TheLogGivesNoRoomBack) {
  const uint64_t disk_bytes = begin_a_snapshot() + 2 * kLogBytes;
  restart_d(4);
  node(d).set_disk_bytes(disk_bytes);
  EXPECT_GT(finish_the_snapshot(), disk_bytes);
}

TEST_P(Hollow, ASnapshotThatNeverEndsFillsNobodysMemory) {
  constexpr size_t kLogBytes = kMiB;
  start_under_load(kLogBytes, 25s);
  world->clients().set_load({.calls_per_s = 100, .most_payload_bytes = 0, .most_open = 20});
  make_d_and_e_hollow();
  const uint64_t logged = report(b).counters.bodies_logged;
  // Counts only the bookkeeping, so the true figure is higher.
  const auto memory = [&] {
    const replica::Report now = report(b);
    return lead(now.last, now.first) * sizeof(consensus::HeldEntry) +
           (now.counters.bodies_logged - logged) * sizeof(bodies::Body);
  };
  for (int second = 1; second <= 160; ++second) {
    // Each start renews the allowance of disk, as a large snapshot's bytes would.
    if (second % 20 == 0) {
      for (const ReplicaId id : {d, e}) node(id).kill();
      for (const ReplicaId id : {d, e}) node(id).start();
    }
    const uint64_t applied = report(b).counters.requests_applied;
    wait(1s);
    ASSERT_TRUE(hollow(d) && hollow(e));
    ASSERT_GT(report(b).counters.requests_applied, applied) << second;
    ASSERT_LT(memory(), 2 * kLogBytes) << second;
  }
  EXPECT_GT(memory(), kLogBytes);
  EXPECT_FALSE(reached("leader is deaf to clients"));
}

using LongRepairs = Scenario;
INSTANTIATE_TEST_SUITE_P(Seeds, LongRepairs, script_seeds(1));

// It is the number of requests that may be open which holds its repairs up, and not their bytes.
TEST_P(LongRepairs, AFollowerThatLacksThousandsOfSmallBodiesTakesAFoothold) {
  setup.clients = 64;
  setup.settings.entry_gap = 10ms;
  start();
  world->fabric().set_filter([this](const Packet& packet, Address to) {
    return (to.ip == node(d).ip() || to.ip == node(e).ip()) && carries_body(packet);
  });
  world->clients().set_load({.calls_per_s = 1200, .most_payload_bytes = 0});
  wait(3s);
  for (const ReplicaId id : {a, b}) node(id).kill();
  // As on a busy machine, its answers come late.
  world->fabric().delay_from(node(c).ip(), 30ms);
  world->fabric().delay_into(node(c).ip(), 30ms);
  world->fabric().set_filter({});
  world->clients().set_load({});
  world->expect_progress();
  EXPECT_TRUE(reached("foothold taken"));
}

TEST_P(Hollow, OneThatStaysSoThroughTwoOutagesDropsTheEntriesOfTheFirst) {
  const LoadShape tiny_calls{.calls_per_s = 100, .most_payload_bytes = 0, .most_open = 20};
  const auto held_by_d = [this] { return lead(report(d).last, report(d).first); };
  start_under_load(kMiB, 70s);
  world->clients().set_load(tiny_calls);
  strand({d, e});
  for (const ReplicaId id : {a, e}) node(id).kill();
  world->fabric().mend_all();
  wait(25s);
  ASSERT_TRUE(hollow(d));
  const uint64_t paced = held_by_d();

  // A returns for a moment, so the solid commit moves on. Then E takes D's part.
  world->clients().set_load({});
  node(a).start();
  wait(5s);
  for (const ReplicaId id : {a, d}) node(id).kill();
  node(e).start();
  world->clients().set_load(tiny_calls);
  wait(25s);
  node(e).kill();
  node(d).start();

  // A start reads the first outage's entries from the disk again.
  for (int starts = 0; starts < 2; ++starts) {
    for (int calls = 0; calls < 5; ++calls, wait(1s)) world->expect_progress();
    ASSERT_TRUE(hollow(d));
    EXPECT_LT(held_by_d(), paced * 3 / 2);
    node(d).cut_power();
    world->revive(d);
  }
  EXPECT_TRUE(reached("foothold moved forward"));
  world->clients().set_load({});
  for (const ReplicaId id : {a, e}) node(id).start();
  wait(75s);
}

// It takes seven: a solid majority, and three behind it in different ways.
TEST_P(Hollow, ALeaderWhoseLogStartsPastTheSolidCommitMakesWayForOneWithAFoothold) {
  setup.replicas = 7;
  setup.settings.catch_up_entries = 32;
  start_under_load(64 * kMiB);
  const ReplicaId f = world->all_but({a, b, c, d, e}).front();
  const World::Places whole = world->all_but({a, d, e, f});
  strand({d, e, f});
  for (const ReplicaId id : {a, e, f}) node(id).kill();
  world->fabric().mend_all();
  wait(3s);
  for (const ReplicaId id : whole) {
    node(id).tell([](replica::Replica& replica) { replica.checkpoint([] {}); });
  }
  // D stays hollow, and E does not become so.
  world->fabric().set_filter([this](const Packet& packet, Address to) {
    return (packet.from.ip == node(d).ip() && is<wire::ChunkAsk>(packet)) ||
           (to.ip == node(e).ip() && is<wire::Foothold>(packet));
  });
  wait(500ms);
  node(e).start();
  wait(kSnapshotTime - 100ms);
  const ReplicaId leader = leader_among(whole);
  node(leader).kill();
  until(
      "E's snapshot", [&] { return report(e).ready; }, 10s);
  steer_to(e);
  wait(1s);
  ASSERT_EQ(world->leader(), e);
  ASSERT_GT(report(e).first, report(d).first + 50);
  node(whole.front() == leader ? whole.back() : whole.front()).kill();
  node(f).start();
  const Attempt& hold = hold_the_seats();
  result_of(hold);
  EXPECT_LT(hold.wait(), 1500ms);
  EXPECT_TRUE(hollow(f));
}

TEST_P(Hollow, ASecondSkipsOnlyWhatAMajorityHoldsWhole) { strand_a_second_while_one_is_hollow(); }

TEST_P(Hollow, CountingAHollowReplicaAsWholeIsCaught) {
  const PlantedBug bug("hollow_counts_as_whole");
  std::string violation;
  try {
    strand_a_second_while_one_is_hollow();
  } catch (const Violation& error) {
    violation = error.what();
  }
  EXPECT_TRUE(violation.starts_with("durability")) << violation;
  world.reset();
}

TEST_P(Hollow, AFootholdIsTakenThoughTheApplyThreadIsNeverIdle) {
  setup.settings.log_bytes = 256 * kMiB;
  setup.settings.catch_up_entries = 32;
  start();
  load(4000);
  for (const ReplicaId id : {d, e}) world->isolate(id);
  buy_the_seats();
  wait(6s);
  for (const ReplicaId id : {d, e}) {
    world->fabric().narrow(node(id).ip(), 1'250'000);
    node(id).paces().per_request = 250us;
  }
  node(a).cut_power();
  world->fabric().mend_all();
  world->clients().set_load({});
  until(
      "a foothold", [&] { return hollow(d) || hollow(e); }, 2500ms);
  for (const ReplicaId id : {d, e}) node(id).paces().per_request = {};
}

}  // namespace
}  // namespace tessera::sim
