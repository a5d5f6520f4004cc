#include "host/storage/rig.h"
#include "tessera/base/codec.h"
#include "tessera/host/storage/mark.h"

namespace tessera::storage {
namespace {

class Directory : public testing::Test, public Rig {
 protected:
  void expect_refusal(const DirectoryOptions& wanted, std::string_view cause) {
    const FakeDisk::Image before = disk.copy("/");
    try {
      const DataDirectory refused(disk, wanted);
      ADD_FAILURE() << "it opened";
    } catch (const Refusal& refusal) {
      EXPECT_NE(std::string(refusal.what()).find(cause), std::string::npos) << refusal.what();
    }
    EXPECT_EQ(disk.copy("/"), before);
  }

  void expect_rejoin(std::string_view cause) {
    const std::string reason = start();
    EXPECT_NE(reason.find(cause), std::string::npos) << reason;
    const Incarnation incarnation = directory->incarnation();
    EXPECT_GT(incarnation, Incarnation::kFounder);
    EXPECT_EQ(start(), "");
    EXPECT_EQ(directory->incarnation(), incarnation);
    EXPECT_TRUE(recovered.empty());
  }

  void run_then_restore(const FakeDisk::Image& image) {
    start();
    commit(10, 10);
    stop();
    disk.restore("/data", image);
  }
};

TEST_F(Directory, AFounderIsOneSmallFileAndStaysAFounder) {
  EXPECT_EQ(disk.list("/data"), std::vector<std::string>{"identity"});
  EXPECT_LE(disk.bytes_under("/data"), disk.block_bytes());
  for (int i = 0; i < 2; ++i) {
    EXPECT_EQ(start(), "");
    EXPECT_EQ(directory->incarnation(), Incarnation::kFounder);
  }
}

TEST_F(Directory, RefusesToFoundTwice) { EXPECT_THROW(found(disk, "/data", kOwner), Refusal); }

TEST_F(Directory, RefusesASecondProcess) {
  start();
  expect_refusal(options(), "in use");
}

TEST_F(Directory, RefusesAnotherReplicaGroupOrCluster) {
  for (const Owner& owner : {Owner{{1, 2}, 3, 0}, Owner{{1, 2}, 0, 4}, Owner{{9, 2}, 3, 4}}) {
    DirectoryOptions wanted = options();
    wanted.owner = owner;
    expect_refusal(wanted, "belongs to replica 4 of group 3");
  }
}

TEST_F(Directory, RefusesANewerFormat) {
  edit("/data/identity", [](Bytes& bytes) {
    Envelope envelope;
    std::memcpy(&envelope, bytes.data(), sizeof envelope);
    ++bytes[offsetof(Envelope, version)];
    const Checksum checksum =
        checksum_of(ByteView(bytes).first(envelope.size).subspan(sizeof(Checksum)));
    std::memcpy(bytes.data(), &checksum, sizeof checksum);
  });
  expect_refusal(options(), "in format " + std::to_string(kFormatVersion + 1));
}

TEST_F(Directory, RefusesAMarkInsideTheDataDirectory) {
  DirectoryOptions wanted = options();
  wanted.marks_folder = "/other/../data/marks/";
  expect_refusal(wanted, "must lie outside");
}

TEST_F(Directory, AFlippedVersionIsDamageAndNotANewerFormat) {
  disk.flip_bit("/data/identity", offsetof(Envelope, version) * 8 + 1);
  expect_rejoin("identity file is damaged");
}

TEST_F(Directory, AnEmptyOneNeverFounds) {
  disk.remove("/data");
  expect_rejoin("empty");
}

TEST_F(Directory, RejoinsWithoutItsMark) {
  start();
  disk.remove("/marks");
  expect_rejoin("is missing");
}

TEST_F(Directory, RejoinsFromACopyThatIsOneWriteOld) {
  start();
  commit(1, 3);
  run_then_restore(disk.copy("/data"));
  expect_rejoin("its mark is at write 4");
}

TEST_F(Directory, RejoinsFromTheFoundingCopy) {
  run_then_restore(disk.copy("/data"));
  expect_rejoin("before its first start");
}

TEST_F(Directory, RejoinsFromAnEarlierIncarnation) {
  start();
  commit(1, 30);
  const FakeDisk::Image founder = disk.copy("/data");
  log.reset();
  directory->rejoin("told to");
  run_then_restore(founder);
  expect_rejoin("another incarnation");
}

TEST_F(Directory, AnOldMarkDoesNotStopARecycledLog) {
  start();
  const FakeDisk::Image marks = disk.copy("/marks");
  for (uint64_t index = 1; index < 200; ++index) {
    log->trim(Index{index - 1});
    commit(index, index);
  }
  stop();
  disk.restore("/marks", marks);
  ASSERT_EQ(start(), "");
  EXPECT_EQ(recovered.back(), entry(199));
}

TEST_F(Directory, KeepsOldFilesAsideUntilTheyAreDropped) {
  start();
  commit(1, 3);
  log.reset();
  disk.restore("/data/state", {{"table", Bytes{1}}});
  disk.restore("/data/notes", {{"mine", Bytes{2}}});
  const FakeDisk::Image segments = disk.copy("/data/segments");
  directory->rejoin("told to");
  const Path aside = Path("/data/set-aside") / disk.list("/data/set-aside").at(0);
  EXPECT_EQ(disk.copy(aside / "segments"), segments);
  EXPECT_TRUE(disk.exists(aside / "state/table"));
  EXPECT_FALSE(disk.exists(directory->state_folder()));
  directory->drop(aside);
  EXPECT_EQ(disk.list("/data"),
            (std::vector<std::string>{"identity", "notes", "segments", "spare-identity"}));
}

TEST_F(Directory, InspectionNeedsAStoppedReplicaAndChangesNothing) {
  start();
  const Records records = commit(1, 8);
  Records seen;
  EXPECT_THROW(inspect_log(disk, "/data", "/marks", collect_into(seen)), Refusal);
  stop();
  const FakeDisk::Image before = disk.copy("/");
  EXPECT_EQ(inspect_log(disk, "/data", "/marks", collect_into(seen)).problem, "");
  EXPECT_EQ(seen, records);
  EXPECT_EQ(disk.copy("/"), before);
}

}  // namespace
}  // namespace tessera::storage
