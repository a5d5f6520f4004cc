// Each recovery of a group begins a new generation of it. See docs/protocol.md.
#pragma once

#include <algorithm>
#include <vector>

#include "tessera/replication/wire/ids.h"

namespace tessera {

// The first log format that has generations. A recovery switches its group to it.
constexpr uint8_t kGenerationsFormat = 6;

// Later ones are greater. A group that has never been recovered is in generation 0.
enum class Generation : uint64_t {};
constexpr uint64_t number(Generation generation) { return static_cast<uint64_t>(generation); }

// For a recovery that accepts a loss. The upper half is the clock's seconds, so that it also passes
// generations that nobody has mentioned. The rest is random, so that two operators do not draw the
// same, and low, so that recoveries without loss can follow within that second.
constexpr Generation generation_after(Generation highest, UnixMs clock, uint64_t random) {
  const uint64_t upper = std::max<uint64_t>((number(highest) >> 32) + 1, clock / 1000);
  return Generation{upper << 32 | random >> 36};
}

// A generation, and what the recoveries that led to it knew of.
struct Lineage {
  using Growable = void;
  Generation generation{};
  Index founded{};  // The index of its first checkpoint.
  // All below this were either continued, or given up by an operator who accepted a loss.
  Generation floor{};
  std::vector<Generation> earlier;  // Those from `floor` on that it has continued or called off.
  // When it was founded, and when `floor` was set. By the operators' clocks, but never before the
  // beginning of a generation whose machines answered them.
  UnixMs began = 0;
  UnixMs floor_set = 0;

  // False if that generation may have sold what this one knows nothing of.
  [[nodiscard]] bool supersedes(Generation other) const {
    return other < floor || std::ranges::count(earlier, other) > 0;
  }
  // One that was founded after the loss, from machines which that left out, is not given up with
  // them: its operator has been told that it may sell.
  [[nodiscard]] bool supersedes(const Lineage& other) const {
    return (other.generation < floor && other.began <= floor_set) ||
           std::ranges::count(earlier, other.generation) > 0;
  }
  bool operator==(const Lineage&) const = default;
};

}  // namespace tessera
