#pragma once

#include "tessera/host/net/recent.h"
#include "tessera/host/net/socket.h"

namespace tessera::net {

// Which of this machine's addresses each caller uses. NAT and stateful firewalls let an answer
// through only if it comes from that one, which need not be the route's choice.
class Sources {
 public:
  void note(const Arrival& from) {
    if (from.local_ip != 0) used_.note(key_of(from), from.local_ip);
  }
  // The machine may have lost the address.
  void forget(Address caller) { used_.forget(key_of(caller)); }
  // For those that have not called. Zero leaves it to the route.
  void set_usual(uint32_t ip) { usual_ = ip; }
  [[nodiscard]] uint32_t toward(Address to) const { return used_.find(key_of(to), usual_); }

 private:
  Recent<uint64_t, uint32_t> used_;
  uint32_t usual_ = 0;
};

}  // namespace tessera::net
