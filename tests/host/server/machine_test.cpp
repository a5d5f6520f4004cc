// What a replica learns about its machine: where a mark is safe, and how much memory there is.
#include <gtest/gtest.h>

#include <map>

#include "host/config/scratch.h"
#include "tessera/host/config/text_file.h"
#include "tessera/host/os/memory.h"
#include "tessera/host/server/marks_folder.h"

namespace tessera::server {
namespace {

namespace fs = std::filesystem;

std::string best(const fs::path& data, const std::vector<fs::path>& candidates) {
  const auto find_volume = [](const fs::path& folder) {
    const std::map<fs::path, Volume> mounts{{"home", {2, true, true}},
                                            {"data", {3, true, true}},
                                            {"memory", {4, true, false}},
                                            {"locked", {5, false, true}}};
    const auto mount = folder == "/" ? mounts.end() : mounts.find(*++folder.begin());
    return mount == mounts.end() ? Volume{1, true, true} : mount->second;
  };
  return best_marks_folder(data, candidates, find_volume).value_or("none");
}

TEST(MarksFolder, IsOffTheDatasVolumeUnlessThatIsTheSystems) {
  EXPECT_EQ(best("/data/g0-r0", {"/home/marks", "/var/marks"}), "/home/marks");
  EXPECT_EQ(best("/home/g0-r0", {"/home/marks", "/var/marks"}), "/var/marks");
  EXPECT_EQ(best("/srv/g0-r0", {"/var/marks", "/home/marks"}), "/var/marks");
  EXPECT_EQ(best("/home/g0-r0", {"/locked/marks", "/home/marks"}), "/home/marks");
}

TEST(MarksFolder, MustLastBeWritableAndLieOutsideTheData) {
  EXPECT_EQ(best("/srv", {"/memory/marks", "/locked/marks", "/srv/marks"}), "none");
}

TEST(MarksFolder, RealVolumes) {
  const Scratch scratch;
  EXPECT_TRUE(volume_of(scratch / "not/yet/made").writable);
  EXPECT_EQ(volume_of(scratch / "not/yet/made").device, volume_of(scratch.path()).device);
  config::replace_text(scratch / "file", "");
  EXPECT_FALSE(volume_of(scratch / "file/marks").writable);
  EXPECT_FALSE(volume_of("/dev/shm/marks").lasting);
}

uint64_t limit_with(std::string_view memberships, const std::map<std::string, std::string>& files,
                    decltype(&os::core_limit) read = os::memory_limit_bytes) {
  const Scratch scratch;
  config::replace_text(scratch / "memberships", memberships);
  for (const auto& [name, text] : files) {
    fs::create_directories((scratch / name).parent_path());
    config::replace_text(scratch / name, text + '\n');
  }
  return read(scratch / "memberships", scratch.path());
}

TEST(MemoryLimit, IsTheLowestOnTheWayToTheTop) {
  EXPECT_EQ(limit_with("0::/\n", {{"memory.max", "max"}}), UINT64_MAX);
  EXPECT_EQ(limit_with("0::/\n", {{"memory.max", "512"}}), 512);
  EXPECT_EQ(limit_with("0::/a/b\n", {{"a/b/memory.max", "max"}, {"a/memory.max", "300"}}), 300);
  EXPECT_EQ(limit_with("0::/a\n", {{"a/memory.max", "300"}, {"a/memory.high", "200"}}), 200);
  EXPECT_EQ(limit_with("5:cpu:/x\n4:memory:/docker/id\n0::/\n",
                       {{"memory/memory.limit_in_bytes", "700"}}),
            700);
  EXPECT_EQ(limit_with("", {}), UINT64_MAX);
}

TEST(CoreLimit, IsTheLowestQuotaRoundedUp) {
  EXPECT_EQ(limit_with("0::/\n", {{"cpu.max", "max 100000"}}, os::core_limit), UINT64_MAX);
  EXPECT_EQ(limit_with("0::/\n", {{"cpu.max", "5000 100000"}}, os::core_limit), 1);
  EXPECT_EQ(limit_with("0::/a/b\n", {{"a/b/cpu.max", "800 100"}, {"a/cpu.max", "250 100"}},
                       os::core_limit),
            3);
  for (const auto& [quota, cores] : {std::pair("200", uint64_t{2}), std::pair("-1", UINT64_MAX)}) {
    EXPECT_EQ(limit_with("6:cpuset:/\n5:cpu,cpuacct:/docker/id\n",
                         {{"cpu/cpu.cfs_quota_us", quota}, {"cpu/cpu.cfs_period_us", "100"}},
                         os::core_limit),
              cores);
  }
}

}  // namespace
}  // namespace tessera::server
