#pragma once

#include "tessera/frontends/gateway/backend.h"
#include "tessera/tickets/json/neighbours.h"

namespace tessera::gateway {

// One thread's copy of dates' names, which only the catalogue has. A read of a series must work
// without group 0, so while that is silent it gets the names that are at hand.
class DateNames {
 public:
  DateNames(Backend& backend, const Silences& silences) : backend_(backend), silences_(silences) {}

  // The dates are of one series, and ascend. It may call back at once.
  void find(std::vector<api::EventId> dates, const std::function<void(json::DateNames)>& found);

 private:
  // A rename shows after this long. Until then, the crowd's reads cost group 0 nothing.
  static constexpr Duration kLife = 1s;
  // Past this, all are looked up again.
  static constexpr size_t kMaxDates = 10'000;

  struct Entry {
    std::string name;  // Empty until it has been read.
    Instant due;
  };

  [[nodiscard]] json::DateNames at_hand(const std::vector<api::EventId>& dates) const;

  Backend& backend_;
  const Silences& silences_;
  absl::flat_hash_map<api::EventId, Entry> entries_;
};

}  // namespace tessera::gateway
