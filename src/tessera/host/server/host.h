#pragma once

#include "tessera/host/server/monitor.h"
#include "tessera/host/server/whereabouts.h"
#include "tessera/host/storage/data_directory.h"
#include "tessera/host/storage/real_disk.h"

namespace tessera::server {

// The machine was restored with its memory, so nothing that the process knows can be trusted.
struct MachineRestored : std::exception {};

// What lasts through any number of rejoins.
struct Host {
  const Options& options;
  Whereabouts& whereabouts;
  storage::RealDisk& disk;
  storage::DataDirectory& directory;
  StatusBoard& board;
  int stop_fd = -1;         // Readable once the process has been told to stop.
  uint64_t generation = 0;  // The machine's, from before the proof was read.
  bool keeps_no_proof = false;
  uint64_t rejoins = 0;
  mutable bool dismissed = false;  // By admin::Dismiss.
};

}  // namespace tessera::server
