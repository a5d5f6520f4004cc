#include "tessera/tickets/inventory/party_index.h"

#include <algorithm>
#include <utility>

namespace tessera::inventory {

PartyIndex::PartyIndex(uint32_t strips) {
  uint32_t total = 0;
  do {
    strips = std::max(1U, (strips + kFanOut - 1) / kFanOut);
    level_starts_.push_back(total);
    total += strips;
  } while (strips > 1);
  nodes_.resize(total);
}

void PartyIndex::set(uint32_t strip, uint64_t lengths) {
  // No small party tells the lengths from 16 on apart.
  const auto short_lengths =
      static_cast<uint16_t>(lengths | (lengths >= length_bit(16) ? length_bit(16) : 0));
  static constexpr Node kWanted = []<size_t... kLess>(std::index_sequence<kLess...>) {
    return Node{{Words{static_cast<uint16_t>(choices_of(kLess + 1)[0])...},
                 Words{static_cast<uint16_t>(choices_of(kLess + 1)[1])...}}};
  }
  (std::make_index_sequence<kMostParty>());
  Node members{};  // All ones for each set that has the strip, or at higher levels the node.
  for (size_t choice = 0; choice < 2; ++choice)
    members.sets[choice] = (kWanted.sets[choice] & short_lengths) != 0;
  uint32_t at = strip;
  for (const uint32_t start : level_starts_) {
    const auto mask = static_cast<uint16_t>(1U << at % kFanOut);
    const Words bit = Words{} + mask;
    at /= kFanOut;
    for (size_t choice = 0; choice < 2; ++choice) {
      Words& words = nodes_[start + at].sets[choice];
      words = (words & ~bit) | (members.sets[choice] & bit);
      members.sets[choice] = words != 0;
    }
  }
}

}  // namespace tessera::inventory
