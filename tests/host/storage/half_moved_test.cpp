// Directories as release 0.4.0 left them, before, in and after a move.
#include "host/storage/rig.h"
#include "tessera/compat/wire/lines.h"
#include "tessera/host/storage/examine.h"
#include "tessera/host/storage/files.h"
#include "tessera/host/storage/mark.h"
#include "tessera/replication/wire/entry.h"

namespace tessera::storage {
namespace {

constexpr uint64_t kSecondLine = uint64_t{1} << 44;
constexpr wire::Stay kMoved{kOwner.replica, Incarnation::kFounder, kSecondLine + 7, 9};
constexpr wire::Stay kDeed{kOwner.replica,
                           Incarnation{~static_cast<uint64_t>(Incarnation::kFounder)}, kSecondLine,
                           wire::lines::kDeedRun};

struct InFormat5 : Rig {
  explicit InFormat5(std::vector<wire::Stay> stays = {}) {
    write_identity(disk, "/data", {kOwner, Incarnation::kFounder, Stage::kFounded, 5});
    start();
    commit(1, 3);
    const Bytes vote = wire::encode_vote({.stays = std::move(stays)}, 5);
    append(*log, {RecordKind::kVote, {}, std::string(text_of(vote))});
    settle();
    stop();
  }

  void expect_refusal(std::string_view sign) {
    const FakeDisk::Image before = disk.copy("/");
    try {
      start();
      ADD_FAILURE() << "it started";
    } catch (const Refusal& refusal) {
      EXPECT_NE(std::string(refusal.what()).find("tessera recover"), std::string::npos);
    }
    const Examined found =
        examine(disk, options(), logs_in(disk, "/data").at(0), collect_into(recovered));
    EXPECT_NE(found.doubt.find(sign), std::string::npos) << found.doubt;
    EXPECT_EQ(std::ranges::count(recovered, entry(3)), 1);
    EXPECT_EQ(disk.copy("/"), before);
  }

  Path mark = mark_file("/marks", kOwner);
};

TEST(HalfMoved, AVacatedHostIsRefusedUntilItsDirectoryIsEmptied) {
  InFormat5 rig;
  constexpr uint8_t kVacatedVersion = 5;
  const auto mark = rig.disk.open(rig.mark);
  write_wrapped(*mark, 256, Magic::kMark, encode(Birth{}), rig.disk.block_bytes(), kVacatedVersion);
  mark->sync();
  rig.expect_refusal("vacate");
  rig.disk.remove("/data");
  EXPECT_EQ(rig.start(), "the data directory is empty");
}

TEST(HalfMoved, ACopyThatHasYetToCatchUpIsRefused) {
  InFormat5 rig({kMoved, kDeed});
  rig.disk.create(Path(rig.mark).replace_extension("0000000000000001.moved"));
  rig.expect_refusal("yet to catch up");
}

TEST(HalfMoved, FilesThatKnowOfTheirSuccessorAreRefused) {
  wire::Stay hearsay = kMoved;
  hearsay.run = 0;
  wire::Stay claim = kDeed;
  --claim.number;
  InFormat5({hearsay}).expect_refusal("taken its place");
  InFormat5({kMoved}).expect_refusal("taken its place");
  InFormat5({kMoved, claim}).expect_refusal("taken its place");
}

TEST(HalfMoved, ACopyWhoseMoveHasEndedKeepsItsVoteAndLosesItsNotes) {
  InFormat5 rig({kMoved, kDeed});
  const std::array notes{Path("/data/log-end"), Path(rig.mark).replace_extension("idle")};
  for (const Path& note : notes) rig.disk.create(note);
  EXPECT_EQ(rig.start(), "");
  for (const Path& note : notes) EXPECT_FALSE(rig.disk.exists(note));
}

}  // namespace
}  // namespace tessera::storage
