#include "tessera/tickets/inventory/hold_cipher.h"

#include <gtest/gtest.h>

namespace tessera::inventory {
namespace {

TEST(HoldCipher, BatchesAgreeWithSingleCalls) {
  const HoldCipher cipher(bytes_of("secret"));
  constexpr api::EventId kEvent = 7;
  HoldCipher::Upcoming upcoming;
  std::vector<HoldCipher::Word> words;
  std::vector<uint64_t> numbers{1, 2, 3, 8, 9, 10, 100, 4};
  while (numbers.size() < 3 * HoldCipher::kLanes + 1) numbers.push_back(numbers.back() + 1);
  for (const uint64_t number : numbers) {
    const api::HoldId id = cipher.id_of(kEvent, number);
    EXPECT_EQ(cipher.id_of(kEvent, number, upcoming), id);
    words.push_back({kEvent, id.value});
  }
  cipher.decipher(words);
  for (size_t i = 0; i < words.size(); ++i) EXPECT_EQ(words[i].value, numbers[i]);
}

}  // namespace
}  // namespace tessera::inventory
