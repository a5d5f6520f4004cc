#include "tessera/tickets/inventory/party_index.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tessera::inventory {
namespace {

// Few strips have a stretch at a time, so that whole nodes empty and fill.
TEST(PartyIndex, FindsWhatAScanFinds) {
  std::mt19937_64 random(1);
  for (const uint32_t strips : {1, 16, 17, 256, 257, 5000, 250'000}) {
    PartyIndex index(strips);
    std::map<uint32_t, uint64_t> lengths;
    for (int step = 0; step < 1000; ++step) {
      if (lengths.size() > random() % 8) {
        const auto gone = std::next(lengths.begin(), random() % lengths.size());
        index.set(gone->first, 0);
        lengths.erase(gone);
      } else {
        const uint32_t strip = random() % 4 == 0 ? strips - 1 : random() % strips;
        const uint32_t length = 1 + random() % (random() % 4 == 0 ? 64 : 10);
        index.set(strip, lengths[strip] |= PartyIndex::length_bit(length));
      }
      for (uint32_t party = 1; party <= PartyIndex::kMostParty; ++party) {
        for (size_t choice = 0; choice < 2; ++choice) {
          const auto found = std::ranges::find_if(lengths, [&](const auto& strip) {
            return (strip.second & PartyIndex::choices_of(party)[choice]) != 0;
          });
          ASSERT_EQ(index.first(party, choice),
                    found != lengths.end() ? std::optional(found->first) : std::nullopt);
        }
      }
    }
  }
}

}  // namespace
}  // namespace tessera::inventory
