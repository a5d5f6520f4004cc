#pragma once

#include <mutex>

#include "tessera/host/holding/held_directory.h"
#include "tessera/host/server/backup_source.h"
#include "tessera/host/server/server.h"
#include "tessera/host/server/worker.h"
#include "tessera/tickets/state/backend.h"

namespace tessera::server {

// The state with which a holder may found a generation. A thread of its own builds or fetches it.
// Other holders copy it, and the holder's log, as they would a backup.
class FoundingState {
 public:
  using Done = recovery::HolderPorts::Done;

  FoundingState(const Options& options, const holding::HeldDirectory& directory,
                net::Mailbox& home);
  ~FoundingState() { close(); }

  // As in recovery::HolderPorts.
  void build(const recovery::Build& build, const config::Keys& keys, Done done);
  void fetch(const recovery::Fetch& fetch, const config::Keys& keys, Done done);
  // Ends its thread, and lets go of its files.
  void close();

  BackupSource& source_of(const admin::OpenBackup& request) { return request.log ? log_ : state_; }
  BackupSource& source_of(uint64_t id) { return log_.is_open(id) ? log_ : state_; }
  void close_idle(Instant now);

 private:
  struct Offer;
  using Job = std::function<void(const std::shared_ptr<state::Backend>&, const std::stop_token&)>;

  void run(Job job, Done done);
  void build_on(const std::shared_ptr<state::Backend>& backend, const recovery::Build& build,
                const config::Keys& keys, const std::stop_token& stop) const;
  BackupSource::Files state_files();
  BackupSource::Files log_files();
  void keep(std::shared_ptr<state::Backend> backend);

  const Options& options_;
  const holding::HeldDirectory& directory_;
  net::Mailbox& home_;
  std::stop_source called_off_;
  std::mutex mutex_;  // Of the next two, which the worker drops before it makes another.
  std::shared_ptr<state::Backend> backend_;
  std::map<uint64_t, std::shared_ptr<Offer>> offers_;
  Bytes encoded_log_;
  BackupSource state_;
  BackupSource log_;
  Worker worker_;
};

}  // namespace tessera::server
