#pragma once

#include <bit>
#include <vector>

#include "tessera/wire/ids.h"

namespace tessera {

struct Member {
  Address address;
  Incarnation incarnation = Incarnation::kNone;  // kNone: nobody votes in this place.
  bool operator==(const Member&) const = default;
};

// A group has a fixed number of places, and a quorum is a majority of the places, filled or not.
struct Membership {
  Index since{};  // The entry that set it.
  std::vector<Member> members;

  [[nodiscard]] size_t size() const { return members.size(); }
  [[nodiscard]] size_t quorum() const { return majority_of(size()); }
  [[nodiscard]] bool is_quorum(ReplicaSet places) const {
    return static_cast<size_t>(std::popcount(places)) >= quorum();
  }
  [[nodiscard]] bool votes(ReplicaId id, Incarnation incarnation) const {
    return id < size() && incarnation != Incarnation::kNone &&
           members[id].incarnation == incarnation;
  }
  bool operator==(const Membership&) const = default;
};

inline Membership founding_membership(const std::vector<Address>& addresses) {
  Membership membership;
  for (const Address address : addresses) {
    membership.members.push_back({address, Incarnation::kFounder});
  }
  return membership;
}

// What replication stores with a checkpoint, encoded as its `meta`.
struct CheckpointMeta {
  Index index{};
  Term term{};
  UnixMs time = 0;
  Membership membership;
};

}  // namespace tessera
