#include "tessera/base/checksum.h"

#include "tessera/base/xxh3.h"

namespace tessera {

Checksum checksum_of(ByteView bytes, uint64_t seed) {
  return {XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed)};
}

}  // namespace tessera
