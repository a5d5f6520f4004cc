#pragma once

#include <map>

#include "tessera/tickets/api/result.h"

namespace tessera::audit {

// Repeats a waiting list's draw from its secret, and checks that nobody was passed over. Whatever
// fits one entry fits all that ask for the same, so those must get their offers in the line's
// order.
class Draw {
 public:
  struct Lot {
    uint64_t lot = 0;
    api::BuyerId buyer = 0;
    api::EntryState state = api::EntryState::kWaiting;
  };

  explicit Draw(const api::DrawBytes& secret) : draw_(secret) {}

  // First the offers, oldest first. Then the entries, which must have been read after the offers:
  // one that was read before might show as waiting though its turn has come since.
  void add(const api::Offer& offer);
  void add(const api::ListEntry& entry);

  // The first thing that was against the rules, or nothing.
  [[nodiscard]] const std::string& breach() const { return breach_; }
  // The buyers of the draw, in its order. One who left and has joined again since is not known.
  std::vector<Lot> take_lots();

 private:
  // The lot and the buyer. Those who joined after the draw have a lot above all others.
  using Place = std::pair<uint64_t, api::BuyerId>;

  Place note(api::BuyerId buyer, api::EntryState state);
  void check(Place place, Place served);

  api::Draw draw_;
  std::vector<Lot> lots_;
  std::map<Bytes, Place> last_served_;  // By the encoding of what it asked for.
  std::string breach_;
};

}  // namespace tessera::audit
