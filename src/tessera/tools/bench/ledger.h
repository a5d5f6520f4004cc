#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "tessera/tools/bench/pulse.h"

namespace tessera::bench {

// One thread's unfinished business with each event. An event may be archived only once no thread
// has any, because an archived event can no longer say what became of a request.
class Ledger {
 public:
  // Brackets a request in flight, or a follow-up that a buyer is thinking about.
  void open(api::EventId event, uint32_t slot) {
    Account& account = accounts_[event];
    account.slot = slot;
    ++account.open;
  }
  void close(api::EventId event) { --accounts_[event].open; }
  void add_sold(api::EventId event, int64_t places) { sold_[event] += places; }

  // Keeps a write whose outcome is unknown. It stays open until whoever takes it closes it.
  void park(const Request& request) { accounts_[request.event].parked.push_back(request); }
  // Moves out the parked writes of the events that have left the lineup, or of all events.
  void take_parked(const Lineup& lineup, bool all, std::deque<Request>& to);

  // Adds to `to` the places sold since the last call.
  void take_sales(std::vector<Sale>& to);
  // The events that have left the lineup and still have business. It forgets those without.
  std::vector<api::EventId> lingering(const Lineup& lineup);

 private:
  struct Account {
    uint32_t slot = 0;
    uint32_t open = 0;
    std::vector<Request> parked;
  };
  absl::flat_hash_map<api::EventId, Account> accounts_;
  absl::flat_hash_map<api::EventId, int64_t> sold_;  // Since the last take_sales.
};

}  // namespace tessera::bench
