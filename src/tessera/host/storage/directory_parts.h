// What data_directory.cpp and vouch.cpp share.
#pragma once

#include "tessera/host/storage/data_directory.h"

namespace tessera::storage {

constexpr const char* kSegments = "segments";
constexpr const char* kState = "state";
constexpr const char* kSetAside = "set-aside";
constexpr const char* kDiverged = "diverged";

// These three throw Refusal. The first makes the folders plain.
DirectoryOptions checked(DirectoryOptions options);
std::unique_ptr<Lock> take_lock(Disk& disk, const Path& folder);
void check_owner(const Identity& identity, const DirectoryOptions& options);

}  // namespace tessera::storage
