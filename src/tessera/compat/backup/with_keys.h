#pragma once

#include "tessera/tools/backup/contents.h"

namespace tessera::backup {

// Reads the contents of a backup before version 3, which kept the service key itself.
std::optional<Contents> decode_with_keys(ByteView bytes);

}  // namespace tessera::backup
