#include "tessera/frontends/gateway/date_names.h"

#include "tessera/host/os/clock.h"
#include "tessera/tickets/json/results.h"

namespace tessera::gateway {

json::DateNames DateNames::at_hand(const std::vector<api::EventId>& dates) const {
  json::DateNames names;
  for (const api::EventId date : dates) {
    const auto known = entries_.find(date);
    if (known != entries_.end() && !known->second.name.empty()) names[date] = known->second.name;
  }
  return names;
}

void DateNames::find(std::vector<api::EventId> dates,
                     const std::function<void(json::DateNames)>& found) {
  const Instant now = os::now();
  if (entries_.size() > kMaxDates) entries_.clear();
  const bool due =
      std::ranges::any_of(dates, [&](api::EventId date) { return entries_[date].due <= now; });
  json::DateNames names = at_hand(dates);
  const bool reads = due || names.size() < dates.size();
  const bool waits = reads && !silences_.is_silent(api::kCatalogue, now);
  // Even a read that nobody waits for shows when the silence is over.
  if (waits || due) {
    for (const api::EventId date : dates) entries_[date].due = now + kLife;
    backend_.submit({.command = json::listing_of(dates)},
                    [this, dates, found = waits ? found : nullptr](client::Reply&& reply) {
                      if (const auto* page = reply.get<api::EventPage>()) {
                        for (const api::EventEntry& entry : page->events)
                          entries_[entry.event].name = entry.name;
                      }
                      if (found) found(at_hand(dates));
                    });
  }
  if (!waits) found(std::move(names));
}

}  // namespace tessera::gateway
