#include "tessera/base/digest.h"

#include <openssl/crypto.h>
#include <openssl/sha.h>

namespace tessera {
namespace {

// OpenSSL would free its locks at exit, before a static client has ended. Only its first use can
// prevent that, so this runs before the program's own statics are made.
[[gnu::constructor(101)]] void keep_openssl_at_exit() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

}  // namespace

Digest digest_of(ByteView bytes) {
  SHA256_CTX context;
  std::array<uint64_t, 4> words{};
  // The newer interface, EVP, allocates and wipes a context for each digest.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
  SHA256_Init(&context);
  SHA256_Update(&context, bytes.data(), bytes.size());
  SHA256_Final(reinterpret_cast<uint8_t*>(words.data()), &context);
#pragma GCC diagnostic pop
  return {{words[0], words[1], words[2]}};
}

}  // namespace tessera
