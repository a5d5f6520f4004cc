// Keeps the files that a move leaves behind from acting as the replica again.
#pragma once

#include "tessera/host/storage/data_directory.h"

namespace tessera::storage {

// Makes every start on this machine's mark refuse, until a vouch. The data directory is not
// changed, and need not be there. Returns the marks that it found. Throws Refusal if the directory
// is in use, or another replica's.
std::vector<Path> vacate(Disk& disk, const DirectoryOptions& options);

// What a vouch for that life amounts to: Proof::kMoved if it may have come from a machine on which
// it can still start, and otherwise Proof::kVouched. Call it before the mark is reset.
Proof proof_of_vouch(Disk& disk, const DirectoryOptions& options, const Identity& identity);

}  // namespace tessera::storage
