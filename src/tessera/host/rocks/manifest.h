#pragma once

#include "tessera/base/bytes.h"

namespace tessera::state {

// Whether these bytes, which begin at `offset` of RocksDB's manifest, are whole records with the
// right checksums. RocksDB itself checks a manifest only by opening its database.
bool are_intact_records(ByteView bytes, uint64_t offset);

}  // namespace tessera::state
