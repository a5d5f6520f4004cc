#include "tessera/base/digest.h"

// On x86 the library picks the widest vector instructions that the processor has.
#ifdef __x86_64__
#include <xxh_x86dispatch.h>
#else
#include <xxhash.h>
#endif

namespace tessera {

Digest digest_of(ByteView bytes, uint64_t seed) {
  return {XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed)};
}

}  // namespace tessera
