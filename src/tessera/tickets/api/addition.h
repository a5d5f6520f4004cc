// What a manifest has that an event lacks. Places are only ever added, at the end, so every seat,
// section, tier and pool keeps its number.
#pragma once

#include "tessera/tickets/api/seat_index.h"

namespace tessera::api {

// As the price of a tier that the event already has: whatever it costs there.
constexpr Money kPriceAsItIs = kMaxPrice;

// Its numbers are the event's.
struct Addition {
  std::vector<Tier> tiers;
  std::vector<Section> sections;
  std::vector<Pool> pools;
  std::vector<Share> grown;  // More places for pools that are there.
};

struct Difference {
  Addition addition;
  std::vector<Channel> channels;  // Of the added places. Some may be there already.
  uint32_t seats = 0;             // Added.
  uint32_t standing = 0;
  uint32_t seats_present = 0;         // In both. They stay as they are.
  uint32_t seats_differing = 0;       // Of those in both: with another tier, price or channel.
  Unlisted unlisted;                  // A whole venue that lacks any cannot be added.
  std::vector<std::string> problems;  // Why else it cannot be added, one sentence each.
};

void extend(Manifest& manifest, const Addition& addition);

// For AddSeats with Listing::kOnlyNew. Take it only once a person has seen that none of the new
// places is one of the event's under another label. It holds for exactly these places, and until
// the event gains any.
uint64_t confirmation_of(const Manifest& event, const Manifest& new_places);

}  // namespace tessera::api
