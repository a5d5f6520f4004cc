// Format 1 stored a request's content with no key.
#pragma once

#include "tessera/replication/wire/request.h"

namespace tessera::quirk {

// A body of format 1 that was not committed before the upgrade may be in a later entry.
inline bool is_unkeyed(const Request& request) {
  return request.format == 1 || (request.payload_size > 0 && request.payload_digest == Digest{});
}

inline Checksum unkeyed_content_of(const Request& request) {
  return checksum_of(request.command, request.payload_checksum.value);
}

}  // namespace tessera::quirk
