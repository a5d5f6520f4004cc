#pragma once

#include <cstdlib>

#include "tessera/host/server/marks_folder.h"

namespace tessera {

// Offers the folder to the replicas that this process starts. False if they will find no state
// directory that lasts, as in a container. Call it before any thread is started.
inline bool use_state_directory(const std::filesystem::path& folder) {
  setenv("XDG_STATE_HOME", folder.c_str(), /*replace=*/1);  // NOLINT(concurrency-mt-unsafe)
  return server::volume_of(folder).lasting;
}

}  // namespace tessera
