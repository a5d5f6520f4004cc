#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <vector>

#include "tessera/base/prefetch.h"

namespace tessera::results {

// The unused counters below a client's highest.
struct Gaps {
  struct Range {
    uint64_t first = 0;
    uint64_t last = 0;
  };
  // Gaps up to here have been let go from this list, and only the stored results can tell.
  uint64_t forgotten_to = 0;
  std::vector<Range> ranges;  // Ascending and disjoint.

  [[nodiscard]] bool empty() const { return forgotten_to == 0 && ranges.empty(); }
};

// Which counters one client has used in one event. Counters start at 1.
//
// Shed calls and late bodies make most counters of an overloaded sale come out of turn. So the
// unused ones near the highest are bits of one word, and only older ones are listed.
class Seen {
 public:
  enum class Verdict : uint8_t { kNew, kSeen, kUnsure };

  // Shed requests leave holes for good. Past this many the older half is forgotten, which bounds a
  // client at 64 KiB and leaves its recent retries off the disk.
  static constexpr size_t kMaxGaps = 4096;

  Seen() = default;
  Seen(uint64_t highest, Gaps gaps);

  [[nodiscard]] Verdict check(uint64_t counter) const {
    if (counter > highest_) return Verdict::kNew;
    if (!is_near(counter)) return check_listed(counter);
    return (holes_ & bit_of(counter)) != 0 ? Verdict::kNew : Verdict::kSeen;
  }

  // The counter must not have been added before.
  void add(uint64_t counter) {
    if (!is_near(counter)) [[unlikely]]
      return add_far(counter);
    // The bits between the two. There are none for a counter below the highest.
    const uint64_t skipped = (bit_of(counter) - 1) & ~(2 * bit_of(highest_) - 1);
    holes_ = (holes_ | skipped) & ~bit_of(counter);
    highest_ = std::max(highest_, counter);
  }

  void prefetch_gaps(uint64_t counter) const {
    if (!is_near(counter)) prefetch(gaps_.get());
  }

  [[nodiscard]] uint64_t highest() const { return highest_; }
  [[nodiscard]] bool has_gaps() const { return holes_ != 0 || (gaps_ && !gaps_->empty()); }
  [[nodiscard]] Gaps gaps() const;

 private:
  static constexpr uint64_t kWordBits = 64;

  static uint64_t bit_of(uint64_t counter) { return uint64_t{1} << counter % kWordBits; }
  // Whether its bit is in the same word as the highest's.
  [[nodiscard]] bool is_near(uint64_t counter) const { return (counter ^ highest_) < kWordBits; }
  [[nodiscard]] Verdict check_listed(uint64_t counter) const;
  void add_far(uint64_t counter);
  void list_holes(std::vector<Gaps::Range>& ranges) const;

  uint64_t highest_ = 0;
  uint64_t holes_ = 0;          // A bit for each unused counter that is near, and lower.
  std::unique_ptr<Gaps> gaps_;  // The others. Null for a client that has never left any.
};

}  // namespace tessera::results
