#pragma once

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
class Seen {
 public:
  enum class Verdict : uint8_t { kNew, kSeen, kUnsure };

  // Shed requests leave holes for good. Past this many the older half is forgotten, which bounds a
  // client at 64 KiB and leaves its recent retries off the disk.
  static constexpr size_t kMaxGaps = 4096;

  Seen() = default;
  Seen(uint64_t highest, Gaps gaps);

  [[nodiscard]] Verdict check(uint64_t counter) const {
    return counter > highest_ ? Verdict::kNew : check_lower(counter);
  }

  // The counter must not have been added before.
  void add(uint64_t counter) {
    if (counter - 1 != highest_) add_out_of_turn(counter);
    if (counter > highest_) highest_ = counter;
  }

  // These two load into the cache what a counter needs that comes out of turn, as many do while
  // calls are shed. The second comes a while after the first.
  void prefetch_gaps(uint64_t counter) const {
    if (counter - 1 != highest_) prefetch(gaps_.get());
  }
  void prefetch_newest_gap(uint64_t counter) const {
    if (counter - 1 != highest_ && gaps_) prefetch(gaps_->ranges.data() + gaps_->ranges.size());
  }

  [[nodiscard]] uint64_t highest() const { return highest_; }
  [[nodiscard]] bool has_gaps() const { return gaps_ && !gaps_->empty(); }
  [[nodiscard]] Gaps gaps() const { return gaps_ ? *gaps_ : Gaps(); }

 private:
  [[nodiscard]] Verdict check_lower(uint64_t counter) const;
  void add_out_of_turn(uint64_t counter);

  uint64_t highest_ = 0;
  std::unique_ptr<Gaps> gaps_;  // Null for a client that has always counted in order.
};

}  // namespace tessera::results
