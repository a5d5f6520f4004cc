#pragma once

#include <boost/mp11/algorithm.hpp>

#include "tessera/tickets/api/command.h"
#include "tessera/tickets/inventory/event.h"
#include "tessera/tickets/inventory/hold_cipher.h"

namespace tessera::inventory {

using ForeseeableCommands =
    boost::mp11::mp_list<api::HoldBest, api::HoldSeats, api::HoldStanding, api::Release,
                         api::Purchase, api::HoldPackage, api::JoinList>;

// Loads into the cache what the next few requests will touch. It changes no state and no answer.
//
// A request follows a chain of about ten addresses, and in a large sale each is a cache miss that
// costs as much as all the request's computing. Following many chains at once, one link at a time,
// lets those misses overlap.
class Lookahead {
 public:
  explicit Lookahead(const HoldCipher& cipher) : cipher_(cipher) {}

  // The caller prefetches the event, which must live until finish(). Its ID comes apart, since the
  // event is not in cache yet.
  void add(const Event& event, api::EventId id, const api::HoldBest& best);
  void add(const Event& event, api::EventId id, const api::HoldSeats& named);
  void add(const Event& event, api::EventId id, const api::HoldStanding& standing);
  void add(const Event& event, api::EventId id, const api::Release& release);
  void add(const Event& event, api::EventId id, const api::Purchase& purchase);
  void add(const Event& event, api::EventId id, const api::HoldPackage& package);
  void add(const Event& event, api::EventId id, const api::JoinList& join);
  // These follow the chains that were added, and the last forgets them. Each starts loads that the
  // next one needs, so the caller does well to have other work between them.
  void start();
  void go_on();
  void finish();
  // The same for up to `each` holds of each event that are due. No commands may be waiting.
  void add_expiry(const Event& event);
  void run_expiries(UnixMs now, size_t each);

 private:
  // A request for a new hold.
  struct Opening {
    const Event* event = nullptr;
    api::BuyerId buyer = 0;
    uint32_t party = 0;  // For a search of the whole event.
  };
  // One that names its seats. In a rush most find them taken, and then touch little else.
  struct Claim {
    const Event* event = nullptr;
    api::BuyerId buyer = 0;
    api::SeatNumber seat = 0;  // The first.
  };
  // The end of a hold.
  struct Closing {
    const Event* event = nullptr;
    HoldNumber number = 0;
    bool purchase = false;
    uint32_t reference_hash = 0;
    Slot slot = kNoSlot;
  };

  // Of a package that is closing.
  void add_parts(const EventState& series, HoldNumber hold);
  static void start(Opening& opening);
  static void finish(const Opening& opening);
  static void start(const Claim& claim);
  static void finish(const Claim& claim);
  static void start(Closing& closing);
  static void fetch_hold(Closing& closing);
  static void finish(const Closing& closing);

  const HoldCipher& cipher_;
  // Each holds at most one batch.
  std::vector<Opening> openings_;
  std::vector<Claim> claims_;
  std::vector<Closing> closings_;
  std::vector<std::pair<const Event*, api::BuyerId>> joins_;
  std::vector<const Event*> expiring_;
  std::vector<HoldCipher::Word> holds_;  // Those that the closings name.
};

}  // namespace tessera::inventory
