#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <vector>

namespace tessera::inventory {

// An array of bit masks that finds the first one with any wanted bit, in logarithmic time. Each
// inner mask is the union of eight others, which share a cache line.
class MaskTree {
 public:
  // All masks start empty. There can be 8^8 of them.
  explicit MaskTree(uint32_t size);

  void set(uint32_t at, uint64_t mask);
  // The first place in [begin, end) whose mask shares a bit with `wanted`, or `end`.
  [[nodiscard]] uint32_t find(uint32_t begin, uint32_t end, uint64_t wanted) const;
  void prefetch_set(uint32_t at) const;

 private:
  static constexpr uint32_t kFanOut = 8;
  struct alignas(kFanOut * sizeof(uint64_t)) Node {
    std::array<uint64_t, kFanOut> masks{};
  };
  // Bit i: the node's mask i has a wanted bit.
  [[nodiscard]] uint32_t matches(size_t level, uint32_t node, uint64_t wanted) const;

  uint64_t root_ = 0;
  std::vector<Node> nodes_;
  boost::container::static_vector<uint32_t, 8>
      level_starts_;  // Leaves first. The last level is one node.
};

}  // namespace tessera::inventory
