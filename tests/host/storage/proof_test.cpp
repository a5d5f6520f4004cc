// The record in the machine's memory, which says that a disk is its newest.
#include <random>

#include "host/storage/rig.h"
#include "tessera/host/storage/real_memory.h"

namespace tessera::storage {
namespace {

struct Proven : Rig {
  struct Snapshot {
    FakeDisk::Image data;
    FakeDisk::Image marks;
  };

  explicit Proven(uint64_t seed = 1, size_t block_bytes = 64) : Rig(seed, block_bytes) {
    start();
    commit(1, 3);
  }

  Snapshot snapshot() { return {disk.copy("/data"), disk.copy("/marks")}; }
  void restore(const Snapshot& snapshot) {
    stop();
    disk.restore("/data", snapshot.data);
    disk.restore("/marks", snapshot.marks);
  }
  Proof restart() {
    EXPECT_EQ(start(), "");
    return proof;
  }
};

TEST(Proofs, OutlastAProcessButNotItsMachine) {
  Proven rig;
  EXPECT_EQ(rig.proof, Proof::kNewest);
  EXPECT_EQ(rig.restart(), Proof::kNewest);
  rig.stop();
  rig.memory->contents.clear();
  EXPECT_EQ(rig.restart(), Proof::kNone);
}

TEST(Proofs, ComeBackOnlyAtTheReplicasWord) {
  Proven rig;
  rig.memory->contents.clear();
  rig.restart();
  rig.commit(4, 6);
  EXPECT_EQ(rig.restart(), Proof::kNone);
  rig.directory->set_proof(Proof::kNewest);
  rig.commit(7, 8);
  EXPECT_EQ(rig.restart(), Proof::kNewest);
}

// With large blocks the mark carries the frame.
TEST(Proofs, DoNotCoverADiskThatIsOneWriteOld) {
  for (const size_t block_bytes : {64, 512}) {
    Proven rig(1, block_bytes);
    const auto earlier = rig.snapshot();
    rig.commit(4, 4);
    rig.restore(earlier);
    EXPECT_EQ(rig.restart(), Proof::kNone);
    EXPECT_EQ(rig.restart(), Proof::kNone);
  }
}

TEST(Proofs, DoNotCoverALongerLogThatWasGivenUp) {
  Proven rig;
  const auto earlier = rig.snapshot();
  rig.commit(4, 9);
  const auto longer = rig.snapshot();
  rig.restore(earlier);
  rig.restart();
  rig.directory->set_proof(Proof::kNewest);
  rig.commit(4, 4);
  rig.restore(longer);
  EXPECT_EQ(rig.restart(), Proof::kNone);
}

TEST(Proofs, OutlastWritesThatAreCutShortAnywhere) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    Proven rig(seed, seed % 2 == 0 ? 64 : 512);
    rig.disk.fail_after(seed / 4 % 12);
    EXPECT_THROW(rig.commit(4, 20), DiskError);
    seed % 4 < 2 ? rig.power_cut() : rig.stop();
    rig.disk.repair();
    EXPECT_EQ(rig.restart(), Proof::kNewest) << seed;
  }
}

TEST(RealMemory, KeepsItsBytesForTheNextProcessOfTheSameReplica) {
  std::random_device random;
  const Owner owner{{random(), random()}, 0, 0};
  EXPECT_EQ(open_memory(owner)->read(), Bytes());
  open_memory(owner)->write(Bytes{1, 2, 3});
  EXPECT_EQ(open_memory(owner)->read(), (Bytes{1, 2, 3}));
  std::filesystem::remove(memory_file(owner));
  std::filesystem::create_symlink("elsewhere", memory_file(owner));
  EXPECT_THROW(open_memory(owner), Refusal);
  std::filesystem::remove(memory_file(owner));
}

}  // namespace
}  // namespace tessera::storage
