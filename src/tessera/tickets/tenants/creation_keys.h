// A creation's idempotency key belongs to its event's name, although the catalogue stores them all.
#pragma once

#include "tessera/tickets/results/results.h"

namespace tessera::tenants {

// Before this format, all creations share one scope of keys.
constexpr uint8_t kKeysByNameFormat = 5;

// The ID under which the request's result is filed. A key that is already stored by itself stays
// so, since its use for any other name may have been called "not done".
RequestId filed_id_of(const Request& request, results::Results& stored);

}  // namespace tessera::tenants
