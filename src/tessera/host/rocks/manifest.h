#pragma once

#include "tessera/base/bytes.h"

namespace tessera::state {

// No record of RocksDB's manifest crosses the end of a block.
constexpr size_t kManifestBlockBytes = 32 * kKiB;

// Whether these bytes, from the start of a block, are whole records with the right checksums.
bool are_intact_records(ByteView bytes);

}  // namespace tessera::state
