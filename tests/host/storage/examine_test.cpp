// What a recovery learns about a stopped replica's files.
#include "tessera/host/storage/examine.h"

#include "host/storage/rig.h"
#include "tessera/host/storage/directory_parts.h"

namespace tessera::storage {
namespace {

// A stopped replica with twelve entries in three segments, and a copy from when it had three.
struct Stopped : Rig {
  explicit Stopped(uint64_t seed = 1) : Rig(seed) {
    disk.record_births();
    start();
    records = commit(1, 3);
    early = disk.copy("/data");
    std::ranges::copy(commit(4, 12), std::back_inserter(records));
    stop();
  }

  // Of the last of its logs, which is the oldest. Its records go to `recovered`.
  std::string doubt() {
    stop();
    recovered.clear();
    const FakeDisk::Image before = disk.copy("/");
    const Examined found =
        examine(disk, options(), logs_in(disk, "/data").back(), collect_into(recovered));
    EXPECT_EQ(disk.copy("/"), before);
    return found.doubt;
  }

  Records records;
  FakeDisk::Image early;
};

TEST(Examine, HasNoDoubtOfALogThatReachesItsOwnMark) {
  Stopped rig;
  EXPECT_EQ(rig.doubt(), "");
  EXPECT_EQ(rig.recovered, rig.records);
}

TEST(Examine, ReadsACopyWholeAndDoubtsIt) {
  for (const bool with_its_mark : {false, true}) {
    Stopped rig;
    rig.disk.restore("/marks", with_its_mark ? rig.disk.copy("/marks") : FakeDisk::Image{});
    EXPECT_NE(rig.doubt().find(with_its_mark ? "is a copy" : "is missing"), std::string::npos);
    EXPECT_EQ(rig.recovered, rig.records);
  }
}

TEST(Examine, DoubtsAMarkWhileItHasAHardLink) {
  Stopped rig;
  rig.disk.link(mark_in_use(rig.disk, rig.options()), "/linked.mark");
  EXPECT_NE(rig.doubt().find("hard link"), std::string::npos);
  EXPECT_EQ(rig.recovered, rig.records);
  rig.disk.remove("/linked.mark");
  EXPECT_EQ(rig.doubt(), "");
}

TEST(Examine, ReadsAnOldCopyAsFarAsItGoesAndDoubtsIt) {
  Stopped rig;
  rig.disk.restore("/data", rig.early);
  EXPECT_NE(rig.doubt().find("an old copy"), std::string::npos);
  EXPECT_EQ(rig.recovered.size(), 3);
}

TEST(Examine, DoubtsALogWhereverItsNewestFileWasCut) {
  for (size_t size = 0; size < 2 * 192; size += 64) {
    Stopped rig;
    rig.edit("/data/segments/0002.seg", [size](Bytes& bytes) { bytes.resize(size); });
    EXPECT_NE(rig.doubt(), "") << size;
  }
}

TEST(Examine, DoubtsALogWithAChangedBitUnlessThatIsInThePadding) {
  for (const char* name : {"0000.seg", "0002.seg"}) {
    for (size_t at = 0; at < 2 * 192; ++at) {
      Stopped rig;
      rig.edit(Path("/data/segments") / name, [at](Bytes& bytes) { bytes[at] ^= 4; });
      ASSERT_TRUE(!rig.doubt().empty() || rig.recovered == rig.records) << name << ", " << at;
    }
  }
}

TEST(Examine, RemembersThatTheGroupShowedALogToBeShort) {
  Stopped rig;
  DataDirectory(rig.disk, rig.options()).record_lack("it acknowledged more");
  EXPECT_EQ(rig.doubt(), "it acknowledged more");
}

TEST(Examine, FindsWhatWasSetAsideWhereverThePowerWasCut) {
  bool rejoined = false;
  for (uint64_t operations = 0; !rejoined; ++operations) {
    Stopped rig(operations);
    rig.disk.remove("/marks");
    rig.disk.sync_folder("/");
    rig.disk.fail_after(operations);
    try {
      rig.start();
      rejoined = true;
    } catch (const DiskError&) {
    }
    rig.power_cut();
    EXPECT_NE(rig.doubt(), "");
    ASSERT_EQ(rig.recovered, rig.records) << operations;
  }
}

TEST(Examine, FindsNoLogInAnUnusedOrAnEmptyDirectory) {
  Rig rig;
  EXPECT_TRUE(logs_in(rig.disk, "/data").empty());
  EXPECT_TRUE(logs_in(rig.disk, "/nowhere").empty());
}

}  // namespace
}  // namespace tessera::storage
