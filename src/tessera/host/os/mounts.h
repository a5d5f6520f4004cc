#pragma once

#include <filesystem>

namespace tessera::os {

// True of a container's own /dev/shm: the path is on a file system that this process has mounted
// whole and in no other way, and that no other process is seen to have. The shells and wrappers
// that have started this one do not count, nor does the rest of its pipeline, since they may end
// with it.
bool ends_with_this_process(const std::filesystem::path& path);

}  // namespace tessera::os
