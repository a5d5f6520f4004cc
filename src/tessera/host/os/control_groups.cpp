#include "tessera/host/os/control_groups.h"

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

namespace tessera::os {
namespace {

namespace fs = std::filesystem;

// In both versions of the kernel's interface. A container sees its own group at the top, whatever
// path it is told.
std::vector<fs::path> folders_of(const std::string& controller, const fs::path& memberships,
                                 const fs::path& top) {
  std::vector<fs::path> folders;
  std::ifstream lines(memberships);
  const std::string sought = ',' + controller + ',';
  std::string number;
  std::string controllers;
  std::string name;
  while (getline(lines, number, ':') && getline(lines, controllers, ':') && getline(lines, name)) {
    if (!controllers.empty() && (',' + controllers + ',').find(sought) == std::string::npos)
      continue;
    const fs::path root = controllers.empty() ? top : top / controller;
    for (fs::path group = name;; group = group.parent_path()) {
      folders.push_back(root / group.relative_path());
      if (!group.has_relative_path()) break;
    }
  }
  return folders;
}

}  // namespace

uint64_t memory_limit_bytes(const fs::path& memberships, const fs::path& top) {
  uint64_t lowest = UINT64_MAX;
  for (const fs::path& folder : folders_of("memory", memberships, top)) {
    for (const char* file : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      uint64_t limit = 0;  // No limit reads "max".
      if (std::ifstream(folder / file) >> limit) lowest = std::min(lowest, limit);
    }
  }
  return lowest;
}

uint64_t core_limit(const fs::path& memberships, const fs::path& top) {
  uint64_t lowest = UINT64_MAX;
  for (const fs::path& folder : folders_of("cpu", memberships, top)) {
    int64_t quota = 0;  // No limit reads "max", or -1.
    int64_t period = 0;
    if (!(std::ifstream(folder / "cpu.max") >> quota >> period)) {
      std::ifstream(folder / "cpu.cfs_quota_us") >> quota;
      std::ifstream(folder / "cpu.cfs_period_us") >> period;
    }
    if (quota > 0 && period > 0) lowest = std::min<uint64_t>(lowest, (quota - 1) / period + 1);
  }
  return lowest;
}

}  // namespace tessera::os
