// A command may state its api::Origin only once its group has switched to format 5. Before that the
// group knows a request by its bytes, which a retry through 0.3.0 must be able to repeat.
#pragma once

#include "tessera/host/client/request.h"

namespace tessera::client {

// A read that is done if the group takes origins, and `invalid` if it does not yet.
inline api::Command asking_about_origins(api::Revision of_event) {
  return api::ReadManifest{of_event, true};
}
inline api::Command asking_about_origins() { return api::ListEvents{0, 1, true}; }

// For the tries of one addition, if the group does not take origins. Where 0.3.0 reads the file
// otherwise, it would call a retry that had been done "not done". So a try that states its origin
// then goes first, and the group refuses a new key until its switch.
inline void drop_origins(std::vector<api::AddSeats>& tries, bool has_key) {
  const api::Origin origin = tries.front().origin;
  for (api::AddSeats& command : tries) command.origin = {};
  if (has_key && origin.is_read_otherwise)
    tries.insert(tries.begin(), tries.front())->origin = origin;
}

}  // namespace tessera::client
