#include "tessera/tools/bench/ledger.h"

#include <utility>

namespace tessera::bench {

void Ledger::take_parked(const Lineup& lineup, bool all, std::deque<Request>& to) {
  for (auto& [event, account] : accounts_) {
    if (account.parked.empty() || (!all && lineup[account.slot] == event)) continue;
    to.insert(to.end(), account.parked.begin(), account.parked.end());
    account.parked = std::vector<Request>();
  }
}

void Ledger::take_sales(std::vector<Sale>& to) {
  for (const auto& [event, places] : std::exchange(sold_, {})) {
    if (places != 0) to.push_back({event, places});
  }
}

std::vector<api::EventId> Ledger::lingering(const Lineup& lineup) {
  std::vector<api::EventId> events;
  absl::erase_if(accounts_, [&](const auto& entry) {
    const auto& [event, account] = entry;
    if (lineup[account.slot] == event) return false;
    if (account.open > 0) events.push_back(event);
    return account.open == 0;
  });
  return events;
}

}  // namespace tessera::bench
