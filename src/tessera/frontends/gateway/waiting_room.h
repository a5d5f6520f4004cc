#pragma once

#include <deque>

#include "tessera/host/config/cluster.h"
#include "tessera/host/http/room.h"

namespace tessera::gateway {

// The room of calls that wait for groups. Each group may fill only a part of what the others leave.
// So one that is dead leaves room for one that is only far away, or failing over.
class WaitingRoom {
 public:
  // For a silent event whose group is not silent, or that is between two groups.
  static constexpr GroupId kElsewhere = config::kMaxGroups;

  // That part, in eighths, past which a call is turned away.
  enum Reach : uint8_t { kStranger = 2, kUsual = 6, kUrgent = 7 };

  struct Place {
    http::Claim of_all{nullptr};
    http::Claim of_group{nullptr};
  };

  explicit WaitingRoom(size_t bytes) : bytes_(bytes), all_(bytes) {
    while (groups_.size() <= kElsewhere) groups_.emplace_back(bytes);
  }

  // Threads that ask at once may each get the last place.
  [[nodiscard]] std::optional<Place> admit(GroupId group, size_t bytes, Reach reach) {
    http::Room& own = groups_[std::min(group, kElsewhere)];
    const size_t had = own.taken();
    const size_t left_by_others = std::min(bytes_, had + all_.free_bytes());
    if (had > 0 && 8 * (had + bytes) > reach * left_by_others) return std::nullopt;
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
