// Format 2 logged an amendment's first step bare: with neither its payload nor its second step.
#pragma once

#include "tessera/host/client/submitter.h"

namespace tessera::client {

// For an amendment whose first step has got `refusal`, Status::kIdReused. It gives the first answer
// if the key made this amendment in format 2. The ID is used, so nothing takes effect.
void repeat_bare_amendment(Submitter& client, const Amendment& amendment, Reply refusal,
                           Callback done);

}  // namespace tessera::client
