#pragma once

#include <functional>

#include "tessera/base/bytes.h"

namespace tessera::state {

// Takes all of a file's bytes in order, in pieces of any size. Unless they are as they were
// written, it throws Damaged, with the last piece at the latest.
using FileCheck = std::function<void(ByteView piece)>;

}  // namespace tessera::state
