// Metrics and health over HTTP: /metrics, /livez and /readyz.
#pragma once

#include <mutex>

#include "tessera/host/admin/messages.h"
#include "tessera/host/http/server.h"
#include "tessera/host/server/server.h"

namespace tessera::server {

// The replica's thread leaves its status here, so that no scrape ever interrupts it.
class StatusBoard {
 public:
  struct Posting {
    admin::Status status;
    Instant at;
  };

  void publish(admin::Status status);
  void clear();
  // Empty while the replica is reading its disk.
  [[nodiscard]] std::optional<Posting> read() const;

 private:
  mutable std::mutex mutex_;
  std::optional<Posting> posting_;
};

// Keeps the time for the metrics, also through a restart. A failure is only logged.
void note_backup(const std::filesystem::path& data_folder, UnixMs time);

// Null if `options.http` is absent. Throws std::runtime_error if the port is in use.
std::unique_ptr<http::Server> start_monitor(const Options& options, const StatusBoard& board);

}  // namespace tessera::server
