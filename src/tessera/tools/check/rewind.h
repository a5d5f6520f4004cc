#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "tessera/replication/wire/ids.h"

namespace tessera::check {

// An entry to whose time the clocks stepped, back or forward, from that of the one before it.
// Answers do not show every entry, so only the log can tell by how much.
struct Rewind {
  GroupId group = 0;
  Index index{};
  UnixMs from = 0;
  UnixMs to = 0;
};

// In the order of their groups, and then of their entries.
using Rewinds = std::span<const Rewind>;

// The group's that come after the entry of one position, up to that of another.
inline Rewinds between(Rewinds all, GroupId group, Position after, Position through) {
  const auto end_of = [&](Position position) {
    return std::ranges::partition_point(all, [&](const Rewind& rewind) {
      return std::pair(rewind.group, position_of(rewind.index, 0)) <= std::pair(group, position);
    });
  };
  return {end_of(after), end_of(through)};
}

}  // namespace tessera::check
