#include "host/storage/rig.h"

namespace tessera::storage {
namespace {

class LogTest : public testing::Test, public Rig {
 protected:
  void SetUp() override { ASSERT_EQ(start(), ""); }
  uint64_t disk_bytes() { return disk.bytes_under("/data/segments"); }
};

TEST_F(LogTest, LaysOutItsWholeBudgetAtFirstStart) {
  EXPECT_EQ(disk_bytes(), log_bytes);
  EXPECT_TRUE(recovered.empty());
  EXPECT_TRUE(log->idle());
}

TEST_F(LogTest, ReturnsRecordsOfEveryKindAndSizeInOrder) {
  Records records;
  for (size_t size = 0; size < 2200; size += 7) {
    records.push_back(entry(size + 1, size));
    records.back().kind = static_cast<RecordKind>(1 + size % 4);
    EXPECT_EQ(append(*log, records.back()), records.size());
    if (size % 3 == 0) settle();
  }
  settle();
  power_cut();
  ASSERT_EQ(start(), "");
  EXPECT_EQ(recovered, records);
}

TEST_F(LogTest, HoldsARecordOfSixteenMebibytes) {
  const Record large = entry(1, 16 * kMiB);
  append(*log, large);
  settle();
  ASSERT_EQ(start(), "");
  EXPECT_TRUE(recovered == Records{large});
}

TEST_F(LogTest, ReportsOnlyWhatWasWrittenThenSyncedThenMarked) {
  append(*log, entry(1));
  log->sync();
  EXPECT_EQ(log->mark(), std::nullopt);
  log->write();
  EXPECT_EQ(log->mark(), std::nullopt);
  log->sync();
  append(*log, entry(2));
  log->write();
  const uint64_t unsynced_bytes = log->usage().unsynced_bytes;
  EXPECT_EQ(log->mark(), 1);
  EXPECT_EQ(log->usage().unsynced_bytes, unsynced_bytes / 2);
  EXPECT_FALSE(log->idle());
  EXPECT_EQ(settle(), 2);
  EXPECT_EQ(log->usage().unsynced_bytes, 0);
  EXPECT_TRUE(log->idle());
}

TEST_F(LogTest, GoesOnAfterEachRestart) {
  Records records;
  for (uint64_t index = 1; index <= 12; ++index) {
    records.push_back(commit(index, index).front());
    const uint64_t used_bytes = log->usage().used_bytes;
    ASSERT_EQ(start(), "");
    EXPECT_EQ(recovered, records);
    EXPECT_EQ(log->usage().used_bytes, used_bytes);
  }
}

TEST_F(LogTest, TrimsOnlyWhollyCoveredSegments) {
  const Records records = commit(1, 17);
  log->trim(Index{14});
  EXPECT_EQ(settle(), std::nullopt);
  ASSERT_EQ(start(), "");
  EXPECT_EQ(recovered, Records(records.begin() + 10, records.end()));
}

TEST_F(LogTest, AnOverwrittenHigherIndexHoldsBackATrim) {
  commit(101, 105);
  commit(1, 10);
  log->trim(Index{50});
  settle();
  ASSERT_EQ(start(), "");
  EXPECT_EQ(recovered.size(), 15);
}

TEST_F(LogTest, KeepsTheNewestVoteThroughTrimsAndRestarts) {
  const Record vote{RecordKind::kVote, Index{}, "newest"};
  append(*log, {RecordKind::kVote, Index{}, "older"});
  append(*log, vote);
  for (uint64_t round = 0; round < 3; ++round) {
    commit(round * 100 + 1, round * 100 + 40);
    log->trim(Index{round * 100 + 25});
    settle();
    ASSERT_EQ(start(), "");
    EXPECT_EQ(recovered.front(), vote);
    EXPECT_EQ(std::count(recovered.begin(), recovered.end(), vote), 1);
    EXPECT_GT(number(recovered.at(1).index), round * 100 + 20);
  }
}

TEST_F(LogTest, RecyclesSegmentsWithoutReturningStaleRecords) {
  for (uint64_t index = 1; index <= 403; ++index) {
    commit(index, index);
    if (index > 20) log->trim(Index{index - 20});
    ASSERT_EQ(disk_bytes(), log_bytes);
  }
  ASSERT_EQ(start(), "");
  ASSERT_GE(recovered.size(), 20);
  ASSERT_LE(recovered.size(), 30);
  for (size_t i = 0; i < recovered.size(); ++i) {
    EXPECT_EQ(recovered[i], entry(404 - recovered.size() + i));
  }
}

TEST_F(LogTest, GoesRoundInTheSameFewFilesOnceABacklogIsTrimmed) {
  commit(1, 60);
  log->trim(Index{60});
  commit(61, 70);
  ASSERT_EQ(start(), "");
  const FakeDisk::Image before = disk.copy("/data/segments");
  for (uint64_t index = 71; index <= 400; ++index) {
    log->trim(Index{index - 5});
    commit(index, index);
  }
  size_t written = 0;
  for (const auto& [name, bytes] : disk.copy("/data/segments")) written += bytes != before.at(name);
  EXPECT_GE(written, 2);
  EXPECT_LE(written, 4);
}

TEST_F(LogTest, GrowsPastItsBudgetAndShrinksBack) {
  commit(1, 300);
  append(*log, entry(301, 5000));
  commit(302, 310);
  EXPECT_GT(disk_bytes(), 3 * log_bytes);
  EXPECT_GT(log->usage().used_bytes, 3 * log_bytes);
  log->trim(Index{310});
  settle();
  EXPECT_LE(disk_bytes(), log_bytes);
  EXPECT_LE(log->usage().used_bytes, 2 * kKiB);
}

TEST_F(LogTest, FollowsAChangedBudget) {
  commit(1, 7);
  uint64_t last = 7;
  for (const uint64_t budget : {64 * kKiB, 8 * kKiB}) {
    log_bytes = budget;
    ASSERT_EQ(start(), "");
    EXPECT_EQ(recovered.back(), entry(last));
    // The first round outgrows the budget, and may end in a file that is still growing.
    for (const uint64_t entries : {200, 6}) {
      commit(last + 1, last + entries);
      log->trim(Index{last += entries});
      settle();
      ASSERT_EQ(start(), "");
      EXPECT_LE(disk_bytes(), budget);
      EXPECT_GT(disk_bytes(), budget - budget / 16);  // Only that one file is short.
    }
    EXPECT_EQ(disk_bytes(), budget);
  }
}

TEST_F(LogTest, ABudgetThatDoesNotFitLeavesNoFillerBehind) {
  const Records records = commit(1, 7);
  const uint64_t before = disk_bytes();
  disk.set_capacity("/data", disk.bytes_under("/data") + 20 * kKiB);
  const uint64_t fitting = std::exchange(log_bytes, 64 * kKiB);
  EXPECT_THROW(start(), DiskError);
  EXPECT_LE(disk_bytes(), before);
  log_bytes = fitting;
  ASSERT_EQ(start(), "");
  EXPECT_EQ(recovered, records);
}

TEST_F(LogTest, MakesWhatItFoundDurableAndMarksIt) {
  const FakeDisk::Image before = disk.copy("/data");
  append(*log, entry(1));
  log->write();
  ASSERT_EQ(start(), "");
  ASSERT_EQ(recovered, Records{entry(1)});
  power_cut();
  ASSERT_EQ(start(), "");
  EXPECT_EQ(recovered, Records{entry(1)});
  stop();
  disk.restore("/data", before);
  EXPECT_NE(start(), "");
}

TEST_F(LogTest, AFullDiskLosesNothingThatWasReported) {
  const Records records = commit(1, 3);
  disk.set_full(true);
  EXPECT_THROW(commit(4, 4), DiskError);
  disk.repair();
  ASSERT_EQ(start(), "");
  EXPECT_EQ(recovered, records);
}

bool is_on_disk(Rig& rig, const std::string& text) {
  for (const char* folder : {"/data/segments", "/marks"}) {
    for (const auto& [name, bytes] : rig.disk.copy(folder)) {
      if (bytes && text_of(*bytes).find(text) != std::string::npos) return true;
    }
  }
  return false;
}

TEST(Log, AWipeLeavesNothingOfWhatCameBeforeAndAllThatCameAfter) {
  for (uint64_t entries = 1; entries < 40; ++entries) {
    Rig rig(entries, 512);
    rig.log_bytes = 32 * kKiB;
    rig.start();
    for (uint64_t index = 1; index <= entries; ++index) {
      append(*rig.log, {RecordKind::kEntry, Index{index}, "secret"});
      if (index % 11 == 0) rig.log->trim(Index{index - 1});
      rig.settle();
    }
    if (entries % 2 == 0) rig.start();
    ASSERT_TRUE(is_on_disk(rig, "secret"));
    ASSERT_EQ(rig.log->wipe(), Index{entries});
    const Records later = rig.commit(entries + 1, entries + 1 + entries % 7);
    rig.log->trim(Index{entries});
    rig.settle();
    rig.power_cut();
    EXPECT_FALSE(is_on_disk(rig, "secret")) << entries;
    EXPECT_EQ(rig.start(), "");
    EXPECT_EQ(rig.recovered, later);
  }
}

}  // namespace
}  // namespace tessera::storage
