#include <openssl/evp.h>

#include "tessera/base/check.h"
#include "tessera/net/cipher.h"

namespace tessera::net {
namespace {

class OpensslCipher final : public Cipher {
 public:
  explicit OpensslCipher(const Key& key) {
    static EVP_CIPHER* const aes = EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr);
    TESSERA_CHECK(EVP_CipherInit_ex2(context(), aes, key.data(), nullptr, kEncrypt, nullptr) == 1);
  }

  void encrypt(ByteView header, ByteView head, ByteView tail, std::span<uint8_t> out) override {
    uint8_t* tag = out.last(kTagBytes).data();
    int size = 0;
    begin(header, kEncrypt);
    update(head, out.data());
    update(tail, out.data() + head.size());
    TESSERA_CHECK(EVP_CipherFinal_ex(context(), tag, &size) == 1);
    TESSERA_CHECK(EVP_CIPHER_CTX_ctrl(context(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
  }

  bool decrypt(ByteView header, std::span<uint8_t> sealed) override {
    uint8_t* tag = sealed.last(kTagBytes).data();
    int size = 0;
    begin(header, kDecrypt);
    update(sealed.first(sealed.size() - kTagBytes), sealed.data());
    return EVP_CIPHER_CTX_ctrl(context(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1 &&
           EVP_CipherFinal_ex(context(), tag, &size) == 1;
  }

 private:
  enum Direction { kDecrypt = 0, kEncrypt = 1 };

  [[nodiscard]] EVP_CIPHER_CTX* context() const { return context_.get(); }

  void begin(ByteView header, Direction direction) {
    const uint8_t* nonce = header.last(kNonceBytes).data();
    TESSERA_CHECK(EVP_CipherInit_ex2(context(), nullptr, nullptr, nonce, direction, nullptr) == 1);
    update(header, nullptr);
  }

  // With `out` null, the bytes are only authenticated.
  void update(ByteView in, uint8_t* out) {
    int size = 0;
    if (in.empty()) return;
    TESSERA_CHECK(EVP_CipherUpdate(context(), out, &size, in.data(), static_cast<int>(in.size())) ==
                  1);
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

}  // namespace

std::unique_ptr<Cipher> make_openssl_cipher(const Cipher::Key& key) {
  return std::make_unique<OpensslCipher>(key);
}

}  // namespace tessera::net
