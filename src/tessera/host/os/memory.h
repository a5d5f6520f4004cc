#pragma once

#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <string>

namespace tessera::os {

// The lowest memory limit on this process's control groups and those above them. A container sees
// its own group at the top, whatever path it is told.
inline uint64_t memory_limit_bytes(const std::filesystem::path& memberships = "/proc/self/cgroup",
                                   const std::filesystem::path& top = "/sys/fs/cgroup") {
  uint64_t lowest = UINT64_MAX;
  const auto heed = [&](const std::filesystem::path& root, std::filesystem::path group,
                        const char* file) {
    for (;; group = group.parent_path()) {
      uint64_t limit = 0;  // No limit reads "max".
      if (std::ifstream(root / group.relative_path() / file) >> limit) {
        lowest = std::min(lowest, limit);
      }
      if (!group.has_relative_path()) return;
    }
  };
  std::ifstream lines(memberships);
  std::string number;
  std::string controllers;
  std::string group;
  while (getline(lines, number, ':') && getline(lines, controllers, ':') && getline(lines, group)) {
    if (controllers == "memory") heed(top / "memory", group, "memory.limit_in_bytes");
    if (!controllers.empty()) continue;
    for (const char* file : {"memory.max", "memory.high"}) heed(top, group, file);
  }
  return lowest;
}

// The machine's memory, or less in a container or a service with a limit.
inline uint64_t usable_memory_bytes() {
  return std::min<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE), memory_limit_bytes());
}

}  // namespace tessera::os
