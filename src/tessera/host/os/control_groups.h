// The limits that a container or a service manager has set. The lowest on the way from this
// process's control group to the top holds.
#pragma once

#include <cstdint>
#include <filesystem>

namespace tessera::os {

// Both give UINT64_MAX if there is no limit.
uint64_t memory_limit_bytes(const std::filesystem::path& memberships = "/proc/self/cgroup",
                            const std::filesystem::path& top = "/sys/fs/cgroup");
// The quota of processor time, rounded up to whole cores.
uint64_t core_limit(const std::filesystem::path& memberships = "/proc/self/cgroup",
                    const std::filesystem::path& top = "/sys/fs/cgroup");

}  // namespace tessera::os
