// Marks that are copied or moved, and founders that ask their group.
#include "tessera/host/storage/mark.h"

#include <algorithm>

#include "host/storage/rig.h"
#include "tessera/base/codec.h"
#include "tessera/host/storage/examine.h"
#include "tessera/host/storage/files.h"

namespace tessera::storage {
namespace {

bool mentions(const std::string& text, std::string_view part) {
  return text.find(part) != std::string::npos;
}

// A replica with three entries and a checkpoint file, stopped.
struct Used : Rig {
  explicit Used(uint64_t seed = 1) : Rig(seed) {
    disk.record_births();
    start();
    records = commit(1, 3);
    stop();
    disk.restore("/data/state", {{"table", Bytes{1}}});
  }

  void copy_marks_onto_themselves() { disk.restore("/marks", disk.copy("/marks")); }

  DirectoryOptions moving_options() {
    DirectoryOptions moving = options();
    moving.move_mark_from = std::exchange(moving.marks_folder, "/machine/marks");
    return moving;
  }

  void expect_whole() {
    EXPECT_EQ(start(), "");
    EXPECT_EQ(directory->incarnation(), Incarnation::kFounder);
    EXPECT_EQ(recovered, records);
    EXPECT_TRUE(disk.exists("/data/state/table"));
    stop();
  }

  Records records;
};

// Cuts the power after that many operations. True if the step ended before that.
bool survives(Rig& rig, uint64_t operations, const std::function<void()>& step) {
  rig.disk.fail_after(operations);
  bool ended = true;
  try {
    step();
  } catch (const DiskError&) {
    ended = false;
  }
  rig.power_cut();
  return ended;
}

TEST(Marks, ACopyIsNotTrusted) {
  Used rig;
  rig.expect_whole();
  rig.copy_marks_onto_themselves();
  EXPECT_TRUE(mentions(rig.start(), "is a copy"));
  EXPECT_EQ(rig.start(), "");
}

TEST(Marks, ACopyOfOneWithoutABirthIsNotTrusted) {
  Rig rig;
  rig.start();
  rig.commit(1, 3);
  rig.stop();
  rig.disk.record_births();
  rig.disk.restore("/marks", rig.disk.copy("/marks"));
  EXPECT_TRUE(mentions(rig.start(), "is a copy"));
}

TEST(Marks, MovingDoesNotLaunderACopy) {
  Used rig;
  rig.copy_marks_onto_themselves();
  EXPECT_TRUE(mentions(DataDirectory(rig.disk, rig.moving_options()).rejoin_reason(), "is a copy"));
}

TEST(Marks, AMoveSurvivesAPowerCutAtEachStep) {
  bool ended = false;
  for (uint64_t operations = 0; !ended; ++operations) {
    Used rig(operations);
    const Checksum life = life_of({kOwner, Incarnation::kFounder});
    const auto frame_in = [&](const Path& folder) {
      const auto mark = Mark::open(rig.disk, mark_file(folder, kOwner), life);
      return mark ? mark->end().frame : 0;
    };
    const FrameNumber before = frame_in("/marks");
    ASSERT_GT(before, 0);
    ended = survives(rig, operations, [&] { DataDirectory(rig.disk, rig.moving_options()); });
    EXPECT_EQ(DataDirectory(rig.disk, rig.moving_options()).rejoin_reason(), "");
    EXPECT_EQ(frame_in("/machine/marks"), before);
    EXPECT_TRUE(!ended || rig.disk.list("/marks").empty());
  }
}

TEST(Marks, AMovedOneOutranksTheOldOneWhenThatIsRestored) {
  Used rig;
  const FakeDisk::Image data = rig.disk.copy("/data");
  const FakeDisk::Image marks = rig.disk.copy("/marks");
  Records seen;
  {
    DataDirectory directory(rig.disk, rig.moving_options());
    rig.log = std::make_unique<SteppedLog>(directory.open_log(collect_into(seen)).parts);
    rig.commit(4, 4);
    rig.stop();
  }
  rig.disk.restore("/data", data);
  rig.disk.restore("/marks", marks);
  DataDirectory directory(rig.disk, rig.moving_options());
  EXPECT_TRUE(mentions(directory.open_log(collect_into(seen)).problem, "its mark is at"));
}

// Its mark is synced with a copy of the fourth entry, which its log has yet to sync.
struct MarkAhead : Rig {
  MarkAhead() : Rig(1, 512) {
    log_bytes = 256 * kKiB;
    start();
    records = commit(1, 3);
    before = disk.copy("/data");
    append(*log, records.emplace_back(entry(4)));
    log->write();
    EXPECT_EQ(log->mark(), std::nullopt);
  }

  Records records;
  FakeDisk::Image before;
};

TEST(Marks, ACarriedRecordIsReportedOnlyOnceTheLogHasItToo) {
  MarkAhead rig;
  EXPECT_GT(rig.log->usage().unsynced_bytes, 0);
  rig.log->sync();
  EXPECT_FALSE(rig.log->mark_is_due());
  EXPECT_EQ(rig.log->mark(), 4);
}

TEST(Marks, ACarriedRecordMovesWithTheMarkAndGoesBackIntoTheLog) {
  MarkAhead rig;
  rig.stop();
  rig.disk.restore("/data", rig.before);
  DirectoryOptions moving = rig.options();
  moving.move_mark_from = std::exchange(moving.marks_folder, "/machine/marks");
  Records seen;
  ASSERT_TRUE(DataDirectory(rig.disk, moving).open_log(collect_into(seen)).parts);
  EXPECT_EQ(seen, rig.records);
  rig.power_cut();
  seen.clear();
  inspect_log(rig.disk, "/data", std::nullopt, collect_into(seen));
  EXPECT_EQ(seen, rig.records);
}

TEST(Marks, ARecoveryGetsTheRecordThatOnlyTheMarkHas) {
  MarkAhead rig;
  rig.stop();
  rig.disk.restore("/data", rig.before);
  Records seen;
  const StoredLog log = logs_in(rig.disk, "/data").at(0);
  EXPECT_EQ(examine(rig.disk, rig.options(), log, collect_into(seen)).doubt, "");
  EXPECT_EQ(seen, rig.records);
}

TEST(Marks, ACopyThatLacksMoreThanTheCarriedRecordRejoins) {
  MarkAhead rig;
  rig.settle();
  rig.commit(5, 5);
  rig.stop();
  rig.disk.restore("/data", rig.before);
  EXPECT_TRUE(mentions(rig.start(), "its mark is at write 5"));
}

TEST(Divergence, OutlastsAPowerCutAndKeepsTheFiles) {
  Used rig;
  DataDirectory(rig.disk, rig.options()).record_divergence("two entries at 3");
  rig.power_cut();
  {
    DataDirectory directory(rig.disk, rig.options());
    EXPECT_EQ(directory.divergence(), "two entries at 3");
    EXPECT_THROW(directory.rejoin("a damaged checkpoint"), Refusal);
  }
  rig.disk.remove("/marks");
  const FakeDisk::Image files = rig.disk.copy("/data");
  EXPECT_THROW(DataDirectory(rig.disk, rig.options()), Refusal);
  EXPECT_EQ(rig.disk.copy("/data"), files);
}

TEST(Divergence, CountsEvenIfItsRecordIsDamaged) {
  Used rig;
  rig.disk.create("/data/diverged");
  EXPECT_NE(DataDirectory(rig.disk, rig.options()).divergence(), std::nullopt);
}

TEST(Founders, AskTheGroupBeforeTheirFirstStartOnly) {
  Rig rig;
  int asked = 0;
  DirectoryOptions options = rig.options();
  options.find_history = [&]() -> std::string {
    if (++asked == 1) throw std::runtime_error("stopped");
    return {};
  };
  EXPECT_THROW(DataDirectory(rig.disk, options), std::runtime_error);
  for (int start = 0; start < 2; ++start) {
    EXPECT_EQ(DataDirectory(rig.disk, options).incarnation(), Incarnation::kFounder);
  }
  EXPECT_EQ(asked, 2);
}

TEST(Founders, RejoinAGroupWithAHistory) {
  Rig rig;
  DirectoryOptions options = rig.options();
  options.find_history = [] { return "it has sold"; };
  EXPECT_GT(DataDirectory(rig.disk, options).incarnation(), Incarnation::kFounder);
}

// A copy has no mark, so only the end block can show `dump-log` that it is short.
struct Copied : Used {
  explicit Copied(uint64_t seed = 1) : Used(seed) {
    start();
    std::ranges::copy(commit(4, 12), std::back_inserter(records));
    stop();
  }
  bool seems_whole() {
    recovered.clear();
    return inspect_log(disk, "/data", std::nullopt, collect_into(recovered)).problem.empty();
  }
};

TEST(Copies, ShowAChangedBitAnywhereInTheLog) {
  for (const char* name : {"0000.seg", "0002.seg"}) {
    for (size_t at = 0; at < 2 * 192; ++at) {
      Copied rig;
      rig.edit(Path("/data/segments") / name, [&](Bytes& bytes) { bytes[at] ^= 4; });
      ASSERT_TRUE(!rig.seems_whole() || rig.recovered == rig.records) << name << ", byte " << at;
    }
  }
}

TEST(Copies, ShowEveryCutOfTheNewestFile) {
  EXPECT_TRUE(Copied().seems_whole());
  for (size_t size = 0; size <= 2 * 192; size += 64) {
    for (const size_t padded_to : {size, kKiB}) {
      Copied rig;
      rig.edit("/data/segments/0002.seg", [&](Bytes& bytes) {
        bytes.resize(size);
        bytes.resize(padded_to);
      });
      EXPECT_FALSE(rig.seems_whole()) << size;
    }
  }
}

// No start comes between the power cut and the copy, to finish what the writer has left.
TEST(Copies, ShowThatTheNewestFileIsGoneAfterAPowerCutOnceItWasReported) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    Used rig(seed);
    rig.start();
    rig.commit(4, 6);
    rig.power_cut();
    rig.disk.remove("/data/segments/0001.seg");
    EXPECT_NE(inspect_log(rig.disk, "/data", std::nullopt, collect_into(rig.recovered)).problem,
              "");
  }
}

TEST(Marks, AKillInTheFirstWriteOfAStartKeepsTheProof) {
  Used rig;
  for (uint64_t index = 4; index < 8; ++index) {
    rig.start();
    EXPECT_EQ(rig.proof, Proof::kNewest);
    append(*rig.log, entry(index));
    rig.log->write();
  }
}

TEST(Marks, APowerCutInTheFirstWriteOfAStartIsNoMove) {
  for (uint64_t seed = 0; seed < 600; ++seed) {
    Rig rig(seed, 512);  // So the mark carries the frame, in a block that can tear.
    rig.start();
    rig.commit(1, 1);
    for (uint64_t index = 2; index < 5; ++index) {
      rig.start();
      survives(rig, rig.random() % 5, [&] { rig.commit(index, index); });
    }
    ASSERT_EQ(rig.start(), "");
    ASSERT_EQ(rig.proof, Proof::kNewest) << seed;
  }
}

TEST(Marks, ATrimPastTheMarkIsNoMove) {
  Used rig;
  rig.start();
  rig.commit(4, 4);
  for (uint64_t index = 5; index < 18; ++index) {
    rig.log->trim(Index{index - 1});
    append(*rig.log, entry(index));
    rig.log->write();
    rig.log->sync();
  }
  ASSERT_EQ(rig.start(), "");
  ASSERT_EQ(std::ranges::count(rig.recovered, entry(4)), 0);
  EXPECT_EQ(rig.proof, Proof::kNewest);
}

TEST(Marks, FilesThatRanUnderAnotherRejoin) {
  Used rig;
  DirectoryOptions elsewhere = rig.options();
  elsewhere.marks_folder = "/second-host";
  rig.disk.make_folder(elsewhere.marks_folder);
  Mark::open(rig.disk, mark_file("/marks", kOwner), life_of({kOwner, Incarnation::kFounder}))
      .value()
      .write_anew(rig.disk, mark_file(elsewhere.marks_folder, kOwner));
  {
    DataDirectory there(rig.disk, elsewhere);
    SteppedLog log(there.open_log([](auto...) { return true; }).parts);
    append(log, entry(4));
    log.write();
    log.sync();
  }
  EXPECT_TRUE(mentions(rig.start(), "under another mark"));
}

// It was killed after the first write of a start, which its mark does not cover.
TEST(Marks, OneThatChangesFoldersDoesNotTakeItsOwnLastWriteForAnothers) {
  bool ended = false;
  for (uint64_t operations = 0; !ended; ++operations) {
    Used rig(operations);
    rig.start();
    append(*rig.log, entry(4));
    rig.log->write();
    rig.stop();
    ended = survives(rig, operations, [&] { DataDirectory(rig.disk, rig.moving_options()); });
    DataDirectory directory(rig.disk, rig.moving_options());
    EXPECT_EQ(directory.rejoin_reason(), "");
    EXPECT_EQ(directory.open_log(collect_into(rig.recovered)).problem, "") << operations;
  }
}

TEST(Marks, EachStartRemembersThatTheGroupShowedTheFilesToBeShort) {
  Used rig;
  rig.start();
  rig.directory->set_proof(Proof::kNone);
  rig.directory->record_lack("it acknowledged more");
  rig.power_cut();
  rig.start();
  EXPECT_EQ(rig.proof, Proof::kShort);
  rig.directory->forget_lack();
  rig.start();
  EXPECT_EQ(rig.proof, Proof::kNone);
}

}  // namespace
}  // namespace tessera::storage
