#pragma once

#include "tessera/host/admin/client.h"
#include "tessera/host/server/whereabouts.h"
#include "tessera/tickets/balance/balancer.h"

namespace tessera::server {

// Asks each group's leader for its load. That goes past the logs, so an idle cluster stays idle.
class LoadWatch {
 public:
  LoadWatch(const Options& options, const Whereabouts& whereabouts)
      : options_(options), whereabouts_(whereabouts) {}

  // By group. One that has no leader, or a new one, gives none. It blocks for up to a second.
  balance::Loads look();

 private:
  struct Leader {
    ReplicaId id = kNoReplica;
    Term term{};
  };

  void follow_file();

  const Options& options_;
  const Whereabouts& whereabouts_;
  std::unique_ptr<admin::Client> admin_;
  std::vector<Leader> leaders_;
  uint64_t looks_ = 0;
};

}  // namespace tessera::server
