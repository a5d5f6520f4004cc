// Reads of a log that go past its first break. They take every block of every file, so a start,
// which has its mark, does without them.
#pragma once

#include "tessera/host/storage/log_reader.h"

namespace tessera::storage {

// For a log that no mark speaks for: what shows that it may once have gone on past `found.end`, or
// nothing. Damage to its last write looks just like a write that a power cut tore.
std::string find_sign_of_more(Disk& disk, const Path& segments_folder, Checksum life,
                              const FoundLog& found);

// Visits the records of every intact frame, oldest first, whatever lies between them.
void salvage_log(Disk& disk, const Path& segments_folder, const RecordVisitor& visit);

}  // namespace tessera::storage
