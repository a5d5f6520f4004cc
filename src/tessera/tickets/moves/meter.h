#pragma once

#include <absl/container/flat_hash_map.h>

#include "tessera/replication/wire/request.h"
#include "tessera/tickets/api/load.h"

namespace tessera::moves {

// What each event is offered, as this replica sees it. Clients shed calls by their age, whatever
// their event, so what they shed is put down to the events in proportion to what they sent.
class Meter {
 public:
  struct Reading {
    api::EventId event = 0;
    api::Rate rate;
    uint64_t requests = 0;  // Since it was last idle.
  };

  void count(std::span<const Request> requests);
  // For an event that comes with its callers.
  void start_at(api::EventId event, api::Rate rate);
  [[nodiscard]] api::Rate rate_of(api::EventId event) const;

  // Call a few times a second. It gives the events that are not idle, and forgets the others.
  // `shed` is a running count of what clients have shed.
  std::vector<Reading> read(Instant now, uint64_t shed);
  [[nodiscard]] uint64_t shed_per_s() const { return static_cast<uint64_t>(shed_per_s_); }

 private:
  struct Dial {
    uint64_t requests = 0;  // Since the last reading.
    uint64_t bytes = 0;
    uint64_t earlier_requests = 0;
    float requests_per_s = 0;
    float bytes_per_s = 0;
    bool started = false;  // Since the last reading, so its counts cover only a part of the time.

    [[nodiscard]] api::Rate rate() const;
  };

  absl::flat_hash_map<api::EventId, Dial> dials_;
  std::optional<Instant> read_at_;
  size_t batches_ = 0;
  uint64_t requests_ = 0;  // Since the last reading.
  uint64_t shed_ = 0;      // At that reading.
  float shed_per_s_ = 0;
};

}  // namespace tessera::moves
