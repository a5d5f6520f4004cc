#include "tessera/host/storage/real_disk.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include "tessera/host/os/descriptor.h"

namespace tessera::storage {
namespace {

// XFS leaves blocks past the end of a file that was appended to twice, and frees them minutes
// later. A file in memory can be given such blocks, and lose them, on any machine.
TEST(RealDisk, KeepsItsReserveWhenTheFileSystemTakesBackBlocksOfItsOwn) {
  const os::Descriptor memory(memfd_create("appended", MFD_CLOEXEC), "memfd_create");
  const auto guess = [&memory](int mode) {
    return fallocate(memory.get(), FALLOC_FL_KEEP_SIZE | mode, 4 * kMiB, 4 * kMiB);
  };
  ASSERT_EQ(guess(0), 0);
  RealDisk disk;
  const auto file = disk.open("/proc/self/fd/" + std::to_string(memory.get()));
  file->reserve();

  ASSERT_EQ(guess(FALLOC_FL_PUNCH_HOLE), 0);
  EXPECT_NO_THROW(file->sync());
  ASSERT_EQ(ftruncate(memory.get(), 0), 0);  // As a program does that copies over it.
  EXPECT_THROW(file->sync(), DiskError);
}

}  // namespace
}  // namespace tessera::storage
