#pragma once

#include "tessera/host/server/server.h"
#include "tessera/host/storage/data_directory.h"
#include "tessera/replication/replica/recovery.h"
#include "tessera/tickets/service/ticket_service.h"

namespace tessera::server {

// The files cannot be trusted, for the reason given.
class MustRejoin : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct Recovered {
  std::shared_ptr<state::Backend> backend;
  std::unique_ptr<service::TicketService> service;
  Index checkpoint{};
  std::shared_ptr<storage::LogParts> log;
  replica::Recovery recovery;
};

// These three throw MustRejoin or state::Damaged, with nothing left open, or a disk's error.

// Loads the checkpoint and reads the log.
Recovered recover(storage::DataDirectory& directory, const Options& options);
// Reads only the log, and the replica begins hollow.
Recovered recover_log(storage::DataDirectory& directory, const Options& options,
                      const std::string& damage);
// Checks only what it loads. Every later read of the state is checked too.
Recovered recover_despite(storage::DataDirectory& directory, const Options& options,
                          const std::string& damage);

// Throws storage::Refusal for an unused directory from a restore that has come without its state.
// It would found an empty group.
void require_restored_state(const Options& options);

// The term that a founder starts in: 0, or its backup's. Throws as recover does.
Term founding_term(const Options& options);

// Empty if that state has none. It verifies only what it reads, and throws as recover does.
std::optional<CheckpointMeta> checkpoint_in(const storage::Path& state);

// The `meta` of a checkpoint. Throws MustRejoin if it makes no sense.
CheckpointMeta meta_or_rejoin(ByteView meta);

}  // namespace tessera::server
