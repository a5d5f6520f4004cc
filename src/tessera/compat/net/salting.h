#pragma once

#include <absl/container/flat_hash_set.h>

#include "tessera/host/net/sealing.h"

namespace tessera::net {

// The first log format in which replicas salt their seals.
constexpr uint8_t kSaltFormat = 4;

// The groups that salt their seals. A group's replicas begin at its switch, and a caller follows
// when one of them answers it so.
class Salting {
 public:
  void start(GroupId group) { groups_.insert(group); }

  void hear(const Opened& opened) {
    if (opened.salt && !is_callers(opened.datagram.key)) start(opened.group);
  }

  [[nodiscard]] bool applies(GroupId group) const { return groups_.contains(group); }

 private:
  absl::flat_hash_set<GroupId> groups_;
};

}  // namespace tessera::net
