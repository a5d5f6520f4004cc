#include "tessera/base/checksum.h"

#include "tessera/base/xxh3.h"

namespace tessera {

#ifdef __x86_64__
[[gnu::target("avx")]] static void zero_upper_halves() { __builtin_ia32_vzeroupper(); }

void clear_vector_state() {
  if (__builtin_cpu_supports("avx")) zero_upper_halves();
}
#else
void clear_vector_state() {}
#endif

Checksum checksum_of(ByteView bytes, uint64_t seed) {
  const Checksum sum{XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed)};
  constexpr size_t kMostWithoutVectors = 240;
  if (bytes.size() > kMostWithoutVectors) clear_vector_state();
  return sum;
}

}  // namespace tessera
