// Which commands earlier releases can read. Until a group has switched, all its replicas must
// treat the others as its format's release does: it logs them, and stores Status::kInvalid.
//
// A command or a field that is added as docs/formats.md says needs no entry here.
#pragma once

#include "tessera/replication/wire/request.h"

namespace tessera::api::previous {

// Of an encoded command: whether it, or a field that it uses, is newer than that format.
bool lacks(ByteView command, uint8_t format);
// The format that a group must have switched to for that command, or 0 if any will do.
uint8_t first_format_with(ByteView command);

// The request as the rules of its format see it. A new command keeps only what that format's
// release makes of it: at most a tag, with nothing that can be read behind it.
Request as_read(const Request& request);

// The detail for Status::kInvalid, if an earlier format lacks the command. The stored result
// does not say whether the group had switched.
constexpr const char* kNeedsSwitch =
    "unless it breaks a rule in the manual, this request is new in a recent release, and an "
    "upgraded cluster refuses it until `tessera upgrade finish` has run. If it was first sent "
    "before that, it needs a new idempotency key";

}  // namespace tessera::api::previous
