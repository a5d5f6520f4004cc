// One event by the rules in docs/inventory.md, as plainly as possible: a state for each seat, and a
// scan for every question.
#pragma once

#include <set>

#include "tessera/tickets/api/command.h"
#include "tessera/tickets/api/result.h"

namespace tessera::inventory {

class Model {
 public:
  Model(api::Manifest manifest, UnixMs now);

  void advance(UnixMs now);
  // A granted hold takes `new_id`, since the model cannot know it. Nothing for a command that is
  // not about one event's sale, and for corrections, which the checker's model covers.
  std::optional<api::Result> call(const api::Command& command, api::HoldId new_id,
                                  std::string_view payload);

 private:
  using Seats = std::set<api::SeatNumber>;
  struct Seat {
    size_t row;
    uint16_t section;
    uint16_t tier;
    api::SeatState state = api::SeatState::kFree;
    size_t blocked_by = 0;  // In reasons_.
  };
  struct Cart {
    Seats seats;
    api::Standing standing;
    [[nodiscard]] size_t size() const { return seats.size() + standing.count; }
    [[nodiscard]] bool has(const Cart& part) const;
    [[nodiscard]] api::Places places() const;
  };
  struct Hold {
    api::HoldId id;
    uint64_t number;
    api::BuyerId buyer;
    Cart cart;
    UnixMs created;
    UnixMs deadline;
    api::Status status = api::Status::kOk;
    api::OrderId order = 0;
  };
  struct Order {
    api::Order shown;
    Cart cart;
    Cart refunded;
  };

  static api::Result sold_out(uint32_t held);
  static std::optional<Cart> cart_of(const api::Places& places);
  [[nodiscard]] bool knows(const Cart& cart) const;
  [[nodiscard]] api::Money price_of(const Cart& cart) const;
  [[nodiscard]] api::Status sale() const;
  [[nodiscard]] api::Counts pool(uint16_t number) const;
  [[nodiscard]] api::SeatRuns not_in(api::SeatState state, const Seats& seats) const;
  [[nodiscard]] api::HoldInfo describe(const Hold& hold) const;
  Hold* find(api::HoldId id);
  void mark(const Cart& cart, api::SeatState state, api::Change change);
  api::Result grant(api::BuyerId buyer, const Cart& cart);
  api::Result hold_named(api::BuyerId buyer, const api::Places& places);
  api::Result reblock(const api::SeatRuns& seats, api::SeatState from, api::SeatState to);
  api::Result set_paused(bool paused);

  api::Result run(const api::HoldSeats& command);
  api::Result run(const api::HoldBest& command);
  api::Result run(const api::HoldStanding& command);
  api::Result run(const api::Extend& command);
  api::Result run(const api::Release& command);
  api::Result run(const api::Purchase& command);
  api::Result run(const api::Refund& command);
  api::Result run(const api::Block& command);
  api::Result run(const api::Unblock& command);
  api::Result run(const api::Pause& command);
  api::Result run(const api::Resume& command);
  api::Result run(const api::ReadAvailability& command);
  api::Result run(const api::ReadSeatMap& command);
  api::Result run(const api::ReadHold& command);
  api::Result run(const api::ReadOrder& command);
  api::Result run(const api::FindOrder& command);
  api::Result run(const api::ReadBuyer& command);
  api::Result run(const api::ReadChanges& command);
  api::Result run(const api::ExportOrders& command);
  api::Result run(const api::ReadBlocks& command);

  api::Manifest manifest_;
  UnixMs now_;
  api::HoldId new_id_;
  std::string payload_;
  bool paused_ = false;
  std::vector<Seat> seats_;
  std::vector<Hold> holds_;
  std::vector<Order> orders_;
  std::vector<std::string> reasons_;
  std::vector<api::Change> changes_;
};

}  // namespace tessera::inventory
