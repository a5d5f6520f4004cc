#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "tessera/base/prefetch.h"

namespace tessera::inventory {

// Answers a sale's commonest question, which is where the first strip is that suits a small party.
//
// For each party there are two sets of strips, and each set is a tree of 16-bit words. The same
// word of all 16 sets lies in one node. So a change of a strip takes a few vector instructions for
// each level, a search takes one word from each, and 50,000 seats need about 4 KB.
class PartyIndex {
 public:
  static constexpr uint32_t kMostParty = 8;

  // In a mask of lengths, bit i stands for a stretch of i + 1 free seats.
  static constexpr uint64_t length_bit(uint32_t length) { return uint64_t{1} << (length - 1); }
  static constexpr uint64_t at_least(uint32_t length) { return ~uint64_t{0} << (length - 1); }
  // The lengths that suit a party: first those that strand no single seat, and then the other.
  static constexpr std::array<uint64_t, 2> choices_of(uint32_t party) {
    return {length_bit(party) | at_least(party + 2), length_bit(party + 1)};
  }

  // All strips start without a stretch. There can be 16^6 of them.
  explicit PartyIndex(uint32_t strips);

  void set(uint32_t strip, uint64_t lengths);
  // The first strip that has one of choices_of(party)[choice]. `party` is up to kMostParty.
  [[nodiscard]] std::optional<uint32_t> first(uint32_t party, size_t choice) const {
    return descend(party, choice, 0);
  }

  // The last nodes, which are all but the leaves of 50,000 seats.
  void prefetch_top() const {
    const size_t count = std::min<size_t>(nodes_.size(), 9);
    prefetch(&nodes_[nodes_.size() - count], count * sizeof(Node));
  }
  // A while after that: the leaf that `first` would end in, with the first choice that has one.
  void prefetch_first(uint32_t party) const {
    const size_t choice = nodes_.back().sets[0][party - 1] != 0 ? 0 : 1;
    prefetch(&nodes_[descend(party, choice, 1).value_or(0)]);
  }
  void prefetch_set(uint32_t strip) const { prefetch(&nodes_[strip / kFanOut]); }

 private:
  static constexpr uint32_t kFanOut = 16;
  using Words [[gnu::vector_size(kMostParty * sizeof(uint16_t))]] = uint16_t;  // By party.
  struct alignas(2 * sizeof(Words)) Node {
    Words sets[2];  // By choice. A std::array would drop the type's attribute.
  };

  // Takes the set's first member in each level down to `lowest`, and returns its number there.
  [[nodiscard]] std::optional<uint32_t> descend(uint32_t party, size_t choice,
                                                size_t lowest) const {
    const auto word = [&](uint32_t node) { return nodes_[node].sets[choice][party - 1]; };
    if (word(level_starts_.back()) == 0) return std::nullopt;
    uint32_t at = 0;
    for (size_t level = level_starts_.size(); level-- > lowest;)
      at = at * kFanOut + std::countr_zero(uint32_t{word(level_starts_[level] + at)});
    return at;
  }

  std::vector<Node> nodes_;
  // Leaves first. The last level is one node.
  boost::container::static_vector<uint32_t, 6> level_starts_;
};

}  // namespace tessera::inventory
