#pragma once

#include <absl/functional/function_ref.h>

#include "tessera/tickets/inventory/writes.h"

namespace tessera::inventory {

// Finds a live event that moves with the one that is being written to, or gives null.
using Neighbours = absl::FunctionRef<Event*(api::EventId)>;

// The rules for a buyer's write that makes or meets Ties, and so may reach other dates of a series.
// It leaves the rest to Write. All checks come before the first record, in any event.
class TiedWrite {
 public:
  TiedWrite(Event& event, Neighbours neighbours, const HoldCipher& cipher, const Request& request,
            UnixMs now)
      : event_(event), neighbours_(neighbours), cipher_(cipher), request_(request), now_(now) {}

  template <api::OneOf<api::HoldSeats, api::HoldBest, api::HoldStanding> Command>
  api::Result run(Command& command) {
    Write write = write_to(event_);
    const api::Status status = allow_for(command.replaces, command.buyer, write);
    return status == api::Status::kOk ? write.run(command) : status;
  }
  // In cancelling.cpp.
  api::Result run(api::CancelEvent& command);
  api::Result run(api::FreezeHolds& /*command*/) { return set_frozen(true); }
  api::Result run(api::ThawHolds& /*command*/) { return set_frozen(false); }
  // In order_changes.cpp. The others are in packages.cpp.
  api::Result run(api::ChangeOrder& command);
  api::Result run(api::HoldPackage& command);
  api::Result run(api::Extend& command);
  api::Result run(api::Release& command);
  api::Result run(api::Purchase& command);
  api::Result run(api::Refund& command);

  // Before a date is archived with live holds, since its packages could no longer be bought whole.
  void release_packages();

 private:
  // A part that could be held.
  struct Plan {
    Event* date = nullptr;
    api::Places places;
    ChannelId channel = kGeneralSale;
  };
  using Plans = absl::InlinedVector<Plan, 8>;

  [[nodiscard]] Write write_to(Event& event) const { return {event, cipher_, request_, now_}; }
  [[nodiscard]] Event* date_of(const Package::Part& part) const {
    return neighbours_(api::date_id(event_.id(), part.date));
  }
  [[nodiscard]] Event& series() const { return *neighbours_(api::tenant_of(event_.id())); }

  api::Result set_frozen(bool frozen);  // In freezing.cpp.
  // Each gives the refusal, if there is one.
  std::optional<api::Result> find_dates(const api::HoldPackage& command, Plans& plans);
  static std::optional<api::Result> name_same_seats(const api::Best& wanted,
                                                    std::vector<api::Wish>& wishes,
                                                    const Plans& plans);
  api::Held grant(api::BuyerId buyer, Plans& plans);
  void release(Event& owner, HoldNumber hold);
  // Tells an order's package, unless that is 0.
  void repack(api::OrderId package, record::Repacked change);
  // Tells the feed and the packages what record::Cancelled has refunded, and gives the sum.
  api::Refunded report_cancelled_orders();
  // Those of a live hold.
  static const api::Places& places_in(const Event& event, HoldNumber hold) {
    const Holds& holds = event.state().holds();
    return holds[holds.find(hold)].places;
  }

  // Null unless it is this event, or a live date of its series.
  [[nodiscard]] Event* own_or_neighbour(api::EventId event) const;
  api::Status allow_for(api::OrderRef replaced, api::BuyerId buyer, Write& write) const;
  [[nodiscard]] api::Status check_limits(api::BuyerId buyer, int64_t change) const;
  [[nodiscard]] bool is_full(api::OrderId package) const;
  // `there` is the hold's event, or null.
  [[nodiscard]] api::Status check_limits(const api::ChangeOrder& command, api::BuyerId buyer,
                                         const Event* there, HoldNumber hold) const;
  api::OrderChanged change(const api::ChangeOrder& command, OrderNumber number, Event* there,
                           HoldNumber hold);

  Event& event_;
  Neighbours neighbours_;
  const HoldCipher& cipher_;
  const Request& request_;
  UnixMs now_;
};

}  // namespace tessera::inventory
