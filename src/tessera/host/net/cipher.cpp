#include "tessera/host/net/cipher.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#ifdef TESSERA_IPSEC_MB
#define NO_COMPAT_IMB_API_053  // Its old names, such as SHA1, are OpenSSL's too.
#include <intel-ipsec-mb.h>
#endif

#include <stdexcept>

#include "tessera/base/check.h"

namespace tessera::net {

#ifdef TESSERA_IPSEC_MB

namespace {

// Only its table of functions is used, so threads can share it.
const IMB_MGR* gcm_functions() {
  static const IMB_MGR* const functions = [] {
    std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> made(alloc_mb_mgr(0), free_mb_mgr);
    TESSERA_CHECK(made != nullptr);
    IMB_ARCH found = IMB_ARCH_NONE;
    init_mb_mgr_auto(made.get(), &found);
    if (found <= IMB_ARCH_NOAESNI) {
      throw std::runtime_error(
          "this processor has no AES instructions: give a virtual machine its host's processor "
          "type, or build with -DTESSERA_IPSEC_MB=OFF");
    }
    return made.release();
  }();
  return functions;
}

}  // namespace

struct Cipher::State {
  alignas(64) gcm_key_data keys;
  const IMB_MGR* functions = gcm_functions();
  ~State() { OPENSSL_cleanse(&keys, sizeof keys); }
};

Cipher::Cipher(const Key& key) : state_(new State{}) {
  IMB_AES128_GCM_PRE(state_->functions, key.data(), &state_->keys);
}

void Cipher::encrypt(const Parts& parts) {
  const auto& [nonce, associated, message, tag] = parts;
  gcm_context_data context;
  IMB_AES128_GCM_ENC(state_->functions, &state_->keys, &context, message.data(), message.data(),
                     message.size(), nonce.data(), associated.data(), associated.size(), tag.data(),
                     tag.size());
}

bool Cipher::decrypt(const Parts& parts) {
  const auto& [nonce, associated, message, tag] = parts;
  gcm_context_data context;
  std::array<uint8_t, kTagBytes> right{};
  IMB_AES128_GCM_DEC(state_->functions, &state_->keys, &context, message.data(), message.data(),
                     message.size(), nonce.data(), associated.data(), associated.size(),
                     right.data(), right.size());
  return CRYPTO_memcmp(right.data(), tag.data(), tag.size()) == 0;
}

#else

namespace {

enum Direction { kDecrypt = 0, kEncrypt = 1 };

void transform(EVP_CIPHER_CTX* cipher, const Cipher::Parts& parts, Direction direction) {
  const auto update = [&](ByteView in, uint8_t* out) {
    int size = static_cast<int>(in.size());
    TESSERA_CHECK(in.empty() || EVP_CipherUpdate(cipher, out, &size, in.data(), size) == 1);
  };
  TESSERA_CHECK(
      EVP_CipherInit_ex2(cipher, nullptr, nullptr, parts.nonce.data(), direction, nullptr) == 1);
  update(parts.associated, nullptr);
  update(parts.message, parts.message.data());
}

}  // namespace

struct Cipher::State {
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context{EVP_CIPHER_CTX_new(),
                                                                          EVP_CIPHER_CTX_free};
};

Cipher::Cipher(const Key& key) : state_(new State{}) {
  static EVP_CIPHER* const aes = EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr);
  TESSERA_CHECK(EVP_EncryptInit_ex2(state_->context.get(), aes, key.data(), nullptr, nullptr) == 1);
}

void Cipher::encrypt(const Parts& parts) {
  EVP_CIPHER_CTX* cipher = state_->context.get();
  uint8_t* tag = parts.tag.data();
  int size = 0;
  transform(cipher, parts, kEncrypt);
  TESSERA_CHECK(EVP_CipherFinal_ex(cipher, tag, &size) == 1 &&
                EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

bool Cipher::decrypt(const Parts& parts) {
  EVP_CIPHER_CTX* cipher = state_->context.get();
  uint8_t* tag = parts.tag.data();
  int size = 0;
  transform(cipher, parts, kDecrypt);
  return EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1 &&
         EVP_CipherFinal_ex(cipher, tag, &size) == 1;
}

#endif

void Cipher::Free::operator()(State* state) const { delete state; }

}  // namespace tessera::net
