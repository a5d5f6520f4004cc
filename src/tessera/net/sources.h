#pragma once

#include <absl/container/flat_hash_map.h>

#include "tessera/net/socket.h"

namespace tessera::net {

// Which of this machine's addresses each caller uses. NAT and stateful firewalls let an answer
// through only if it comes from that one, which need not be the route's choice.
class Sources {
 public:
  // Twice this many callers are remembered.
  static constexpr size_t kCallers = 32768;

  void note(const Arrival& from) {
    if (from.local_ip == 0) return;
    if (recent_.size() >= kCallers) older_ = std::exchange(recent_, {});
    recent_[key_of(from)] = from.local_ip;
  }

  // For those that have not called. Zero leaves it to the route.
  void set_usual(uint32_t ip) { usual_ = ip; }

  [[nodiscard]] uint32_t toward(Address to) const {
    if (recent_.empty()) return usual_;
    for (const auto* callers : {&recent_, &older_}) {
      if (const auto known = callers->find(key_of(to)); known != callers->end()) {
        return known->second;
      }
    }
    return usual_;
  }

 private:
  absl::flat_hash_map<uint64_t, uint32_t> recent_;
  absl::flat_hash_map<uint64_t, uint32_t> older_;
  uint32_t usual_ = 0;
};

}  // namespace tessera::net
