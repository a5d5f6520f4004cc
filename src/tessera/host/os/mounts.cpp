#include "tessera/host/os/mounts.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <string>

namespace tessera::os {
namespace {

namespace fs = std::filesystem;

// The folders of that file system which the process has mounted. "/" is all of it.
std::set<std::string> mounted_folders(const fs::path& process, dev_t device) {
  const std::string sought = std::to_string(major(device)) + ':' + std::to_string(minor(device));
  std::set<std::string> folders;
  std::ifstream mounts(process / "mountinfo");
  for (std::string skipped, numbers, folder; mounts >> skipped >> skipped >> numbers >> folder;
       getline(mounts, skipped)) {
    if (numbers == sought) folders.insert(folder);
  }
  return folders;
}

}  // namespace

bool ends_with_this_process(const fs::path& path) {
  struct stat status {};
  // If the first process is hidden, so are others.
  if (stat(path.c_str(), &status) != 0 || !std::ifstream("/proc/1/mountinfo")) return false;
  if (mounted_folders("/proc/self", status.st_dev) != std::set<std::string>{"/"}) return false;
  const fs::path self = fs::read_symlink("/proc/self");
  return std::ranges::none_of(fs::directory_iterator("/proc"), [&](const fs::path& process) {
    const std::string name = process.filename();
    return std::isdigit(name[0]) != 0 && name != self &&
           !mounted_folders(process, status.st_dev).empty();
  });
}

}  // namespace tessera::os
