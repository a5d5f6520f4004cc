#include "tessera/host/net/cipher.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <numeric>

namespace tessera::net {
namespace {

// The encrypted message, then the tag.
Bytes encrypted_by_openssl(const Cipher::Key& key, const Cipher::Parts& parts) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> aes(EVP_CIPHER_CTX_new(),
                                                                            EVP_CIPHER_CTX_free);
  Bytes out(parts.message.size() + Cipher::kTagBytes);
  uint8_t* tag = &out[parts.message.size()];
  int size = 0;
  EVP_EncryptInit_ex2(aes.get(), EVP_aes_128_gcm(), key.data(), parts.nonce.data(), nullptr);
  EVP_EncryptUpdate(aes.get(), nullptr, &size, parts.associated.data(),
                    static_cast<int>(parts.associated.size()));
  EVP_EncryptUpdate(aes.get(), out.data(), &size, parts.message.data(),
                    static_cast<int>(parts.message.size()));
  EVP_EncryptFinal_ex(aes.get(), tag, &size);
  EVP_CIPHER_CTX_ctrl(aes.get(), EVP_CTRL_AEAD_GET_TAG, Cipher::kTagBytes, tag);
  return out;
}

// A cluster may mix builds with either library.
TEST(Cipher, AgreesWithOpenSslAtEverySize) {
  const Cipher::Key key{9, 8, 7, 6, 5, 4, 3, 2, 1, 0, 1, 2, 3, 4, 5, 6};
  const Bytes header(28, 0x5a);
  Cipher cipher(key);
  for (size_t size = 0; size < 64 * kKiB; size += size < 2000 ? 1 : 997) {
    Bytes plain(size + Cipher::kTagBytes);
    std::iota(plain.begin(), plain.end(), size);
    Bytes sealed = plain;
    const Cipher::Parts parts{{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12},
                              header,
                              std::span(sealed).first(size),
                              std::span(sealed).last<Cipher::kTagBytes>()};
    const Bytes expected = encrypted_by_openssl(key, parts);
    cipher.encrypt(parts);
    ASSERT_EQ(sealed, expected) << size;
    ASSERT_TRUE(cipher.decrypt(parts)) << size;
    ASSERT_TRUE(std::ranges::equal(parts.message, std::span(plain).first(size))) << size;
  }
}

}  // namespace
}  // namespace tessera::net
