// Steps carry state that nothing checks, so even an operator's key must not be enough for one.
//
// A step's pass is checked as it is applied, so it comes from the one key that never changes. But
// an earlier release's backups hold that key. So a step has a seal too, from a key that none holds.
// That one may be changed while steps are in the log, so it is checked before a step is logged.
#pragma once

#include "tessera/replication/wire/request.h"

namespace tessera::moves {

Uid pass_of(ByteView service_key);
Uid seal_of(ByteView replica_key);

// Whether it is a step that would be taken, and that no replica made.
bool is_forged(const Request& request, Uid pass, Uid seal);

}  // namespace tessera::moves
