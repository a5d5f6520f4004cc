#pragma once

#include <absl/container/flat_hash_map.h>

#include "tessera/replication/wire/request.h"
#include "tessera/replication/wire/shed.h"
#include "tessera/tickets/balance/capacity.h"

namespace tessera::moves {

// What each event is offered, and what its group can carry, as this replica sees them.
class Meter {
 public:
  struct Reading {
    api::EventId event = 0;
    api::Rate rate;
    uint64_t requests = 0;  // Since it was last idle.
  };
  // What the replica has seen since the last reading.
  struct Usage {
    wire::ShedByTag shed;
    Duration processor{};  // Of its busiest thread.
    bool keeps_up = true;  // If not, it does not apply requests at the pace at which they came.
  };

  void count(std::span<const Request> requests);
  // For an event that comes with its callers.
  void start_at(api::EventId event, api::Rate rate);
  [[nodiscard]] api::Rate rate_of(api::EventId event) const;

  // Call a few times a second. It gives the events that are not idle, and forgets the others.
  std::vector<Reading> read(Instant now, const Usage& usage);
  [[nodiscard]] uint64_t shed_per_s() const { return static_cast<uint64_t>(shed_per_s_); }
  [[nodiscard]] api::Capacity capacity() const { return gauge_.read(); }

 private:
  struct Dial {
    uint64_t requests = 0;  // Since the last reading.
    uint64_t bytes = 0;
    uint64_t shed = 0;
    uint64_t earlier_requests = 0;
    float requests_per_s = 0;
    float bytes_per_s = 0;
    bool started = false;  // Since the last reading, so its counts cover only a part of the time.

    [[nodiscard]] api::Rate rate() const;
  };

  // Puts the calls down to the events that their tags name, and returns how many are left.
  uint64_t charge(const wire::ShedByTag& shed);

  absl::flat_hash_map<api::EventId, Dial> dials_;
  absl::flat_hash_map<uint32_t, api::EventId> series_by_tag_;  // Of the dates counted lately.
  std::optional<Instant> read_at_;
  size_t batches_ = 0;
  float shed_per_s_ = 0;
  balance::Gauge gauge_;
};

}  // namespace tessera::moves
