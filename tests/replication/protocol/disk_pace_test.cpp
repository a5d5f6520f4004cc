#include "replication/protocol/bench_top.h"
#include "tessera/replication/pace/disk.h"

namespace tessera::pace {
namespace {

class DiskPaces : public BenchTop {
 protected:
  void write(uint64_t bytes, Duration time, Duration checkpoint_for = {}) {
    disk.written_bytes += bytes;
    disk.writing_time += time;
    pass(time, checkpoint_for);
  }
  void pass(Duration time, Duration checkpoint_for = {}) {
    context.now += time;
    for (ReplicaId id = 1; id < 5; ++id) hear(id, followers);
    pace.poll(disk, checkpoint_for);
  }
  uint64_t room() { return pace.room(disk); }

  LogUsage disk;
  wire::Status followers;
  Disk pace{context, roster};
};

TEST_F(DiskPaces, TheLogTakesWhatItsDiskWritesInATenthOfASecond) {
  write(4 * kMiB, 200ms);
  EXPECT_EQ(room(), 2 * kMiB);
  disk.unwritten_bytes = 2 * kMiB;
  pass(1ms);
  EXPECT_EQ(room(), 0);
  EXPECT_TRUE(context.at_disks_pace);
  pass(600ms);
  EXPECT_FALSE(context.at_disks_pace);
}

TEST_F(DiskPaces, SlowSyncsAreNoSlowDisk) {
  disk.last_sync_time = 300ms;
  write(4 * kMiB, 40ms);
  EXPECT_EQ(room(), 10 * kMiB);
  write(4 * kMiB, 40ms);
  EXPECT_EQ(room(), 120 * kMiB);
}

TEST_F(DiskPaces, WritesThatOnlyAnswerLateLetTheBacklogGrow) {
  write(256 * kKiB, 120ms);
  disk.write_latency = 120ms;
  write(512 * kKiB, 120ms);
  EXPECT_EQ(room(), 2 * kMiB);
  write(kMiB, 120ms);
  EXPECT_EQ(room(), 4 * kMiB);
  write(256 * kKiB, 200ms);
  EXPECT_EQ(room(), 4 * kMiB);
  // By now the rate shows.
  write(2 * kMiB, 480ms);
  EXPECT_EQ(room(), 2 * kMiB);
}

TEST_F(DiskPaces, ItsOwnCheckpointMakesNoDiskPassForALateOne) {
  write(kMiB, 100ms);
  disk.write_latency = 250ms;
  write(kMiB, 400ms, 500ms);
  EXPECT_EQ(room(), Disk::kLeastBacklogBytes);
  write(kMiB, 250ms);
  write(kMiB, 250ms, 300ms);
  EXPECT_EQ(room(), 4 * kMiB);
}

// It asserts the miss. See journal/bugs/late-writes-pass-for-a-full-disk.md.
TEST_F(DiskPaces, AThrottleThatChargesTheNextWriteIsExpectedToPassForAQuickDisk) {
  constexpr uint64_t kBytesPerSecond = 10 * kMiB;
  Duration debt{};
  const auto write_throttled = [&](uint64_t bytes) {
    write(bytes, 1ms + std::exchange(debt, Duration(1s) * bytes / kBytesPerSecond));
  };
  for (int round = 0; round < 5; ++round) {
    write_throttled(4 * kMiB);
    // The log may now take more than the disk writes in a second, where a tenth is meant.
    EXPECT_GT(room(), kBytesPerSecond);
    write_throttled(52 * kKiB);
  }
}

// It asserts the miss. See journal/bugs/late-writes-pass-for-a-full-disk.md.
TEST_F(DiskPaces, WritesThatAreLateAtRandomAreExpectedToPassForAFullDisk) {
  // The small write was lucky. The others take 100 ms on average, whatever their size.
  disk.write_latency = 20ms;
  write(4 * kMiB, 20ms);
  for (const Duration time : {30ms, 50ms, 200ms, 200ms}) write(std::min(room(), 4 * kMiB), time);
  // The disk would write four times as much in the same time.
  EXPECT_EQ(room(), kMiB);
}

TEST_F(DiskPaces, AHiccupIsForgottenWithTheNextWrite) {
  write(4 * kKiB, 1s);
  EXPECT_EQ(room(), Disk::kLeastBacklogBytes);
  write(512 * kKiB, 1ms);
  EXPECT_EQ(room(), 50 * kMiB);
}

TEST_F(DiskPaces, AShortWriteMakesNoDiskLookSlow) {
  write(4 * kMiB, 40ms);
  write(4 * kKiB, 1ms);
  EXPECT_EQ(room(), 10 * kMiB);
}

TEST_F(DiskPaces, ALogThatIsFillingUpRestsOnlyForALongCheckpoint) {
  disk.used_bytes = context.settings.log_bytes / 8 * 7;
  write(kMiB, 100ms, 500ms);
  EXPECT_GT(room(), 0);
  write(kMiB, 100ms, 2s);
  EXPECT_EQ(room(), 0);
  pass(Disk::kLongestRest, 2s);
  EXPECT_GT(room(), 0);
}

TEST_F(DiskPaces, ALeaderKeepsToItsDiskUnlessTheOthersHaveProvedQuicker) {
  context.leader = context.id;
  write(kMiB, 100ms);
  EXPECT_EQ(room(), UINT64_MAX);
  pass(1ms, 1s);
  EXPECT_EQ(room(), kMiB);
  pass(1ms, 1min);
  EXPECT_EQ(room(), UINT64_MAX);

  followers.log_full = true;
  for (int turn = 0; turn < 100; ++turn) pass(50ms);
  followers.log_full = false;
  pass(10s);
  EXPECT_EQ(room(), kMiB);
  pass(3s);
  EXPECT_EQ(room(), UINT64_MAX);
}

TEST_F(DiskPaces, ALeaderLetsIdleFollowersRunAheadDuringItsCheckpoint) {
  context.leader = context.id;
  followers.strain_us = 2000;
  for (int round = 0; round < 30; ++round) write(kMiB, 100ms, 100ms);
  // Their ease under a load that its own disk takes too shows nothing.
  EXPECT_EQ(room(), kMiB);
  disk.unwritten_bytes = kMiB;
  for (int round = 0; round < 19; ++round) write(kMiB, 100ms, 1s);
  EXPECT_EQ(room(), 0);
  for (int round = 0; round < 2; ++round) write(kMiB, 100ms, 1s);
  EXPECT_EQ(room(), UINT64_MAX);
  followers.strain_us = 25'000;
  pass(1ms, 1s);
  EXPECT_EQ(room(), 0);
}

// It asserts the miss. See journal/bugs/slow-leader-keeps-the-lead.md.
TEST_F(DiskPaces, ALeaderIsExpectedToFailToLetQuickFollowersRunAheadDuringItsCheckpoint) {
  context.leader = context.id;
  followers.strain_us = 60'000;  // Their syncs are slow, whatever they write.
  write(kMiB, 100ms, 100ms);
  disk.unwritten_bytes = kMiB;
  for (Duration checkpoint_for = 200ms; checkpoint_for < 11s; checkpoint_for += 100ms) {
    write(kMiB, 100ms, checkpoint_for);
    ASSERT_EQ(room(), 0);
    ASSERT_TRUE(context.at_disks_pace);
  }
}

TEST_F(DiskPaces, FollowersWhoseSyncsAreSlowMayStillRunAhead) {
  context.leader = context.id;
  followers.strain_us = 300'000;
  write(kMiB, 100ms);
  disk.unwritten_bytes = kMiB;
  pass(1ms);
  EXPECT_EQ(room(), UINT64_MAX);
  EXPECT_FALSE(context.at_disks_pace);
}

TEST_F(DiskPaces, FollowersHiccupsDoNotAddUpToASlowDisk) {
  context.leader = context.id;
  write(kMiB, 100ms);
  for (int hiccup = 0; hiccup < 10; ++hiccup) {
    followers.log_full = true;
    for (int turn = 0; turn < 3; ++turn) pass(50ms);
    followers.log_full = false;
    pass(1s);
    EXPECT_EQ(room(), kMiB);
    pass(3s);
    EXPECT_EQ(room(), UINT64_MAX);
  }
}

}  // namespace
}  // namespace tessera::pace
