#pragma once

#include "tessera/tickets/api/command.h"
#include "tessera/tickets/inventory/event.h"
#include "tessera/tickets/inventory/hold_cipher.h"

namespace tessera::inventory {

// Why a hold is not live.
api::Status refusal_for(const Holds& holds, HoldNumber number);
// What became of a hold that was bought.
api::Result receipt_of(const Event& event, OrderNumber order);

// The rules for one write of a buyer to one event: each run() decides, and commits records if it
// agrees. Holds that are due must have expired already. Commands are taken apart.
class Write {
 public:
  Write(Event& event, const HoldCipher& cipher, const Request& request, UnixMs now)
      : event_(event), state_(event.state()), cipher_(cipher), request_(request), now_(now) {}

  api::Result run(api::HoldSeats& command);
  api::Result run(api::HoldBest& command);
  api::Result run(api::HoldStanding& command);
  api::Result run(api::Extend& command);
  api::Result run(api::Release& command);
  api::Result run(api::Purchase& command);
  api::Result run(api::Refund& command);

  // For the waiting list: the hold that the buyer would get by asking, were nobody waiting.
  api::Status make_offer(api::BuyerId buyer, const api::Wanted& wanted);

 private:
  friend class TiedWrite;

  // What a hold would give, but for its ID. It changes nothing.
  api::Result quote(api::BuyerId buyer, api::Wish& wish);
  // Comes before the record of a hold, unless that is a plain one in the general sale.
  void prepare_hold(api::Standing standing, ChannelId channel);
  // Stores the request's payload for the next order. The record must follow.
  record::Sold prepare_sale(HoldNumber hold, const api::Places& places, std::string_view reference);

  // Also finds the channel.
  [[nodiscard]] api::Status check_sale(std::string_view channel) {
    return channel.empty() ? refusal_in(state_.sale_at(now_)) : check_channel(channel);
  }
  [[nodiscard]] api::Status check_channel(std::string_view channel);
  static api::Status refusal_in(api::SaleState sale);
  // Too few of the seats that pass the filter are free.
  [[nodiscard]] api::Result too_few(FreeSeats::Filter filter) const;
  [[nodiscard]] api::Result sold_out(uint32_t held) const;
  [[nodiscard]] api::Purchased first_receipt_of(OrderNumber order) const;
  api::Result hold_named(api::BuyerId buyer, api::Places places, std::string_view channel);
  // Whether the waiting list has the first claim to any of them.
  [[nodiscard]] bool is_wanted(const api::Places& places);
  // The seats are known to be free.
  api::Result grant(api::BuyerId buyer, api::Places& places);

  Event& event_;
  const EventState& state_;
  const HoldCipher& cipher_;
  const Request& request_;
  UnixMs now_;
  ChannelId channel_ = kGeneralSale;
  Bond bond_ = Bond::kNone;  // For the hold.
  bool only_quotes_ = false;
  // For the hold of an exchange: how many places it replaces.
  struct Replaced {
    int64_t in_event = 0;
    int64_t in_series = 0;
  };
  Replaced replaced_;
};

}  // namespace tessera::inventory
