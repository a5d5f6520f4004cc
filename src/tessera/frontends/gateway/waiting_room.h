#pragma once

#include <deque>

#include "tessera/host/config/cluster.h"
#include "tessera/host/http/room.h"

namespace tessera::gateway {

// The room of calls that wait for silent groups. Each group may fill three quarters of what the
// others leave. So one that is dead leaves room for one that is only far away, or failing over.
class SilentRoom {
 public:
  // For a silent event whose group is not silent, or that is between two groups.
  static constexpr GroupId kElsewhere = config::kMaxGroups;

  struct Place {
    http::Claim of_all;
    http::Claim of_group;
  };

  explicit SilentRoom(size_t bytes) : bytes_(bytes), all_(bytes) {
    while (groups_.size() <= kElsewhere) groups_.emplace_back(bytes);
  }

  // Threads that ask at once may each get the last place.
  [[nodiscard]] std::optional<Place> admit(GroupId group, size_t bytes) {
    http::Room& own = groups_[std::min(group, kElsewhere)];
    const size_t had = own.taken();
    if (had > 0 && had + bytes + 3 * (all_.taken() + bytes) > 3 * bytes_) return std::nullopt;
    Place place{http::Claim(&all_), http::Claim(&own)};
    place.of_all.set(bytes);
    place.of_group.set(bytes);
    return place;
  }

 private:
  size_t bytes_;
  http::Room all_;
  std::deque<http::Room> groups_;
};

}  // namespace tessera::gateway
