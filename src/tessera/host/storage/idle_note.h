// An old host that boots after a move writes a few votes and stays, and its mark follows them. The
// replica's real log has gone on elsewhere, so it would never fit that mark again. The idle note, a
// small file beside the mark, says that the writes between two ends hold no entry. It is never
// synced, and counts only while the mark is at the second of them.
#pragma once

#include "tessera/host/storage/data_directory.h"

namespace tessera::storage {

Path idle_note_beside(Path mark);

// Where the log ended when it last got an entry, if the note says that for a log that ends at
// `end`.
std::optional<LogEnd> idle_since(Disk& disk, const DirectoryOptions& options, const LogEnd& end);

// For a start that has found the log to end at `start`. Call the result after each sync, until the
// first entry is written. It may be empty.
std::function<void(const LogEnd&)> open_idle_note(Disk& disk, const DirectoryOptions& options,
                                                  const LogEnd& start);

}  // namespace tessera::storage
