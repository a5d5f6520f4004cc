// Which commands the previous release can read. Until a group has switched, all its replicas must
// treat the others as that release does: it logs them, and stores Status::kInvalid.
//
// A command or a field that is added as docs/formats.md says needs no entry here.
#pragma once

#include "tessera/replication/wire/request.h"

namespace tessera::api::previous {

// Of an encoded command: whether it, or a field that it uses, is new in this release.
bool lacks(ByteView command);

// The request as the rules of its format see it. A new command keeps only what the previous release
// makes of it: at most a tag, with nothing that can be read behind it.
Request as_read(const Request& request);

// The detail for Status::kInvalid, if the previous release lacks the command. The stored result
// does not say whether the group had switched.
constexpr const char* kNeedsSwitch =
    "either it breaks a rule in the manual, or it came too early: it is new in release 0.3.0, so "
    "an upgraded cluster takes it only after `tessera upgrade finish`, and under a new "
    "idempotency key";

}  // namespace tessera::api::previous
