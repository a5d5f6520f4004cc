#include "tessera/base/digest.h"

#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <bit>

namespace tessera {
namespace {

// OpenSSL would free its locks at exit, before a static client has ended. Only its first use can
// prevent that, so this runs before the program's own statics are made.
[[gnu::constructor(101)]] void keep_openssl_at_exit() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

}  // namespace

std::array<uint8_t, 32> sha256_of(ByteView bytes) {
  SHA256_CTX context;
  std::array<uint8_t, 32> hash{};
  // The newer interface, EVP, allocates and wipes a context for each digest.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
  SHA256_Init(&context);
  SHA256_Update(&context, bytes.data(), bytes.size());
  SHA256_Final(hash.data(), &context);
#pragma GCC diagnostic pop
  return hash;
}

Digest digest_of(ByteView bytes) {
  const auto words = std::bit_cast<std::array<uint64_t, 4>>(sha256_of(bytes));
  return {{words[0], words[1], words[2]}};
}

}  // namespace tessera
