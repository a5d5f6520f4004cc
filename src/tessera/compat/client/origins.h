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

// Whether to state it all the same, so that a group refuses the command until its switch. Release
// 0.3.0 reads this file otherwise, and would call a retry that had been done "not done".
inline bool needs_its_origin(const api::Origin& origin, Digest reading) {
  return origin != api::Origin{} && origin.previous_reading != reading;
}

}  // namespace tessera::client
