// Reads replication's records as format 1 stored them. Every replica converts them alike.
#pragma once

#include "tessera/replication/wire/entry.h"

namespace tessera::wire::format_1 {

std::optional<CheckpointMeta> decode_meta(ByteView bytes);
// As wire::take_stored_entry.
std::optional<StoredEntry> take_stored_entry(ByteView& bytes);

}  // namespace tessera::wire::format_1
