#include "tessera/base/aes.h"

#include <openssl/evp.h>

#include "tessera/base/check.h"

namespace tessera {

Aes::Aes(const Digest& key) : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  TESSERA_CHECK(context_ && EVP_EncryptInit_ex(context_.get(), EVP_aes_128_ecb(), nullptr,
                                               reinterpret_cast<const uint8_t*>(&key), nullptr));
}

void Aes::encipher(std::span<Block> blocks) const {
  if (blocks.empty()) return;
  auto* bytes = reinterpret_cast<uint8_t*>(blocks.data());
  TESSERA_CHECK(EVP_Cipher(context_.get(), bytes, bytes, blocks.size_bytes()) > 0);
}

}  // namespace tessera
