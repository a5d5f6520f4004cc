// Seat maps for the crowd: without a token, compressed, and fit for a shared cache.
#pragma once

#include "tessera/frontends/gateway/call.h"

namespace tessera::gateway {

// Shared by all threads. However many ask, it reads an event's map at most twice a second.
class PublicMaps {
 public:
  explicit PublicMaps(const std::vector<api::EventId>& events) { publish(events); }

  // These and no others are public from now on.
  void publish(const std::vector<api::EventId>& events);
  void serve(const SharedCall& call);

 private:
  class Showcase;

  std::mutex mutex_;
  std::unordered_map<api::EventId, std::shared_ptr<Showcase>> showcases_;
};

void serve_public_map(const SharedCall& call);

}  // namespace tessera::gateway
