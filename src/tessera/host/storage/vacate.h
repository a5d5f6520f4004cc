// Keeps the files that a move leaves behind from acting as the replica again.
#pragma once

#include "tessera/host/storage/data_directory.h"

namespace tessera::storage {

// Makes every start on this machine's mark refuse, until a vouch. The data directory need not be
// there, and gets at most the end block that its log lacks. Returns the marks that it found. Throws
// Refusal if the directory is in use, or another replica's. `ran_on` is the directory that the
// replica last used, if the options do not name that.
std::vector<Path> vacate(Disk& disk, const DirectoryOptions& options,
                         const std::optional<Path>& ran_on = {});

// Throws Refusal if the mark is vacated, whatever the data directory holds.
void refuse_if_vacated(Disk& disk, const DirectoryOptions& options);

// The move record is an empty file beside the mark. It says that this incarnation came from another
// machine and has not caught up since, so its peers may not know. Unlike a proof, it outlasts a
// reboot.
bool has_move_record(Disk& disk, const DirectoryOptions& options, Incarnation incarnation);
void write_move_record(Disk& disk, const DirectoryOptions& options, Incarnation incarnation);
void remove_move_record(Disk& disk, const DirectoryOptions& options, Incarnation incarnation);

// What a vouch for that life amounts to: Proof::kMoved if it may have come from a machine on which
// it can still start, and otherwise Proof::kVouched. Its log is in `segments`, and ends at `end`.
// Call it before the mark is reset.
Proof proof_of_vouch(Disk& disk, const DirectoryOptions& options, const Identity& identity,
                     const Path& segments, const LogEnd& end);
// Whether such a vouch may call a move off: these files were vacated here, and have not run since.
// A copy of them that was made for another disk of this machine does not count.
bool calls_a_move_off(Disk& disk, const DirectoryOptions& options, const Identity& identity,
                      const Path& segments, const LogEnd& end);

}  // namespace tessera::storage
