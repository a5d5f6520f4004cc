#pragma once

#include "tessera/base/digest.h"

namespace tessera {

// The digest_of each, but quicker: the processor's vectors hash many inputs side by side.
void digests_of(std::span<const ByteView> inputs, std::span<Digest> digests);

}  // namespace tessera
