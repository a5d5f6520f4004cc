// Release 0.4.0 moved a replica with `vacate`, a copy and `vouch`. This release neither finishes
// such a move nor undoes it.
#pragma once

#include "tessera/host/storage/data_directory.h"

namespace tessera::storage::half_moved {

// What shows that this machine's replica is in the middle of such a move, or nothing. `log` is the
// directory's own, and may be empty.
std::string find_sign(Disk& disk, const DirectoryOptions& options, const Identity& identity,
                      const FoundLog& log);

// For a start. Throws Refusal if there is such a sign. Otherwise it deletes the notes that 0.4.0
// kept for `vouch`.
void refuse_or_tidy(Disk& disk, const DirectoryOptions& options);

}  // namespace tessera::storage::half_moved
