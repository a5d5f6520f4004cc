#pragma once

#include <absl/container/flat_hash_set.h>

#include "tessera/host/net/recent.h"
#include "tessera/host/net/sealing.h"
#include "tessera/host/net/socket.h"

namespace tessera::net {

// The first log format in which replicas salt their seals.
constexpr uint8_t kSaltFormat = 4;

// Who is known to open salted seals, which release 0.2.0 does not. A group's replicas begin at its
// switch, and a caller follows when one of them answers it so.
class Salting {
 public:
  void start(GroupId group) { groups_.insert(group); }

  void hear(const Opened& opened) {
    if (is_callers(opened.datagram.key)) {
      callers_.note(key_of(opened.datagram.from), opened.sender_opens_salted);
    } else if (opened.salt) {
      start(opened.group);
    }
  }

  [[nodiscard]] bool applies(GroupId group, KeyKind key, Address to) const {
    const bool to_replica = is_callers(key) || key == KeyKind::kReplica;
    return groups_.contains(group) && (to_replica || callers_.find(key_of(to), false));
  }

 private:
  absl::flat_hash_set<GroupId> groups_;
  Recent<uint64_t, bool> callers_;  // By address.
};

}  // namespace tessera::net
