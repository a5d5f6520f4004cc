// Cuts the power, or kills the process, at every disk operation in turn.
#include <algorithm>

#include "host/storage/rig.h"

namespace tessera::storage {
namespace {

// What a replica has appended, been told and let go of, over all its runs.
class History {
 public:
  explicit History(Rig& rig) : rig_(rig) {}

  // The newest record that the replica was told is durable.
  [[nodiscard]] size_t durable() const { return durable_; }

  void act() {
    SteppedLog& log = *rig_.log;
    const uint64_t dice = rig_.random() % 20;
    if (dice < 8) {
      const uint64_t size = 8 + rig_.random() % (dice == 0 ? 1500 : 300);
      Record record = entry(records_.size() + 1, size);
      record.text.replace(0, 8, std::to_string(rig_.random()), 0, 8);
      if (dice == 1) record.kind = RecordKind::kVote;
      append(log, records_.emplace_back(record));
    } else if (dice < 12) {
      log.write();
    } else if (dice < 15) {
      log.sync();
    } else if (dice < 19) {
      if (const auto write = log.mark()) durable_ = run_start_ + *write;
    } else {
      trimmed_ = std::max(trimmed_, rig_.random() % (durable_ + 1));
      log.trim(Index{trimmed_});
    }
  }

  // The log must be the newest trimmed vote, then an unbroken run that covers all that was reported
  // and not trimmed.
  void check_recovery() {
    Records found = rig_.recovered;
    const size_t end = found.empty() ? 0 : number(found.back().index);
    ASSERT_LE(end, records_.size());
    size_t begin = end;
    for (; begin > 0 && !found.empty() && found.back() == records_[begin - 1]; --begin) {
      found.pop_back();
    }
    const bool all_trimmed = end < durable_ && durable_ <= trimmed_;
    if (all_trimmed) {
      ASSERT_LE(rig_.recovered.size(), 1);
      found = rig_.recovered;
      begin = durable_;
    }
    // A trimmed vote that comes just before the run looks like a part of it.
    if (found.empty() && begin < std::min(end, trimmed_) &&
        records_[begin].kind == RecordKind::kVote) {
      found = {records_[begin++]};
    }
    ASSERT_LE(begin, trimmed_);
    ASSERT_TRUE(all_trimmed || end >= durable_);
    Records vote;
    for (const Record& record : std::span(records_).first(begin)) {
      if (record.kind == RecordKind::kVote) vote = {record};
    }
    ASSERT_EQ(found, vote);
    run_start_ = durable_ = std::max(end, durable_);
    records_.resize(durable_);
  }

 private:
  Rig& rig_;
  Records records_;  // Record i has index i + 1.
  size_t run_start_ = 0;
  size_t durable_ = 0;
  size_t trimmed_ = 0;
};

// Returns whether the disk failed before the actions ran out.
bool run_until_failure(Rig& rig, History& history, int actions) {
  try {
    EXPECT_EQ(rig.start(), "");
    history.check_recovery();
    while (actions-- > 0 && !testing::Test::HasFailure()) history.act();
    return false;
  } catch (const DiskError&) {
    return true;
  }
}

TEST(PowerCut, AtEveryStepOfFirstStartWritingTrimmingAndRecycling) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    uint64_t step = 0;
    for (bool struck = true; struck; ++step) {
      Rig rig(seed);
      rig.log_bytes = 8 * kKiB;
      History history(rig);
      rig.disk.fail_after(step);
      struck = run_until_failure(rig, history, 400);
      rig.power_cut();
      run_until_failure(rig, history, 0);
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", step " << step;
    }
    EXPECT_GT(step, 200);
  }
}

TEST(PowerCut, AgainAndAgainMixedWithKillsAlsoDuringRecovery) {
  size_t torn_tails = 0;
  for (uint64_t seed = 0; seed < 600; ++seed) {
    Rig rig(seed);
    // In the small log nearly every write opens a segment. In the larger one most extend one.
    rig.log_bytes = (seed < 300 ? 8 : 64) * kKiB;
    History history(rig);
    for (int run = 0; run < 40; ++run) {
      rig.disk.fail_after(rig.random() % (run % 2 == 0 ? 80 : 8));
      run_until_failure(rig, history, 200);
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", run " << run;
      torn_tails += rig.torn_tail;
      if (rig.random() % 3 != 0) rig.power_cut();
    }
  }
  EXPECT_GT(torn_tails, 50);
}

// With blocks this large, the mark carries most lone frames, and may reach the disk before them.
constexpr size_t kRoomyBlock = 512;

// Whether a stopped replica's log lacks a frame that its mark carries.
bool needs_its_mark(Rig& rig) {
  Records seen;
  return inspect_log(rig.disk, "/data", "/marks", collect_into(seen)).lacking.has_value();
}

TEST(PowerCut, AgainAndAgainWhileTheMarkGoesAhead) {
  size_t made_whole = 0;
  for (uint64_t seed = 0; seed < 600; ++seed) {
    Rig rig(seed, kRoomyBlock);
    rig.log_bytes = (seed < 300 ? 32 : 256) * kKiB;
    History history(rig);
    for (int run = 0; run < 40; ++run) {
      rig.disk.fail_after(rig.random() % (run % 2 == 0 ? 80 : 8));
      run_until_failure(rig, history, 200);
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", run " << run;
      if (rig.random() % 3 == 0) continue;
      rig.power_cut();
      made_whole += needs_its_mark(rig);
    }
  }
  EXPECT_GT(made_whole, 50);
}

// Promise 6: whichever old copy comes back, the replica rejoins or has all that it was told of.
TEST(PowerCut, AnOldCopyIsExposedOrMadeWhole) {
  size_t made_whole = 0;
  size_t exposed = 0;
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    Rig rig(seed, kRoomyBlock);
    rig.log_bytes = 256 * kKiB;
    History history(rig);
    run_until_failure(rig, history, static_cast<int>(rig.random() % 100));
    const FakeDisk::Image old_copy = rig.disk.copy("/data");
    const size_t told_before = history.durable();
    for (uint64_t actions = rig.random() % 16; actions > 0; --actions) history.act();
    rig.power_cut();
    rig.disk.restore("/data", old_copy);
    const bool lacking = needs_its_mark(rig);
    if (!rig.start().empty()) {
      ++exposed;
      continue;
    }
    made_whole += lacking && history.durable() > told_before;
    history.check_recovery();
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
  }
  EXPECT_GT(made_whole, 50);
  EXPECT_GT(exposed, 50);
}

TEST(PowerCut, AtEveryStepOfARejoinLeavesTheOldLifeWholeOrANewOneEmpty) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    for (uint64_t step = 0, done = 0; done == 0; ++step) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", step " << step);
      Rig rig(seed);
      rig.start();
      const Records records = rig.commit(1, 7);
      rig.log.reset();
      rig.disk.restore("/data/state", {{"table", Bytes(1000)}});
      rig.disk.fail_after(step);
      try {
        rig.directory->rejoin("told to");
        done = 1;
      } catch (const DiskError&) {
      }
      rig.power_cut();
      rig.start();
      const bool old_life = rig.directory->incarnation() == Incarnation::kFounder;
      ASSERT_FALSE(old_life && done);
      ASSERT_EQ(rig.recovered, old_life ? records : Records());
      ASSERT_EQ(rig.disk.exists("/data/state/table"), old_life);
      uint64_t set_aside = 0;
      for (const Path& aside : rig.directory->set_aside_folders()) {
        set_aside +=
            rig.disk.bytes_under(aside / "segments") + rig.disk.bytes_under(aside / "state");
      }
      ASSERT_EQ(set_aside, old_life ? 0 : rig.log_bytes + 1000);
    }
  }
}

TEST(PowerCut, TheFakeDiskLosesTearsAndReordersOnlyUnsyncedWrites) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    FakeDisk disk(seed);
    const AlignedBuffer ones(128, 64);
    std::fill_n(ones.span().begin(), ones.size(), 1);
    const auto file = disk.create("/file");
    disk.sync_folder("/");
    file->write(0, ones.span());
    file->sync();
    file->write(128, ones.span());
    file->write(256, ones.span());
    disk.create("/unsynced");
    disk.power_cut();
    Bytes bytes = disk.copy("/")["file"].value_or(Bytes());
    bytes.resize(384);
    const auto kept = [&](size_t at) { return std::count(&bytes[at], &bytes[at] + 128, 1); };
    ASSERT_EQ(kept(0), 128);
    if (kept(128) == 0 && kept(256) == 128) outcomes.insert("reordered");
    if (kept(128) % 128 != 0) outcomes.insert("torn");
    outcomes.insert(disk.exists("/unsynced") ? "name kept" : "name lost");
  }
  EXPECT_EQ(outcomes.size(), 4);
}

}  // namespace
}  // namespace tessera::storage
