#pragma once

#include "tessera/host/os/read_clock.h"
#include "tessera/host/server/read_ahead_rule.h"
#include "tessera/host/server/worker.h"
#include "tessera/tickets/results/page_finder.h"
#include "tessera/tickets/state/backend.h"

namespace tessera::server {

// Only the disk can tell whether an old ID has been used, and the apply thread asks it for one
// request after another. While that holds it up, these threads look up the requests
// that wait, side by side. See journal/bugs/retries-of-old-keys-stop-other-sales.md.
//
// It belongs to the replica's thread.
class ReadAhead {
 public:
  // `applying` times the apply thread's reads.
  ReadAhead(std::shared_ptr<const state::Backend> backend, const os::ReadClock& applying,
            net::Mailbox& home)
      : backend_(std::move(backend)), applying_(applying), home_(home) {}

  // These two are as in ports/machine.h.
  [[nodiscard]] bool wanted();
  void add(const Request& request);
  // That of the service's present state. It comes before the first `add`, and after each install.
  void use(std::shared_ptr<const results::PageFinder> finder) { finder_ = std::move(finder); }
  void stop() { readers_.reset(); }

 private:
  std::shared_ptr<const state::Backend> backend_;
  std::shared_ptr<const results::PageFinder> finder_;
  const os::ReadClock& applying_;
  net::Mailbox& home_;
  ReadAheadRule rule_;
  Instant threads_due_;
  results::Caller last_;
  std::atomic<size_t> waiting_ = 0;
  std::optional<Worker> readers_;  // Most replicas never need them.
};

}  // namespace tessera::server
