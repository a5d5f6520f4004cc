#pragma once

#include <fcntl.h>
#include <sys/file.h>

#include <filesystem>

#include "tessera/host/os/descriptor.h"

namespace tessera::os {

// Waits until no other process has locked the folder. The lock lasts as long as the result.
[[nodiscard]] inline Descriptor lock_folder(const std::filesystem::path& folder) {
  const std::string what = "cannot lock " + folder.string();
  Descriptor held(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), what.c_str());
  while (flock(held.get(), LOCK_EX) != 0) {
    if (errno != EINTR) throw std::system_error(errno, std::generic_category(), what);
  }
  return held;
}

}  // namespace tessera::os
