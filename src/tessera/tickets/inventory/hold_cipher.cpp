#include "tessera/tickets/inventory/hold_cipher.h"

#include <openssl/evp.h>

#include <bit>

#include "tessera/base/check.h"
#include "tessera/base/heritage.h"

namespace tessera::inventory {
namespace {

constexpr uint64_t kRounds = 4;
constexpr int kHalfBits = 32;

}  // namespace

HoldCipher::HoldCipher(ByteView secret) : aes_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  const Digest key = heritage_of(secret).holds;
  TESSERA_CHECK(aes_ && EVP_EncryptInit_ex(aes_.get(), EVP_aes_128_ecb(), nullptr,
                                           reinterpret_cast<const uint8_t*>(&key), nullptr));
}

void HoldCipher::mix(uint64_t round, std::span<Word> words) const {
  std::array<std::array<uint64_t, 2>, kLanes> blocks;
  for (size_t i = 0; i < words.size(); ++i) {
    blocks[i] = {words[i].event, round << kHalfBits | static_cast<uint32_t>(words[i].value)};
  }
  auto* bytes = reinterpret_cast<uint8_t*>(blocks.data());
  TESSERA_CHECK(EVP_Cipher(aes_.get(), bytes, bytes, words.size() * sizeof blocks[0]) > 0);
  for (size_t i = 0; i < words.size(); ++i) words[i].value ^= blocks[i][0] << kHalfBits;
}

void HoldCipher::encipher(std::span<Word> words) const {
  for (uint64_t round = 0; round < kRounds; ++round) {
    mix(round, words);
    for (Word& word : words) word.value = std::rotl(word.value, kHalfBits);
  }
}

api::HoldId HoldCipher::id_of(api::EventId event, uint64_t number) const {
  Word word{event, number};
  encipher({&word, 1});
  return {word.value};
}

api::HoldId HoldCipher::id_of(api::EventId event, uint64_t number, Upcoming& upcoming) const {
  if (upcoming.first == 0 || number - upcoming.first >= kLanes) {
    std::array<Word, kLanes> words;
    for (size_t i = 0; i < kLanes; ++i) words[i] = {event, number + i};
    encipher(words);
    for (size_t i = 0; i < kLanes; ++i) upcoming.ids[i] = {words[i].value};
    upcoming.first = number;
  }
  return upcoming.ids[number - upcoming.first];
}

void HoldCipher::decipher(std::span<Word> words) const {
  while (!words.empty()) {
    const std::span<Word> lanes = words.first(std::min(words.size(), kLanes));
    std::array<uint64_t, kLanes> ids{};
    for (size_t i = 0; i < lanes.size(); ++i) ids[i] = lanes[i].value;
    for (uint64_t round = kRounds; round-- > 0;) {
      for (Word& word : lanes) word.value = std::rotr(word.value, kHalfBits);
      mix(round, lanes);
    }
    for (size_t i = 0; i < lanes.size(); ++i) {
      recent_[ids[i] % recent_.size()] = {lanes[i].event, {ids[i]}, lanes[i].value};
    }
    words = words.subspan(lanes.size());
  }
}

uint64_t HoldCipher::number_of(api::EventId event, api::HoldId id) const {
  const Deciphered& recent = recent_[id.value % recent_.size()];
  if (recent.id == id && recent.event == event) return recent.number;
  Word word{event, id.value};
  decipher({&word, 1});
  return word.value;
}

}  // namespace tessera::inventory
