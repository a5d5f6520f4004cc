// What a backup keeps of the service key.
#pragma once

#include "tessera/base/checksum.h"
#include "tessera/base/digest.h"

namespace tessera {

// The keys that a state needs in order to keep its meaning. They are derived from the service key
// that the first cluster was founded with, and do not give that away.
struct Heritage {
  Digest holds;          // Enciphers hold IDs.
  Digest contents;       // Tells the requests under one ID apart.
  Checksum fingerprint;  // A state records it.
  bool operator==(const Heritage&) const = default;
};

// The service's secret in a restored cluster: a key of its own, and what it has inherited.
Bytes secret_with(const std::array<uint8_t, 32>& key, const Heritage& heritage);
// What such a secret carries. From a secret of any other length it is derived.
Heritage heritage_of(ByteView secret);

}  // namespace tessera
