// Marks that are copied or moved, founders that ask their group, and the operator's way out.
#include "tessera/host/storage/mark.h"

#include <algorithm>

#include "host/storage/rig.h"
#include "tessera/base/codec.h"
#include "tessera/host/storage/files.h"
#include "tessera/host/storage/vacate.h"

namespace tessera::storage {
namespace {

bool mentions(const std::string& text, std::string_view part) {
  return text.find(part) != std::string::npos;
}

Index vouch(Disk& disk, const DirectoryOptions& options);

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

  std::string refusal() {
    try {
      vouch(disk, options());
      return {};
    } catch (const Refusal& refusal) {
      return refusal.what();
    }
  }

  Records records;
};

// An entry that reads "voter N" gives incarnation N the vote.
const VoterReaders kReaders{
    [](const Path& /*state*/) { return std::nullopt; },
    [](RecordKind /*kind*/, Index index, ByteView record) -> std::optional<Voter> {
      const std::string text(text_of(record));
      if (!text.starts_with("voter ")) return std::nullopt;
      return Voter{index, Incarnation{std::stoull(text.substr(6))}};
    },
    [](const Path& /*state*/, const LogSource& log) { return log([](auto...) { return true; }); }};

Index vouch(Disk& disk, const DirectoryOptions& options) { return vouch(disk, options, kReaders); }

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

TEST(Marks, ACopyThatLacksMoreThanTheCarriedRecordRejoins) {
  MarkAhead rig;
  rig.settle();
  rig.commit(5, 5);
  rig.stop();
  rig.disk.restore("/data", rig.before);
  EXPECT_TRUE(mentions(rig.start(), "its mark is at write 5"));
}

TEST(Divergence, OutlastsAPowerCutAndKeepsTheFilesUntilAVouch) {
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

  vouch(rig.disk, rig.options());
  rig.power_cut();
  EXPECT_EQ(DataDirectory(rig.disk, rig.options()).divergence(), std::nullopt);
  rig.expect_whole();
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
  EXPECT_THROW(vouch(rig.disk, options), Refusal);
}

TEST(Vouch, AcceptsACopyBeforeItsFirstStart) {
  Used rig;
  rig.copy_marks_onto_themselves();
  EXPECT_EQ(vouch(rig.disk, rig.options()), Index{3});
  rig.expect_whole();
}

void cut_the_power_everywhere(bool start_between) {
  bool rejoined = false;
  for (uint64_t in_rejoin = 0; !rejoined; ++in_rejoin) {
    bool vouched = false;
    for (uint64_t in_vouch = 0; !vouched; ++in_vouch) {
      Used rig(in_rejoin * 100 + in_vouch);
      rig.disk.remove("/marks");
      rig.disk.sync_folder("/");
      rejoined = survives(rig, in_rejoin, [&] { DataDirectory(rig.disk, rig.options()); });
      rig.start();
      rig.stop();
      ASSERT_FALSE(rig.disk.exists("/data/state"));
      vouched = survives(rig, in_vouch, [&] { vouch(rig.disk, rig.options()); });
      if (!vouched && start_between) rig.start();
      rig.stop();
      if (!vouched) vouch(rig.disk, rig.options());
      rig.expect_whole();
    }
  }
}

TEST(Vouch, BringsBackWhatWasSetAsideWhereverThePowerIsCut) { cut_the_power_everywhere(false); }

TEST(Vouch, CanBeRepeatedAfterAStartOnWhatItLeft) { cut_the_power_everywhere(true); }

// Has twelve writes in three segments, and has left its mark behind.
struct Moved : Used {
  explicit Moved(uint64_t seed = 1) : Used(seed) {
    start();
    std::ranges::copy(commit(4, 12), std::back_inserter(records));
    stop();
    disk.remove("/marks");
  }
};

TEST(Vouch, ForALeftoverFoundingDirectoryLeavesTheMarkOfTheOneInUse) {
  Used rig;
  DirectoryOptions leftover = rig.options();
  leftover.folder = "/leftover";
  found(rig.disk, leftover.folder, kOwner);
  EXPECT_THROW(vouch(rig.disk, leftover), Refusal);
  rig.expect_whole();
  EXPECT_EQ(rig.proof, Proof::kNewest);
}

// Two tries at a move, each started without its mark. The first copy had three entries.
struct MovedTwice : Moved {
  explicit MovedTwice(uint64_t seed) : Moved(seed) {
    Used earlier(seed);
    const FakeDisk::Image newer = disk.copy("/data");
    disk.restore("/data", earlier.disk.copy("/data"));
    start();
    stop();
    const FakeDisk::Image aside = disk.copy("/data/set-aside");
    disk.restore("/data", newer);
    disk.restore("/data/set-aside", aside);
  }
};

TEST(Vouch, TakesACopyInPlaceThatIsNewerThanOneSetAside) {
  MovedTwice rig(1);
  EXPECT_EQ(vouch(rig.disk, rig.options()), Index{12});
  rig.expect_whole();
}

TEST(Vouch, LeavesTheChoiceOfTwoSetAsideCopiesToTheOperator) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    MovedTwice rig(seed);
    const std::string older = rig.disk.list("/data/set-aside").at(0);
    const bool damaged = seed % 2 == 0;
    if (damaged) rig.edit("/data/segments/0000.seg", [](Bytes& bytes) { bytes[192 + 100] ^= 1; });
    rig.start();
    rig.stop();
    EXPECT_TRUE(mentions(rig.refusal(), older));
    rig.disk.remove(Path("/data/set-aside") / older);
    EXPECT_EQ(rig.refusal().empty(), !damaged);
    if (!damaged) rig.expect_whole();
  }
}

TEST(Vouch, RefusesACopyInPlaceThatIsOlderThanOneSetAside) {
  Moved rig;
  rig.start();
  rig.stop();
  const FakeDisk::Image aside = rig.disk.copy("/data/set-aside");
  rig.disk.restore("/data", Used().disk.copy("/data"));
  rig.disk.restore("/data/set-aside", aside);
  EXPECT_TRUE(mentions(rig.refusal(), "two copies of its files"));
}

TEST(Vouch, RefusesAChangedBitAnywhereInTheLog) {
  for (const char* name : {"0000.seg", "0002.seg"}) {
    for (size_t at = 0; at < 2 * 192; ++at) {
      Moved rig;
      rig.edit(Path("/data/segments") / name, [&](Bytes& bytes) { bytes[at] ^= 4; });
      if (rig.refusal().empty()) rig.expect_whole();  // It was in the padding.
      ASSERT_FALSE(HasFailure()) << name << ", byte " << at;
    }
  }
}

TEST(Vouch, RefusesACopyThatLacksAFileOrPartOfOne) {
  const Path newest = "/data/segments/0002.seg";
  for (const size_t size : {0, 100, 192}) {
    Moved rig;
    rig.edit(newest, [&](Bytes& bytes) { bytes.resize(size); });
    EXPECT_TRUE(mentions(rig.refusal(), "damaged or incomplete")) << size;
  }
  Moved rig;
  rig.disk.remove(newest);
  EXPECT_TRUE(mentions(rig.refusal(), "no record says that it ended there"));
  for (const auto& name : rig.disk.list("/data/segments")) {
    rig.disk.remove(Path("/data/segments") / name);
  }
  EXPECT_TRUE(mentions(rig.refusal(), "holds no log"));
  EXPECT_THROW(vouch(rig.disk, rig.options(), kReaders, ShortLog::kAccept), Refusal);
}

TEST(Vouch, RefusesEveryCutOfTheNewestFileWhateverTheBudget) {
  for (const uint64_t budget : {4 * kKiB, 15 * kKiB, 16 * kKiB, 64 * kKiB}) {
    for (size_t size = 0; size <= 2 * 192; size += 64) {
      for (const size_t padded_to : {size, kKiB}) {
        Moved rig;
        rig.log_bytes = budget;
        rig.edit("/data/segments/0002.seg", [&](Bytes& bytes) {
          bytes.resize(size);
          bytes.resize(padded_to);
        });
        EXPECT_TRUE(mentions(rig.refusal(), "--accept-loss")) << budget << ", " << size;
      }
    }
  }
}

TEST(Vouch, NoticesThatTheNewestFileIsGoneThoughAStrayOneMakesUpTheCount) {
  Moved rig;
  rig.disk.remove("/data/segments/0002.seg");
  rig.edit("/data/segments/.0002.seg.part", [](Bytes& bytes) { bytes.resize(kKiB); });
  EXPECT_TRUE(mentions(rig.refusal(), "--accept-loss"));
}

// The sixth entry begins a segment. Once a start has found it, the replica may act on it.
TEST(Vouch, NoticesThatTheNewestFileIsGoneWhereverThePowerWasCutAsItBegan) {
  size_t found = 0;
  for (uint64_t seed = 0; seed < 80; ++seed) {
    Used rig(seed);
    rig.start();
    rig.commit(4, 5);
    survives(rig, seed % 8, [&] { rig.commit(6, 6); });
    ASSERT_EQ(rig.start(), "");
    rig.stop();
    rig.disk.remove("/marks");
    rig.disk.remove("/data/segments/0001.seg");
    const bool lacks_it = rig.recovered.back() == entry(6);
    found += lacks_it ? 1 : 0;
    EXPECT_EQ(mentions(rig.refusal(), "--accept-loss"), lacks_it) << seed;
  }
  EXPECT_GT(found, 10);
}

// No start comes between the power cut and the copy, to finish what the writer has left.
TEST(Vouch, NoticesThatTheNewestFileIsGoneAfterAPowerCutOnceItWasReported) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    Used rig(seed);
    rig.start();
    rig.commit(4, 6);
    rig.power_cut();
    rig.disk.remove("/marks");
    rig.disk.remove("/data/segments/0001.seg");
    EXPECT_TRUE(mentions(rig.refusal(), "--accept-loss")) << seed;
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

TEST(Marks, FilesThatRanUnderAnotherHaveMovedUntilTheyHaveCaughtUp) {
  for (uint64_t cut = 0, ended = 0; ended == 0; ++cut) {
    Used rig(cut);
    DirectoryOptions elsewhere = rig.options();
    elsewhere.marks_folder = "/second-host";
    elsewhere.memory = std::make_shared<FakeMemory>();
    vouch(rig.disk, elsewhere);
    {
      DataDirectory there(rig.disk, elsewhere);
      SteppedLog log(there.open_log([](auto...) { return true; }).parts);
      append(log, entry(4));
      log.write();
      log.sync();
    }
    ended = survives(rig, cut, [&] { rig.start(); }) ? 1 : 0;
    rig.start();
    ASSERT_EQ(rig.proof, Proof::kMovedWithoutVouch) << cut;
    rig.directory->set_proof(Proof::kNewest);
    rig.start();
    rig.memory->contents.clear();
    rig.start();
    EXPECT_EQ(rig.proof, Proof::kNone);
  }
}

TEST(Vouch, TakesALogOfAnEarlierReleaseOnlyWithAMarkThatEndsWithIt) {
  Used rig;
  write_identity(rig.disk, "/data", {kOwner, Incarnation::kFounder, Stage::kLive, 4});
  rig.edit("/data/segments/0000.seg",
           [](Bytes& bytes) { std::fill(bytes.begin() + 3 * 192, bytes.end(), 0xee); });
  const FakeDisk::Image marks = rig.disk.copy("/marks");
  rig.disk.remove("/marks");
  EXPECT_THROW(vouch(rig.disk, rig.options()), Refusal);
  rig.disk.restore("/marks", marks);
  vouch(rig.disk, rig.options());
  rig.expect_whole();
}

TEST(Vouch, TakesALogOfAnEarlierReleaseThatWasCopiedAfterVacate) {
  for (const size_t frames : {3, 2}) {
    Used rig;
    write_identity(rig.disk, "/data", {kOwner, Incarnation::kFounder, Stage::kLive, 4});
    rig.edit("/data/segments/0000.seg", [frames](Bytes& bytes) {
      std::ranges::fill(std::span(bytes).subspan(frames * 192), 0xee);
    });
    vacate(rig.disk, rig.options());
    rig.disk.remove("/marks");
    EXPECT_EQ(rig.refusal().empty(), frames == 3) << "its mark is at the third";
    if (frames == 3) rig.expect_whole();
  }
}

TEST(Vouch, TakesALogWhoseVacateWasCutShortAndRepeated) {
  bool finished = false;
  for (uint64_t operations = 0; !finished; ++operations) {
    Used rig;
    rig.edit("/data/segments/0000.seg", [](Bytes& bytes) {
      std::ranges::fill(std::span(bytes).subspan(size_t{3} * 192), 0xee);
    });
    rig.disk.fail_after(operations);
    try {
      vacate(rig.disk, rig.options());
      finished = true;
    } catch (const DiskError&) {
      rig.power_cut();
    }
    rig.disk.repair();
    vacate(rig.disk, rig.options());
    rig.disk.remove("/marks");
    ASSERT_EQ(rig.refusal(), "") << "cut after " << operations;
    rig.expect_whole();
  }
}

// Release 0.2.0 sets its files aside if anything follows these fields.
TEST(Vouch, LeavesTheIdentityOfAnEarlierReleaseAsItWas) {
  Used rig;
  replace_file(rig.disk, "/data/identity", Magic::kIdentity,
               encode(kOwner, Incarnation::kFounder, Stage::kLive), kOldestFormat);
  const auto before = rig.disk.copy("/data").at("identity");
  vouch(rig.disk, rig.options());
  rig.expect_whole();
  EXPECT_EQ(rig.disk.copy("/data").at("identity"), before);
}

TEST(Vouch, RemembersThatTheGroupShowedFilesToBeShort) {
  for (const bool set_aside : {false, true}) {
    Moved rig;
    vouch(rig.disk, rig.options());
    DataDirectory(rig.disk, rig.options()).record_lack("it acknowledged more");
    if (set_aside) DataDirectory(rig.disk, rig.options()).rejoin("told to");
    EXPECT_TRUE(mentions(rig.refusal(), "it acknowledged more"));
    vouch(rig.disk, rig.options(), kReaders, ShortLog::kAccept);
    EXPECT_EQ(rig.refusal(), "");
    rig.expect_whole();
  }
}

TEST(Vouch, MissesNoFileOfALogThatHasOutgrownItsBudget) {
  for (const bool whole : {true, false}) {
    Used rig;
    rig.start();
    uint64_t last = 3;
    for (; rig.disk.list("/data/segments").size() < 18; ++last) rig.commit(last + 1, last + 1);
    rig.stop();
    rig.disk.remove("/marks");
    if (whole) {
      vouch(rig.disk, rig.options());
      EXPECT_EQ(rig.start(), "");
      EXPECT_EQ(rig.recovered.back(), entry(last));
    } else {
      rig.disk.remove("/data/segments/0017.seg");
      EXPECT_THROW(vouch(rig.disk, rig.options()), Refusal);
    }
  }
}

TEST(Vouch, MissesNoFileOfALogWhoseBudgetWasLowered) {
  size_t refusals = 0;
  for (size_t lacking = 0; lacking < 16; ++lacking) {
    Used rig;
    rig.log_bytes /= 2;
    rig.start();
    rig.commit(4, 20);
    rig.log->trim(Index{19});
    rig.commit(21, 22);
    rig.stop();
    rig.records.clear();
    const FoundLog log = inspect_log(rig.disk, "/data", "/marks", collect_into(rig.records));
    rig.disk.remove("/marks");
    const std::string name = rig.disk.list("/data/segments").at(lacking);
    rig.disk.remove(Path("/data/segments") / name);
    const bool was_spare = std::ranges::count(log.spare_files, name) > 0;
    ASSERT_EQ(rig.refusal().empty(), was_spare) << name;
    was_spare ? rig.expect_whole() : void(++refusals);
  }
  EXPECT_GE(refusals, 2);
}

TEST(Vouch, RefusesAFileThatWasCutBetweenFramesThoughTheBudgetWasLowered) {
  for (const uint64_t frames : {3, 4}) {
    Used rig;
    rig.start();
    rig.commit(4, 5);
    rig.log_bytes /= 2;
    rig.edit("/data/segments/0000.seg", [&](Bytes& bytes) { bytes.resize(192 * frames); });
    rig.disk.remove("/marks");
    EXPECT_THROW(vouch(rig.disk, rig.options()), Refusal) << frames;
  }
}

// A raised budget lets the old files grow, and a late checkpoint adds new ones.
TEST(Vouch, TellsAGrowingFileFromOneThatWasCutShort) {
  for (const uint64_t factor : {1, 4}) {
    for (uint64_t last = 4; last < 120; ++last) {
      Used rig;
      rig.log_bytes *= factor;
      rig.start();
      std::ranges::copy(rig.commit(4, last), std::back_inserter(rig.records));
      rig.stop();
      rig.disk.remove("/marks");
      ASSERT_NO_THROW(vouch(rig.disk, rig.options())) << factor << ", " << last;
      rig.expect_whole();
    }
  }
}

TEST(Vouch, TakesAGrowingFileThatTheMarkHasMadeWhole) {
  size_t made_whole = 0;
  for (uint64_t last = 1; last < 40; ++last) {
    Rig rig(last, 512);
    rig.log_bytes = 32 * kKiB;
    rig.start();
    Records records = rig.commit(1, 1);
    rig.log_bytes *= 64;
    rig.start();
    std::ranges::copy(rig.commit(2, last), std::back_inserter(records));
    const FakeDisk::Image before = rig.disk.copy("/data");
    append(*rig.log, records.emplace_back(entry(last + 1)));
    rig.log->write();
    rig.log->mark();
    rig.stop();
    rig.disk.restore("/data", before);
    Records seen;
    if (!inspect_log(rig.disk, "/data", "/marks", collect_into(seen)).lacking) continue;
    ++made_whole;
    ASSERT_EQ(rig.start(), "");
    ASSERT_EQ(rig.recovered, records);
    rig.stop();
    rig.disk.remove("/marks");
    EXPECT_NO_THROW(vouch(rig.disk, rig.options())) << last;
  }
  EXPECT_GT(made_whole, 10);
}

TEST(Vouch, TakesABrokenLastWriteOnlyIfTheLossIsAccepted) {
  Moved rig;
  rig.edit("/data/segments/0002.seg", [](Bytes& bytes) { bytes[192 + 100] ^= 1; });
  Records seen;
  EXPECT_NE(inspect_log(rig.disk, "/data", std::nullopt, collect_into(seen)).problem, "");
  EXPECT_TRUE(mentions(rig.refusal(), "--accept-loss"));
  EXPECT_EQ(vouch(rig.disk, rig.options(), kReaders, ShortLog::kAccept), Index{11});
  rig.records.pop_back();
  rig.expect_whole();
}

TEST(Vouch, TakesALogWhoseOlderSegmentsWereWiped) {
  for (const bool with_an_earlier_mark : {false, true}) {
    Used rig;
    const FakeDisk::Image earlier = rig.disk.copy("/marks");
    rig.start();
    rig.log->wipe();
    rig.records = rig.commit(4, 5);
    rig.log->trim(Index{3});
    rig.settle();
    rig.stop();
    rig.disk.remove("/marks");
    if (with_an_earlier_mark) rig.disk.restore("/marks", earlier);
    EXPECT_EQ(vouch(rig.disk, rig.options()), Index{5});
    rig.expect_whole();
  }
}

TEST(Vouch, HeedsTheMarkOfAnOldCopyEvenAfterItWasSetAside) {
  Used rig;
  const FakeDisk::Image old = rig.disk.copy("/data");
  rig.start();
  rig.commit(4, 6);
  rig.stop();
  rig.disk.restore("/data", old);
  EXPECT_THROW(vouch(rig.disk, rig.options()), Refusal);
  EXPECT_TRUE(mentions(rig.start(), "an old copy"));
  rig.stop();
  EXPECT_THROW(vouch(rig.disk, rig.options()), Refusal);
}

TEST(Vouch, PutsBackTheFrameThatOnlyTheMarkHas) {
  MarkAhead rig;
  rig.stop();
  rig.disk.restore("/data", rig.before);
  vouch(rig.disk, rig.options());
  EXPECT_EQ(rig.start(), "");
  EXPECT_EQ(rig.recovered, rig.records);
}

TEST(Vouch, RefusesWhatAStartWouldNotVoteWith) {
  Moved rig;
  VoterReaders readers = kReaders;
  readers.try_start = [](auto...) { return "the checkpoint is damaged"; };
  const FakeDisk::Image before = rig.disk.copy("/");
  EXPECT_THROW(vouch(rig.disk, rig.options(), readers), Refusal);
  EXPECT_EQ(rig.disk.copy("/"), before);
}

// Has set its files aside, and has fetched more entries than they hold.
struct Rejoining : Used {
  Rejoining() : Used(true) {
    disk.remove("/marks");
    start();
    newer = commit(1, 4);
  }

  void name_voter(uint64_t index, Incarnation voter) {
    const std::string text = "voter " + std::to_string(static_cast<uint64_t>(voter));
    newer.push_back({RecordKind::kEntry, Index{index}, text});
    append(*log, newer.back());
    settle();
  }

  Index stop_and_vouch() {
    stop();
    return vouch(disk, options());
  }

  Records newer;
};

TEST(Vouch, BringsBackWhatWasSetAsideThoughEntriesWereFetchedSince) {
  Rejoining rig;
  EXPECT_EQ(rig.stop_and_vouch(), Index{3});
  rig.expect_whole();
}

TEST(Vouch, KeepsTheEntriesThatWereFetchedSince) {
  Rejoining rig;
  rig.stop_and_vouch();
  rig.start();
  Records kept;
  for (const Path& aside : rig.directory->set_aside_folders()) {
    rig.directory->salvage(aside, collect_into(kept));
  }
  EXPECT_EQ(kept, rig.newer);
}

TEST(Vouch, BringsNothingBackWhileTheNewestFilesCannotBeRead) {
  Rejoining rig;
  rig.stop();
  VoterReaders readers = kReaders;
  readers.checkpoint = [](const Path& state) {
    if (state == "/data/state") throw Refusal("the checkpoint is damaged");
    return Voter{};
  };
  EXPECT_THROW(vouch(rig.disk, rig.options(), readers), Refusal);
}

TEST(Vouch, BringsBackTheVoterAfterASecondRejoin) {
  Rejoining rig;
  rig.stop();
  rig.disk.remove("/marks");
  rig.start();
  EXPECT_EQ(rig.stop_and_vouch(), Index{3});
  rig.expect_whole();
  EXPECT_EQ(rig.stop_and_vouch(), Index{3});
  rig.expect_whole();
}

TEST(Vouch, KeepsALifeThatTheGroupHasAdmitted) {
  Rejoining rig;
  rig.name_voter(5, Incarnation::kNone);
  rig.name_voter(6, rig.directory->incarnation());
  EXPECT_EQ(rig.stop_and_vouch(), Index{6});
  EXPECT_EQ(rig.start(), "");
  EXPECT_EQ(rig.recovered, rig.newer);
}

TEST(Vouch, KeepsOneThatOnlyItsCheckpointNames) {
  Rejoining rig;
  const Voter admitted{Index{2}, rig.directory->incarnation()};
  rig.stop();
  VoterReaders readers = kReaders;
  readers.checkpoint = [&](const Path& state) {
    return state == "/data/state" ? admitted : Voter{};
  };
  EXPECT_EQ(vouch(rig.disk, rig.options(), readers), Index{4});
  EXPECT_EQ(rig.start(), "");
  EXPECT_EQ(rig.recovered, rig.newer);
}

TEST(Vouch, RefusesFilesThatTheGroupHasGivenUp) {
  Rejoining rig;
  rig.name_voter(5, Incarnation::kNone);
  EXPECT_THROW(rig.stop_and_vouch(), Refusal);
  EXPECT_EQ(rig.start(), "");
  EXPECT_EQ(rig.recovered, rig.newer);
  rig.commit(5, 5);  // A later leader overwrites that change.
  EXPECT_EQ(rig.stop_and_vouch(), Index{3});
}

TEST(Vouch, RefusesARunningAnEmptyOrAnotherReplica) {
  Used rig;
  DirectoryOptions another = rig.options();
  ++another.owner.replica;
  EXPECT_THROW(vouch(rig.disk, another), Refusal);
  rig.start();
  EXPECT_THROW(vouch(rig.disk, rig.options()), Refusal);
  rig.stop();
  rig.disk.remove("/data");
  EXPECT_THROW(vouch(rig.disk, rig.options()), Refusal);
  rig.start();
  rig.stop();
  EXPECT_THROW(vouch(rig.disk, rig.options()), Refusal);
}

}  // namespace
}  // namespace tessera::storage
