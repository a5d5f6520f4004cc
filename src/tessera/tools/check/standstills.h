#pragma once

#include <algorithm>
#include <span>

#include "tessera/tickets/api/placement.h"
#include "tessera/tickets/api/standstill.h"

namespace tessera::check {

// Answers do not show every entry, so the check has to be told of these. They are sorted by key_of.
using Standstills = std::span<const api::Standstill>;

inline std::pair<api::EventId, Position> key_of(const api::Standstill& standstill) {
  return {standstill.scope, standstill.to.position};
}

// Those of the event that are known by their times alone, and have no positions.
inline Standstills unplaced(Standstills all, api::EventId event) {
  const std::pair key(event, Position{0});
  return {std::ranges::lower_bound(all, key, {}, key_of),
          std::ranges::upper_bound(all, key, {}, key_of)};
}

// Those of the scope that end after one position, up to another.
inline Standstills between(Standstills all, api::EventId scope, Position after, Position through) {
  return {std::ranges::upper_bound(all, std::pair(scope, after), {}, key_of),
          std::ranges::upper_bound(all, std::pair(scope, through), {}, key_of)};
}

}  // namespace tessera::check
