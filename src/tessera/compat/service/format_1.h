// What a state of format 1 lacks.
#pragma once

#include "tessera/tickets/tenants/group.h"

namespace tessera::service::format_1 {

// It kept the time only in replication's record of the checkpoint.
void recover_time(ByteView meta, tenants::Group& group);

// It has no record of its secret, but any one of its stored holds has an ID that only the secret
// explains.
bool fits_secret(const state::View& view, const tenants::Tenants& tenants, ByteView secret);

}  // namespace tessera::service::format_1
