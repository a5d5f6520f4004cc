#include "tessera/host/server/sales_tally.h"

namespace tessera::server {

admin::Sales SalesTally::step(const tenants::Tenants& tenants) {
  constexpr size_t kEventsPerStep = 256;
  if (left_.empty()) left_ = tenants.events();
  for (size_t done = 0; done < kEventsPerStep && !left_.empty(); ++done, left_.pop_back()) {
    const inventory::Event* event = tenants.seats_of(left_.back());
    // A move leaves a copy in both groups for a while.
    if (event == nullptr || tenants.residence_of(left_.back()).stay != tenants::Stay::kHere)
      continue;
    const api::Counts& counts = event->state().stock().totals().total;
    so_far_.free += counts.free;
    so_far_.held += counts.held;
    so_far_.sold += counts.sold;
    so_far_.orders += event->state().orders().count();
  }
  if (left_.empty()) whole_ = std::exchange(so_far_, {});
  return whole_;
}

}  // namespace tessera::server
