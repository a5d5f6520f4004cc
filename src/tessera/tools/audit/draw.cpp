#include "tessera/tools/audit/draw.h"

#include <fmt/core.h>

#include <algorithm>

namespace tessera::audit {

Draw::Place Draw::note(api::BuyerId buyer, api::EntryState state) {
  lots_.push_back({draw_.lot_of(buyer), buyer, state});
  return {lots_.back().lot, buyer};
}

void Draw::check(Place place, Place served) {
  if (place >= served || !breach_.empty()) return;
  breach_ = fmt::format("buyer {} got an offer while buyer {} was ahead, and asked for the same",
                        served.second, place.second);
}

void Draw::add(const api::Offer& offer) {
  Place& served = last_served_[encode(offer.wanted)];
  const Place place =
      offer.in_draw ? note(offer.buyer, offer.state) : Place(UINT64_MAX, offer.buyer);
  if (offer.in_draw) check(place, served);
  served = place;
}

void Draw::add(const api::ListEntry& entry) {
  if (!entry.in_draw) return;
  const Place place = note(entry.buyer, entry.state);
  if (entry.state != api::EntryState::kWaiting) return;
  const auto served = last_served_.find(encode(entry.wanted));
  if (served != last_served_.end()) check(place, served->second);
}

std::vector<Draw::Lot> Draw::take_lots() {
  std::ranges::stable_sort(lots_, {}, [](const Lot& one) { return Place(one.lot, one.buyer); });
  // A buyer who has had an offer came twice.
  const auto same = [](const Lot& one, const Lot& other) { return one.buyer == other.buyer; };
  lots_.erase(std::unique(lots_.begin(), lots_.end(), same), lots_.end());
  return std::move(lots_);
}

}  // namespace tessera::audit
