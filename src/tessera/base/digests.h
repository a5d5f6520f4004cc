#pragma once

#include "tessera/base/digest.h"

namespace tessera {

// As digest_of for each input, in little over half the time on AMD's processors.
void digests_of(std::span<const ByteView> inputs, std::span<Digest> digests);

}  // namespace tessera
