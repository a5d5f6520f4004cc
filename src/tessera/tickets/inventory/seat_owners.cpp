#include "tessera/tickets/inventory/seat_owners.h"

#include "tessera/tickets/inventory/reads.h"

namespace tessera::inventory {
namespace {

template <class Number>
void assign(std::vector<Number>& owners, const api::Places& places, Number owner) {
  for (const api::SeatRun run : places.seats) std::fill_n(&owners[run.first], run.count, owner);
}

// The series' hold, of which a hold of the date is a part.
api::HoldId package_with(const Hold& part, const Event& date, const HoldCipher& cipher) {
  const Event& series = *date.state().series()->events.at(0);
  const EventState& state = series.state();
  const auto is_that = [&](const Package::Part& one) {
    return one.date == api::date_of(date.id()) && one.hold == part.number;
  };
  for (Slot slot = state.buyers().get(part.buyer).newest_hold; slot != kNoSlot;
       slot = state.holds()[slot].older) {
    const HoldNumber hold = state.holds()[slot].number;
    if (std::ranges::any_of(state.package_of(hold)->parts, is_that))
      return series.id_of(hold, cipher);
  }
  return {};
}

}  // namespace

HoldNumber SeatOwners::hold_of(api::SeatNumber seat, const EventState& state) {
  const Holds& holds = state.holds();
  holds_.resize(state.layout().seat_count);
  const auto note = [&](const Hold& hold) { assign(holds_, hold.places, hold.number); };
  if (holds.issued() - holds_seen_ > holds.live()) {
    holds.for_each(note);
  } else {
    for (HoldNumber number = holds_seen_ + 1; number <= holds.issued(); ++number) {
      if (const Slot slot = holds.find(number); slot != kNoSlot) note(holds[slot]);
    }
  }
  holds_seen_ = holds.issued();
  return holds_[seat];
}

OrderNumber SeatOwners::order_of(api::SeatNumber seat, const EventState& state) {
  orders_.resize(state.layout().seat_count);
  while (orders_seen_ < state.orders().count()) {
    ++orders_seen_;
    assign(orders_, state.orders()[orders_seen_].places, orders_seen_);
  }
  return orders_[seat];
}

void Read::run(const api::ReadSeat& command) const {
  if (command.seat >= state_.layout().seat_count) return reply_.now(api::Status::kUnknownSeat);
  api::SeatInfo info{.seat = command.seat,
                     .state = state_.stock().state_of(command.seat),
                     .revision = event_.shown_revision()};
  if (info.state == api::SeatState::kHeld) {
    const Holds& holds = state_.holds();
    const Hold& hold = holds[holds.find(event_.seat_owners().hold_of(command.seat, state_))];
    info.buyer = hold.buyer;
    info.in_package = state_.bond_of(hold.number) == Bond::kPart;
    info.hold =
        info.in_package ? package_with(hold, event_, cipher_) : event_.id_of(hold.number, cipher_);
    info.deadline = state_.deadline_at(hold, reply_.stamp.time);
  } else if (info.state == api::SeatState::kSold) {
    const OrderNumber order = event_.seat_owners().order_of(command.seat, state_);
    info.buyer = state_.orders()[order].buyer;
    info.order = event_.id_of(order);
    info.reference = state_.orders()[order].reference;
  }
  reply_.now(info);
}

}  // namespace tessera::inventory
