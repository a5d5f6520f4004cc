#include "tessera/inventory/hold_cipher.h"

#include <openssl/evp.h>
#include <openssl/sha.h>

#include <bit>

#include "tessera/base/check.h"
#include "tessera/base/codec.h"

namespace tessera::inventory {
namespace {

constexpr uint64_t kRounds = 4;
constexpr int kHalfBits = 32;

}  // namespace

HoldCipher::HoldCipher(ByteView secret) : aes_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  const Bytes material = encode(std::string_view("tessera hold IDs"), secret);
  std::array<uint8_t, SHA256_DIGEST_LENGTH> key{};
  TESSERA_CHECK(SHA256(material.data(), material.size(), key.data()) != nullptr);
  TESSERA_CHECK(aes_ &&
                EVP_EncryptInit_ex(aes_.get(), EVP_aes_128_ecb(), nullptr, key.data(), nullptr));
}

uint64_t HoldCipher::mix(api::EventId event, uint64_t round, uint32_t half) const {
  std::array<uint64_t, 2> block = {event, round << kHalfBits | half};
  auto* bytes = reinterpret_cast<uint8_t*>(block.data());
  TESSERA_CHECK(EVP_Cipher(aes_.get(), bytes, bytes, sizeof block) > 0);
  return block[0] << kHalfBits;
}

api::HoldId HoldCipher::id_of(api::EventId event, uint64_t number) const {
  for (uint64_t round = 0; round < kRounds; ++round) {
    number = std::rotl(number ^ mix(event, round, number), kHalfBits);
  }
  return {number};
}

uint64_t HoldCipher::number_of(api::EventId event, api::HoldId id) const {
  Deciphered& recent = recent_[id.value % recent_.size()];
  if (recent.id == id && recent.event == event) return recent.number;
  uint64_t number = id.value;
  for (uint64_t round = kRounds; round-- > 0;) {
    number = std::rotr(number, kHalfBits);
    number ^= mix(event, round, number);
  }
  recent = {event, id, number};
  return number;
}

}  // namespace tessera::inventory
