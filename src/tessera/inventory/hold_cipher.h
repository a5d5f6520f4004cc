#pragma once

#include <openssl/types.h>

#include <array>
#include <memory>

#include "tessera/api/types.h"
#include "tessera/base/bytes.h"

namespace tessera::inventory {

// Turns a hold's number into its ID and back: a keyed permutation of 64 bits, different for each
// event. So an ID needs no table and no randomness, and a guess hits one of n holds with
// probability n / 2^64. It is a four-round Feistel network over AES, since OpenSSL has deprecated
// all its 64-bit block ciphers. For one thread.
class HoldCipher {
 public:
  explicit HoldCipher(ByteView secret);

  [[nodiscard]] api::HoldId id_of(api::EventId event, uint64_t number) const;
  [[nodiscard]] uint64_t number_of(api::EventId event, api::HoldId id) const;

 private:
  struct Deciphered {
    api::EventId event = api::kCatalogue;
    api::HoldId id;
    uint64_t number = 0;
  };

  [[nodiscard]] uint64_t mix(api::EventId event, uint64_t round, uint32_t half) const;

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> aes_;
  // Each ID is deciphered twice in quick succession: to look ahead, and to apply.
  mutable std::array<Deciphered, 128> recent_;
};

}  // namespace tessera::inventory
