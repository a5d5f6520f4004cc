#include "tessera/base/digest.h"

#include <openssl/evp.h>

#include <memory>

#include "tessera/base/check.h"
#include "tessera/base/per_thread.h"

namespace tessera {
namespace {

// OpenSSL would free its locks at exit, before a static client has ended. Only its first use can
// prevent that, so this runs before the program's own statics are made.
[[gnu::constructor(101)]] void keep_openssl_at_exit() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

}  // namespace

Digest digest_of(ByteView bytes) {
  static const EVP_MD* const sha256 = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  const auto& context = per_thread([] {
    return std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>(EVP_MD_CTX_new(),
                                                                   EVP_MD_CTX_free);
  });
  std::array<uint64_t, 4> words{};
  TESSERA_CHECK(
      EVP_DigestInit_ex2(context.get(), sha256, nullptr) == 1 &&
      EVP_DigestUpdate(context.get(), bytes.data(), bytes.size()) == 1 &&
      EVP_DigestFinal_ex(context.get(), reinterpret_cast<uint8_t*>(words.data()), nullptr) == 1);
  return {{words[0], words[1], words[2]}};
}

}  // namespace tessera
