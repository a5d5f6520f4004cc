#pragma once

#include "tessera/host/server/server.h"
#include "tessera/host/storage/proof.h"
#include "tessera/replication/ports/look.h"

namespace tessera::server {

// Keeps a replica's last look at the clocks in the machine's memory, which lasts as long as
// os::since_boot() counts. So the next run can tell its outage from a step of the clocks.
class LastLook {
 public:
  explicit LastLook(const Options& options);

  [[nodiscard]] std::optional<Look> read() const;
  void write(const std::optional<Look>& look) const;

 private:
  std::shared_ptr<storage::Memory> memory_;  // Null if the machine has none to give.
};

}  // namespace tessera::server
