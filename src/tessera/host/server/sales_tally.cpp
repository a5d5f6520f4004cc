#include "tessera/host/server/sales_tally.h"

#include "tessera/tickets/inventory/waiting_list.h"

namespace tessera::server {
namespace {

// Of each kind. A status stays small, however many events the group has.
constexpr size_t kEventsNoted = 10;

}  // namespace

admin::Sales SalesTally::step(const tenants::Tenants& tenants) {
  constexpr size_t kEventsPerStep = 256;
  if (left_.empty()) left_ = tenants.events();
  for (size_t done = 0; done < kEventsPerStep && !left_.empty(); ++done, left_.pop_back()) {
    const inventory::Event* event = tenants.seats_of(left_.back());
    // A move leaves a copy in both groups for a while.
    if (event == nullptr || tenants.residence_of(left_.back()).stay != tenants::Stay::kHere)
      continue;
    const api::Counts& counts = event->state().stock().totals().total;
    so_far_.sales.free += counts.free;
    so_far_.sales.held += counts.held;
    so_far_.sales.sold += counts.sold;
    so_far_.sales.orders += event->state().orders().count();
    if (const inventory::WaitingList* list = event->list())
      so_far_.waiting[api::tenant_of(left_.back())] += list->line().waiting();
    // A freeze covers a whole series.
    if (event->state().frozen() && !api::is_date(left_.back()) &&
        so_far_.frozen.size() < kEventsNoted)
      so_far_.frozen.push_back(left_.back());
  }
  if (left_.empty()) whole_ = std::exchange(so_far_, {});
  return whole_.sales;
}

admin::EventNotes SalesTally::notes_for(const api::GroupLoad& load) const {
  admin::EventNotes notes{.frozen = whole_.frozen};
  for (const api::EventLoad& hot :
       std::span(load.hottest).first(std::min(load.hottest.size(), kEventsNoted))) {
    const auto found = whole_.waiting.find(hot.event);
    if (found != whole_.waiting.end()) notes.lists.push_back({hot.event, found->second});
  }
  return notes;
}

}  // namespace tessera::server
