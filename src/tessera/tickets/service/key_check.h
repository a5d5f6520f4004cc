// Hold IDs and stored results mean nothing under another secret, so a state knows its own.
#pragma once

#include <stdexcept>

#include "tessera/base/checksum.h"
#include "tessera/tickets/state/store.h"

namespace tessera::tenants {
class Tenants;
}

namespace tessera::service {

// The operator must put the right key in place. The state is intact.
class WrongKey : public std::runtime_error {
 public:
  WrongKey()
      : std::runtime_error(
            "service.key is not the one that this cluster sells with; copy it from another "
            "replica") {}
};

// It gives nothing of the secret away.
Checksum fingerprint_of(ByteView secret);

// Throws WrongKey if the state was made under another secret, and otherwise records this one.
void check_key(state::Store& store, const tenants::Tenants& tenants, ByteView secret);

}  // namespace tessera::service
