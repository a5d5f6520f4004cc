// AES-128-GCM, from whichever library is quickest on this processor.
#pragma once

#include <array>
#include <memory>

#include "tessera/base/bytes.h"

namespace tessera::net {

// One key, for one thread. The nonce is the last kNonceBytes of `header`, all of which is
// authenticated.
class Cipher {
 public:
  using Key = std::array<uint8_t, 16>;
  static constexpr size_t kNonceBytes = 12;
  static constexpr size_t kTagBytes = 16;

  virtual ~Cipher() = default;

  // Fills `out` with the two parts, encrypted, and then the tag.
  virtual void encrypt(ByteView header, ByteView head, ByteView tail, std::span<uint8_t> out) = 0;
  // `sealed` ends with the tag. Decrypts the rest in place, and returns whether it is authentic.
  [[nodiscard]] virtual bool decrypt(ByteView header, std::span<uint8_t> sealed) = 0;
};

std::unique_ptr<Cipher> make_openssl_cipher(const Cipher::Key& key);
// Intel's multi-buffer library, which uses the vector AES instructions that OpenSSL 3.0 does not.
// Null if this build lacks the library, or the processor those instructions.
std::unique_ptr<Cipher> make_vector_cipher(const Cipher::Key& key);

}  // namespace tessera::net
