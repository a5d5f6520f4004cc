#include "tessera/tickets/inventory/hold_cipher.h"

#include <algorithm>
#include <bit>

#include "tessera/base/heritage.h"

namespace tessera::inventory {
namespace {

constexpr uint64_t kRounds = 4;
constexpr int kHalfBits = 32;
constexpr size_t kDecipheredTogether = 32;

// The Feistel network, for up to kMost words side by side. Deciphering takes the rounds backwards,
// and begins with the other half.
template <size_t kMost, bool kBackwards>
void permute(const Aes& aes, std::span<HoldCipher::Word> words) {
  std::array<std::array<uint32_t, kMost>, 2> halves;
  std::array<Aes::Block, kMost> blocks;
  for (size_t i = 0; i < words.size(); ++i) {
    halves[0][i] = static_cast<uint32_t>(words[i].value);
    halves[1][i] = static_cast<uint32_t>(words[i].value >> kHalfBits);
  }
  for (uint64_t step = 0; step < kRounds; ++step) {
    const uint64_t round = kBackwards ? kRounds - 1 - step : step;
    const auto& read = halves[round % 2];
    auto& changed = halves[1 - round % 2];
    for (size_t i = 0; i < words.size(); ++i)
      blocks[i] = {words[i].event, round << kHalfBits | read[i]};
    aes.encipher({blocks.data(), words.size()});
    for (size_t i = 0; i < words.size(); ++i) changed[i] ^= static_cast<uint32_t>(blocks[i][0]);
  }
  for (size_t i = 0; i < words.size(); ++i)
    words[i].value = uint64_t{halves[1][i]} << kHalfBits | halves[0][i];
}

}  // namespace

HoldCipher::HoldCipher(ByteView secret) : aes_(heritage_of(secret).holds) {}

std::array<uint8_t, 32> HoldCipher::secret_of(api::EventId event, UnixMs time) const {
  constexpr uint64_t kNoRound = uint64_t{1} << 63;  // No block of the Feistel network has it.
  std::array<Aes::Block, 2> blocks{
      {{event, kNoRound | 2 * time}, {event, kNoRound | (2 * time + 1)}}};
  aes_.encipher(blocks);
  return std::bit_cast<std::array<uint8_t, 32>>(blocks);
}

api::HoldId HoldCipher::id_of(api::EventId event, uint64_t number) const {
  Word word{event, number};
  permute<1, false>(aes_, {&word, 1});
  return {word.value};
}

api::HoldId HoldCipher::id_of(api::EventId event, uint64_t number, Upcoming& upcoming) const {
  if (upcoming.first == 0 || number - upcoming.first >= kLanes) [[unlikely]]
    refill(event, number, upcoming);
  return upcoming.ids[number - upcoming.first];
}

[[gnu::flatten, gnu::noinline]] void HoldCipher::refill(api::EventId event, uint64_t first,
                                                        Upcoming& upcoming) const {
  std::array<Word, kLanes> words;
  for (size_t i = 0; i < kLanes; ++i) words[i] = {event, first + i};
  permute<kLanes, false>(aes_, words);
  for (size_t i = 0; i < kLanes; ++i) upcoming.ids[i] = {words[i].value};
  upcoming.first = first;
}

void HoldCipher::decipher(std::span<Word> words) const {
  while (!words.empty()) {
    const std::span<Word> lanes = words.first(std::min(words.size(), kDecipheredTogether));
    std::array<uint64_t, kDecipheredTogether> ids;
    for (size_t i = 0; i < lanes.size(); ++i) ids[i] = lanes[i].value;
    permute<kDecipheredTogether, true>(aes_, lanes);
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
