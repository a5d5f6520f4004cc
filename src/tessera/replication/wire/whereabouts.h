// Where a group's replicas are, as groups tell each other and their clients.
#pragma once

#include "tessera/replication/wire/generation.h"
#include "tessera/replication/wire/membership.h"

namespace tessera {

// Nobody tells the whereabouts of a group in an earlier format. Until one has switched, the
// questions about them are therefore empty, and so are as the previous release knows them.
constexpr uint8_t kWhereaboutsFormat = 6;

struct Whereabouts {
  using Growable = void;
  // Of two that are about one group, the greater is the newer.
  struct Version {
    GroupId group = 0;
    Generation generation{};
    Index since{};
    auto operator<=>(const Version&) const = default;
  };

  GroupId group = 0;
  Generation generation{};
  Membership members;  // Committed ones.

  [[nodiscard]] Version version() const { return {group, generation, members.since}; }
  // Whether it says more than the cluster file with which the group was founded.
  [[nodiscard]] bool has_moved() const {
    return generation != Generation{} ||
           std::ranges::any_of(members.members,
                               [](const Member& member) { return !member.moved_to.empty(); });
  }
  [[nodiscard]] bool is_news_to(const std::vector<Version>& known) const {
    const auto found = std::ranges::find(known, group, &Version::group);
    return found == known.end() || *found < version();
  }
  bool operator==(const Whereabouts&) const = default;
};

}  // namespace tessera
