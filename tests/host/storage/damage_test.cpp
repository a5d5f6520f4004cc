// Each way in which a log can be damaged, before its mark and after it.
#include "host/storage/rig.h"
#include "tessera/host/storage/mark.h"

namespace tessera::storage {
namespace {

constexpr size_t kFrameBytes = 192;
constexpr size_t kBlockBytes = 64;

Path segment(int file) { return "/data/segments/000" + std::to_string(file) + ".seg"; }

// Thirteen writes: five in file 0, five in file 1 and three in file 2.
class Damage : public testing::Test, public Rig {
 protected:
  void SetUp() override {
    ASSERT_EQ(start(), "");
    records_ = commit(1, 13);
  }

  void expect_rejoin(std::string_view cause) {
    const std::string reason = start();
    EXPECT_NE(reason.find(cause), std::string::npos) << reason;
    EXPECT_NE(directory->incarnation(), Incarnation::kFounder);
    EXPECT_TRUE(recovered.empty());
  }

  void expect_intact() {
    EXPECT_EQ(start(), "");
    EXPECT_EQ(recovered, records_);
  }

  void write_unmarked(const Record& record) {
    append(*log, record);
    log->write();
    log->sync();
  }

  Bytes contents(const Path& file) {
    return disk.copy(file.parent_path())[file.filename()].value_or(Bytes());
  }

  Records records_;
};

TEST_F(Damage, EveryFlippedBitIsFoundOrHarmless) {
  stop();
  const FakeDisk::Image data = disk.copy("/data");
  const FakeDisk::Image marks = disk.copy("/marks");
  for (int file = 0; file < 3; ++file) {
    for (size_t byte = 0; byte < kKiB; ++byte) {
      disk.flip_bit(segment(file), byte * 8 + byte % 8);
      const bool in_use = byte / kFrameBytes < (file < 2 ? 5 : 3) &&
                          byte % kFrameBytes < kFrameOverheadBytes + 3 + 100;
      ASSERT_EQ(start().empty(), !in_use) << file << ' ' << byte;
      ASSERT_EQ(recovered, in_use ? Records() : records_);
      stop();
      disk.restore("/data", data);
      disk.restore("/marks", marks);
    }
  }
}

TEST_F(Damage, BadChecksumInTheLastMarkedWriteIsNotATornTail) {
  disk.flip_bit(segment(2), (2 * kFrameBytes + 100) * 8);
  expect_rejoin("ends at write 12 (0002.seg, byte 384), but its mark is at write 13");
}

TEST_F(Damage, LengthFarPastTheFile) {
  disk.flip_bit(segment(1), (kFrameBytes + offsetof(Envelope, size)) * 8 + 62);
  expect_rejoin("damaged after write 6");
}

TEST_F(Damage, ZeroedBlock) {
  edit(segment(0), [](Bytes& bytes) { std::fill_n(&bytes[kFrameBytes], kBlockBytes, 0); });
  expect_rejoin("damaged after write 1");
}

TEST_F(Damage, SwappedWrites) {
  edit(segment(2), [](Bytes& bytes) {
    std::swap_ranges(&bytes[kFrameBytes], &bytes[2 * kFrameBytes], &bytes[2 * kFrameBytes]);
  });
  expect_rejoin("ends at write 11");
}

TEST_F(Damage, WriteThatLandedInAnotherSegment) {
  const Bytes other = contents(segment(0));
  edit(segment(1),
       [&](Bytes& bytes) { std::copy_n(&other[kFrameBytes], kFrameBytes, &bytes[kFrameBytes]); });
  expect_rejoin("damaged after write 6");
}

TEST_F(Damage, WriteThatTheDiskDropped) {
  const Bytes before = contents(segment(2));
  commit(14, 20);
  edit(segment(2), [&](Bytes& bytes) { bytes = before; });
  expect_rejoin("damaged after write 13");
}

TEST_F(Damage, TruncatedSegment) {
  edit(segment(1), [](Bytes& bytes) { bytes.resize(2 * kFrameBytes + 10); });
  expect_rejoin("damaged after write 7");
}

TEST_F(Damage, MissingOldestSegmentIsNotATrim) {
  disk.remove(segment(0));
  expect_rejoin("segment 1 of the log is missing");
}

TEST_F(Damage, MissingMiddleSegment) {
  disk.remove(segment(1));
  expect_rejoin("segment 2 of the log is missing");
}

TEST_F(Damage, MissingNewestSegment) {
  disk.remove(segment(2));
  expect_rejoin("ends at write 10");
}

TEST_F(Damage, MissingSegmentsFolder) {
  disk.remove("/data/segments");
  expect_rejoin("segments are missing");
}

TEST_F(Damage, DuplicatedSegment) {
  edit(segment(5), [&](Bytes& bytes) { bytes = contents(segment(1)); });
  expect_rejoin("holds segment 2");
}

TEST_F(Damage, SegmentOfAnotherRun) {
  Rig other(2);
  other.start();
  other.commit(1, 13);
  edit(segment(1), [&](Bytes& bytes) {
    bytes = other.disk.copy("/data/segments")["0001.seg"].value_or(Bytes());
  });
  expect_rejoin("damaged after write 5");
}

TEST_F(Damage, RecordThatTheReplicaRejects) {
  stop();
  const OpenedLog opened = DataDirectory(disk, options()).open_log([](auto, Index index, auto) {
    return index != Index{7};
  });
  EXPECT_FALSE(opened.parts);
  EXPECT_EQ(opened.problem, "a record makes no sense in write 7 of the log (0001.seg, byte 192)");
}

TEST_F(Damage, OldCopyWithAsManyWritesButOtherOnes) {
  const FakeDisk::Image common = disk.copy("/data");
  write_unmarked(entry(14));
  const FakeDisk::Image fork = disk.copy("/data");
  stop();
  disk.restore("/data", common);
  expect_intact();
  commit(15, 15);
  stop();
  disk.restore("/data", fork);
  expect_rejoin("not the one that its mark saw");
}

TEST_F(Damage, TornWriteAfterTheMarkIsDroppedAndReported) {
  write_unmarked(entry(14));
  disk.flip_bit(segment(2), (3 * kFrameBytes + 100) * 8);
  expect_intact();
  EXPECT_TRUE(torn_tail);
}

TEST_F(Damage, WriteBehindATornOneNeverComesBack) {
  write_unmarked(entry(14));
  write_unmarked(entry(15));
  disk.flip_bit(segment(2), (3 * kFrameBytes + 100) * 8);
  expect_intact();
  records_.push_back(commit(14, 14).front());
  expect_intact();
  EXPECT_FALSE(torn_tail);
}

TEST_F(Damage, MissingSpareSegmentIsLaidOutAgain) {
  disk.remove(segment(7));
  expect_intact();
  EXPECT_EQ(disk.bytes_under("/data/segments"), log_bytes);
}

TEST_F(Damage, EitherHalfOfTheMarkMayBeTorn) {
  for (const size_t byte : {30, 128 + 30}) {
    disk.flip_bit(mark_file("/marks", kOwner), byte * 8);
    expect_intact();
    start();
  }
}

TEST_F(Damage, BothHalvesOfTheMark) {
  for (const size_t byte : {30, 128 + 30}) disk.flip_bit(mark_file("/marks", kOwner), byte * 8);
  expect_rejoin("is damaged");
}

}  // namespace
}  // namespace tessera::storage
