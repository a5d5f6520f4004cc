// Release 0.4.0 moved a replica with `vacate`, a copy and `vouch`. This release neither finishes
// such a move nor undoes it.
#pragma once

#include "tessera/host/storage/data_directory.h"

namespace tessera::storage::half_moved {

// Only a directory that has pledged less can have been run by 0.4.0.
constexpr uint8_t kFirstFormatWithout = 6;

// What shows that this machine's replica is in the middle of such a move, or nothing. `log` is the
// directory's own, and may be empty.
std::string find_sign(Disk& disk, const DirectoryOptions& options, const Identity& identity,
                      const FoundLog& log);

}  // namespace tessera::storage::half_moved
