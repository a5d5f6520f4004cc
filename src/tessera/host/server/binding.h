#pragma once

#include <cstdint>

namespace tessera::server {

// Which of this machine's addresses a replica uses.
struct Binding {
  uint32_t listen_ip = 0;  // Zero is every address.
  uint32_t source_ip = 0;  // Of all that is no answer to a caller. Zero leaves it to the route.
  // Callers go on using an address for a while after a name has lost it.
  bool may_stay_on_all = false;
};

}  // namespace tessera::server
