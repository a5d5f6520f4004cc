#pragma once

#include <algorithm>
#include <bit>
#include <optional>
#include <string>
#include <vector>

#include "tessera/replication/wire/ids.h"

namespace tessera {

// Stands for a "HOST:PORT" as a cluster file writes it.
struct NameTag {
  using RawEncoding = void;
  uint32_t value = 0;
  bool operator==(const NameTag&) const = default;
};

NameTag tag_of(std::string_view name);

// A place is wherever a host's own cluster file says. The group only records moves, for the hosts
// whose file still has a name that the place has left.
struct Member {
  // With these, a change of members fits the smallest datagram.
  static constexpr size_t kMaxNameBytes = 100;
  static constexpr size_t kMaxLeft = 8;

  Incarnation incarnation = Incarnation::kNone;  // kNone: nobody votes in this place.
  std::string moved_to;                          // Empty if it has never moved.
  std::vector<NameTag> left;                     // The newest first.

  [[nodiscard]] bool has_left(NameTag name) const { return std::ranges::count(left, name) > 0; }
  // Its name for a host whose file says `listed`.
  [[nodiscard]] const std::string& name_given(const std::string& listed) const {
    return has_left(tag_of(listed)) ? moved_to : listed;
  }
  // The place once it has gone from `names` to `name`, with no voter.
  [[nodiscard]] Member moved(std::vector<NameTag> names, std::string name) const;
  bool operator==(const Member&) const = default;
};

// A group has a fixed number of places, and a quorum is a majority of the places, filled or not.
struct Membership {
  using Growable = void;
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

// Programs whose newest format is older let no successor catch up before it has its place.
constexpr uint8_t kTutoringFormat = 6;

// An operator's wish to move a place to another machine.
struct Replacement {
  using Growable = void;
  ReplicaId id = 0;
  std::string name;  // "HOST:PORT".
  // The place as the operator saw it, and so the incarnation that is to lose its vote. If the place
  // has changed since, nothing is done. Without it, any voter goes.
  std::optional<Member> was;
  // The one that runs at `name`, or kNone if nothing does yet.
  Incarnation successor = Incarnation::kNone;
  bool operator==(const Replacement&) const = default;
};

inline Membership founding_membership(size_t replicas) {
  return {.members = std::vector(replicas, Member{Incarnation::kFounder})};
}

}  // namespace tessera
