#include "tickets/inventory/model.h"

#include <algorithm>

namespace tessera::inventory {

using namespace api;

bool Model::Cart::has(const Cart& part) const {
  return std::includes(seats.begin(), seats.end(), part.seats.begin(), part.seats.end()) &&
         (part.standing.count == 0 ||
          (part.standing.pool == standing.pool && part.standing.count <= standing.count));
}

Places Model::Cart::places() const {
  return {runs_of({seats.begin(), seats.end()}), standing.count > 0 ? standing : Standing{}};
}

Model::Model(Manifest manifest, UnixMs now) : manifest_(std::move(manifest)), now_(now) {
  for (size_t section = 0; section < manifest_.sections.size(); ++section) {
    for (const Row& row : manifest_.sections[section].rows) {
      const Seat seat{seats_.size(), static_cast<uint16_t>(section), row.tier};
      seats_.insert(seats_.end(), row.seats.size(), seat);
    }
  }
}

void Model::advance(UnixMs now) {
  std::set<std::pair<UnixMs, Hold*>> due;
  for (Hold& hold : holds_) {
    if (hold.status == Status::kOk && hold.deadline <= now) due.emplace(hold.deadline, &hold);
  }
  for (const auto& [deadline, hold] : due) {
    hold->status = Status::kExpired;
    mark(hold->cart, SeatState::kFree, {ChangeKind::kExpired, deadline, {}, hold->number});
  }
  now_ = now;
}

std::optional<Result> Model::call(const Command& command, HoldId new_id, std::string_view payload) {
  new_id_ = new_id;
  payload_ = payload;
  return std::visit(
      [this]<class T>(const T& parsed) -> std::optional<Result> {
        if constexpr (std::same_as<T, CancelEvent> || CatalogueCommand<T> || PlacementCommand<T> ||
                      FeedCommand<T> || ListCommand<T> ||
                      OneOf<T, FreezeHolds, ThawHolds, ReadFreeze, ReadSeat> ||
                      OneOf<T, CreateEvent, Archive, ReadManifest, Amend, AddSeats, SetAside,
                            OpenChannel, ErasePayload, HoldPackage, ChangeOrder>) {
          return std::nullopt;
        } else {
          return this->run(parsed);
        }
      },
      command);
}

std::optional<Model::Cart> Model::cart_of(const Places& places) {
  Cart cart{{}, places.standing};
  for (const SeatRun run : places.seats) {
    if (run.count == 0) return std::nullopt;
  }
  for (const SeatNumber seat : numbers_of(places.seats)) {
    if (!cart.seats.insert(seat).second) return std::nullopt;
  }
  if (cart.size() == 0) return std::nullopt;
  return cart;
}

bool Model::knows(const Cart& cart) const {
  return cart.seats.lower_bound(seats_.size()) == cart.seats.end() &&
         (cart.standing.count == 0 || cart.standing.pool < manifest_.pools.size());
}

Money Model::price_of(const Cart& cart) const {
  Money total = 0;
  for (const SeatNumber seat : cart.seats) total += manifest_.tiers[seats_[seat].tier].price;
  for (int i = 0; i < cart.standing.count; ++i) {
    total += manifest_.tiers[manifest_.pools[cart.standing.pool].tier].price;
  }
  return total;
}

Status Model::sale() const {
  if (now_ < manifest_.terms.opens_at) return Status::kNotOpen;
  if (manifest_.terms.closes_at != 0 && now_ >= manifest_.terms.closes_at) return Status::kClosed;
  return paused_ ? Status::kPaused : Status::kOk;
}

SeatRuns Model::not_in(SeatState state, const Seats& seats) const {
  Cart others;
  for (const SeatNumber seat : seats) {
    if (seats_[seat].state != state) others.seats.insert(seat);
  }
  return others.places().seats;
}

Model::Hold* Model::find(HoldId id) {
  for (Hold& hold : holds_) {
    if (hold.id == id) return &hold;
  }
  return nullptr;
}

void Model::mark(const Cart& cart, SeatState state, Change change) {
  for (const SeatNumber seat : cart.seats) seats_[seat].state = state;
  change.places = cart.places();
  changes_.push_back(change);
}

Result Model::sold_out(uint32_t held) {
  return held > 0 ? Result(SoldOut{held}) : Status::kSoldOut;
}

Result Model::grant(BuyerId buyer, const Cart& cart) {
  const Terms& terms = manifest_.terms;
  if (cart.standing.count > 0 && pool(cart.standing.pool).free < cart.standing.count) {
    return sold_out(pool(cart.standing.pool).held);
  }
  const size_t after = std::get<BuyerInfo>(run(ReadBuyer{buyer})).places + cart.size();
  if (terms.max_per_buyer != 0 && after > terms.max_per_buyer) return Status::kOverLimit;
  const UnixMs deadline = now_ + terms.hold_ms;
  holds_.push_back({new_id_, holds_.size() + 1, buyer, cart, now_, deadline});
  mark(cart, SeatState::kHeld, {ChangeKind::kHeld, now_, {}, holds_.size(), 0, deadline});
  return Held{new_id_, cart.places(), price_of(cart), terms.hold_ms};
}

Result Model::hold_named(BuyerId buyer, const Places& places) {
  const std::optional<Cart> cart = cart_of(places);
  if (!cart || cart->size() > kMaxPlacesPerHold) return Status::kInvalid;
  if (!knows(*cart)) return Status::kUnknownSeat;
  if (sale() != Status::kOk) return sale();
  const SeatRuns taken = not_in(SeatState::kFree, cart->seats);
  return taken.empty() ? grant(buyer, *cart) : Conflict{taken};
}

Result Model::run(const HoldSeats& command) {
  if (command.seats.empty()) return Status::kInvalid;
  return hold_named(command.buyer, {command.seats, command.standing});
}

Result Model::run(const HoldStanding& command) {
  return hold_named(command.buyer, {{}, command.standing});
}

Result Model::run(const HoldBest& command) {
  const size_t party = command.count;
  if (party < 1 || party > kMaxParty || party + command.standing.count > kMaxPlacesPerHold) {
    return Status::kInvalid;
  }
  if (command.section >= manifest_.sections.size() || command.tier >= manifest_.tiers.size() ||
      !knows({{}, command.standing})) {
    return Status::kUnknownSeat;
  }
  if (sale() != Status::kOk) return sale();

  bool has_seats = false;
  uint32_t held = 0;
  std::vector<SeatNumber> free;
  std::vector<std::vector<SeatNumber>> stretches;
  for (SeatNumber at = 0; at < seats_.size(); ++at) {
    const Seat& seat = seats_[at];
    if (command.tier.value_or(seat.tier) != seat.tier ||
        command.section.value_or(seat.section) != seat.section) {
      continue;
    }
    has_seats = true;
    held += seat.state == SeatState::kHeld ? 1 : 0;
    if (seat.state != SeatState::kFree) continue;
    if (free.empty() || free.back() != at - 1 || seats_[at - 1].row != seat.row) {
      stretches.emplace_back();
    }
    stretches.back().push_back(at);
    free.push_back(at);
  }
  if (free.size() < party) return has_seats ? sold_out(held) : Status::kNoSeats;
  const auto take = [&](const std::vector<SeatNumber>& from) {
    return grant(command.buyer, {{from.begin(), from.begin() + party}, command.standing});
  };
  for (const auto& stretch : stretches) {
    if (stretch.size() == party || stretch.size() >= party + 2) return take(stretch);
  }
  for (const auto& stretch : stretches) {
    if (stretch.size() == party + 1) return take(stretch);
  }
  return command.allow_split ? take(free) : Status::kNoAdjacent;
}

Result Model::run(const Extend& command) {
  Hold* hold = find(command.hold);
  if (hold == nullptr) return Status::kUnknownHold;
  if (hold->status != Status::kOk) return hold->status;
  const Terms& terms = manifest_.terms;
  const UnixMs cap = hold->created + (terms.max_hold_ms ? terms.max_hold_ms : 2 * terms.hold_ms);
  const UnixMs deadline = std::min(now_ + command.for_ms, cap);
  if (deadline > hold->deadline) {
    hold->deadline = deadline;
    changes_.push_back({ChangeKind::kExtended, now_, {}, hold->number, 0, deadline});
  }
  return Extended{hold->deadline - now_};
}

Result Model::run(const Release& command) {
  const std::optional<Cart> part = command.part ? cart_of(*command.part) : std::nullopt;
  if (command.part && !part) return Status::kInvalid;
  Hold* hold = find(command.hold);
  if (hold == nullptr) return Status::kUnknownHold;
  if (hold->status != Status::kOk) return hold->status;
  const Cart freed = part.value_or(hold->cart);
  if (!hold->cart.has(freed)) return Status::kNotInHold;
  for (const SeatNumber seat : freed.seats) hold->cart.seats.erase(seat);
  hold->cart.standing.count -= freed.standing.count;
  if (hold->cart.size() == 0) hold->status = Status::kReleased;
  mark(freed, SeatState::kFree, {ChangeKind::kReleased, now_, {}, hold->number});
  return Status::kOk;
}

Result Model::run(const Purchase& command) {
  Hold* hold = find(command.hold);
  if (hold == nullptr) return Status::kUnknownHold;
  if (hold->order != 0) return run(ReadHold{command.hold});
  if (hold->status != Status::kOk) return hold->status;
  if (status_of(run(FindOrder{command.reference})) == Status::kOk) return Status::kReferenceTaken;
  hold->status = Status::kAlreadyPurchased;
  hold->order = orders_.size() + 1;
  orders_.push_back({{hold->order,
                      hold->buyer,
                      command.reference,
                      now_,
                      hold->cart.places(),
                      price_of(hold->cart),
                      {},
                      0,
                      copy_of(bytes_of(payload_))},
                     hold->cart,
                     {{}, {hold->cart.standing.pool, 0}}});
  mark(hold->cart, SeatState::kSold, {ChangeKind::kSold, now_, {}, hold->number, hold->order});
  return Purchased{hold->order, price_of(hold->cart)};
}

Result Model::run(const Refund& command) {
  const std::optional<Cart> part = command.part ? cart_of(*command.part) : std::nullopt;
  if (command.part && !part) return Status::kInvalid;
  if (command.order == 0 || command.order > orders_.size()) return Status::kUnknownOrder;
  Order& order = orders_[command.order - 1];
  const Cart asked = part.value_or(order.cart);
  if (!order.cart.has(asked)) return Status::kNotInOrder;
  Cart freed{{}, {asked.standing.pool, 0}};
  for (const SeatNumber seat : asked.seats) {
    if (order.refunded.seats.insert(seat).second) freed.seats.insert(seat);
  }
  for (; order.refunded.standing.count < asked.standing.count; ++freed.standing.count) {
    ++order.refunded.standing.count;
  }
  order.shown.refunded = order.refunded.places();
  order.shown.refunded_total = price_of(order.refunded);
  if (freed.size() > 0) {
    mark(freed, SeatState::kFree, {ChangeKind::kRefunded, now_, {}, 0, command.order});
  }
  return Refunded{static_cast<uint32_t>(freed.size()), price_of(freed)};
}

Result Model::reblock(const SeatRuns& seats, SeatState from, SeatState to) {
  const std::optional<Cart> cart = cart_of({seats});
  if (!cart) return Status::kInvalid;
  if (!knows(*cart)) return Status::kUnknownSeat;
  const SeatRuns others = not_in(from, cart->seats);
  if (!others.empty()) return Conflict{others};
  for (const SeatNumber seat : cart->seats) {
    seats_[seat].state = to;
    seats_[seat].blocked_by = reasons_.size() - 1;
  }
  const ChangeKind kind = to == SeatState::kFree ? ChangeKind::kUnblocked : ChangeKind::kBlocked;
  for (const SeatRun run : cart->places().seats) changes_.push_back({kind, now_, {{run}}});
  return Status::kOk;
}

Result Model::run(const Block& command) {
  reasons_.push_back(command.reason);
  return reblock(command.seats, SeatState::kFree, SeatState::kBlocked);
}

Result Model::run(const Unblock& command) {
  return reblock(command.seats, SeatState::kBlocked, SeatState::kFree);
}

Result Model::set_paused(bool paused) {
  if (paused != paused_) {
    changes_.push_back({paused ? ChangeKind::kPaused : ChangeKind::kResumed, now_});
  }
  paused_ = paused;
  return Status::kOk;
}

Result Model::run(const Pause& /*command*/) { return set_paused(true); }
Result Model::run(const Resume& /*command*/) { return set_paused(false); }

}  // namespace tessera::inventory
