#pragma once

#include <boost/mp11/algorithm.hpp>

#include "tessera/tickets/tenants/tenant.h"

namespace tessera::service {

// Decides which writes make a replica wipe its log. A wipe follows every deletion in the state, so
// the log may keep a payload for as long as something here will yet delete it. The rule: a write
// asks for a wipe if it leaves the log with a payload for which nothing here will.
class Erasures {
 public:
  // Watches one write, from before it is applied.
  struct Watch {
    Watch(const Request& watched, const tenants::Tenant& its_tenant)
        : request(watched),
          tenant(its_tenant),
          show(tenant.show(request.scope)),
          orders_before(orders()) {}
    // It rises with any order that the write makes.
    [[nodiscard]] uint64_t orders() const {
      if (request.payload.empty() || show.seats() == nullptr) return 0;
      const inventory::EventState& state = show.seats()->state();
      return state.orders().count() + (state.series() != nullptr ? state.series()->tied_sales : 0);
    }

    const Request& request;
    const tenants::Tenant& tenant;
    const tenants::Show& show;
    uint64_t orders_before;
  };

  explicit Erasures(bool due) : due_(due) {}

  // `taken` is whether the write reached its tenant.
  void note(const Watch& write, bool taken) { due_ |= orphans_a_payload(write, taken); }
  bool take() { return std::exchange(due_, false); }

 private:
  bool orphans_a_payload(const Watch& write, bool taken) {
    const Request& request = write.request;
    // No event here has taken it, so this group will not hear when it is to go.
    if (!taken || write.show.archived()) return request.payload_size > 0;
    // The catalogue's payloads, such as a rename's, last until it next retires an event.
    if (request.scope == api::kCatalogue && request.from_operator) [[unlikely]] {
      catalogue_has_payloads_ |= request.payload_size > 0;
      return api::tag_of(request.command) ==
                 boost::mp11::mp_find<api::Command, api::RetireEvent>::value &&
             std::exchange(catalogue_has_payloads_, false);
    }
    // An event's go with their order or with the event. But a purchase that made no order, under
    // whatever ID, may have logged one again that is erased already. A change's order may be in any
    // date.
    if (request.payload.empty() || write.orders() != write.orders_before) return false;
    const bool is_change =
        api::tag_of(request.command) == boost::mp11::mp_find<api::Command, api::ChangeOrder>::value;
    return is_change ? write.tenant.has_erased() : write.show.has_erased();
  }

  bool due_;
  bool catalogue_has_payloads_ = true;  // A start cannot know that it has none.
};

}  // namespace tessera::service
