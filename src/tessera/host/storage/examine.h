// Reads a stopped replica's logs for `tessera recover`. It changes nothing, and takes no lock.
#pragma once

#include "tessera/host/storage/data_directory.h"
#include "tessera/replication/wire/stay.h"

namespace tessera::storage {

// The files of one incarnation.
struct StoredLog {
  Path folder;  // The data directory, or a folder that it has set aside.
  Identity identity;
};

// The directory's own log if it has one, and then those that it has set aside.
std::vector<StoredLog> logs_in(Disk& disk, const Path& folder);

struct Examined {
  FoundLog log;  // It has a problem only if it is damaged. To be short is a doubt.
  std::vector<wire::Stay> stays;
  // Why the incarnation may have confirmed more than this log holds, or may run elsewhere. Empty if
  // the log is in place, has only ever run with this machine's mark, and reaches that mark.
  std::string doubt;
};

// Streams the records, oldest first.
Examined examine(Disk& disk, const DirectoryOptions& options, const StoredLog& stored,
                 const RecordVisitor& visit);

// Those of its newest vote.
std::vector<wire::Stay> stays_in(const FoundLog& log);

}  // namespace tessera::storage
