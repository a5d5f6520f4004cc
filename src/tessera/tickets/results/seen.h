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
// In an overloaded sale most counters come out of turn, since purchases and releases overtake
// holds, and some holds are shed. So each recent counter has a bit, which is set while it is
// unused, and only older gaps are kept in a list that must be searched.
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
    return is_near(counter) ? verdict_in(newest_word_, counter) : check_older(counter);
  }

  // The counter must not have been added before.
  void add(uint64_t counter) {
    if (!is_near(counter)) return counter > highest_ ? advance_to(counter) : add_older(counter);
    // The bits between the two. There are none for a counter below the highest.
    const uint64_t skipped = (bit_of(counter) - 1) & bits_above(highest_);
    newest_word_ = (newest_word_ | skipped) & ~bit_of(counter);
    highest_ = std::max(highest_, counter);
  }

  // These two load into the cache what the counter needs. The second comes a while after the first.
  void prefetch_older(uint64_t counter) const {
    if (!is_near(counter)) prefetch(older_.get());
  }
  void prefetch_word(uint64_t counter) const {
    if (is_near(counter) || !older_ || older_->words.empty()) return;
    prefetch(counter > highest_ ? &older_->words.back() : older_word_of(counter));
  }

  [[nodiscard]] uint64_t highest() const { return highest_; }
  [[nodiscard]] bool has_gaps() const;
  [[nodiscard]] Gaps gaps() const;

 private:
  static constexpr uint64_t kWordBits = 64;
  // Enough for a whole strand. Past this many, the older half goes to the list.
  static constexpr size_t kMostWords = 64;

  struct alignas(kCacheLineBytes) Older {
    std::vector<uint64_t> words;  // They end just before the newest word.
    Gaps listed;                  // Those before the first word.
  };

  static uint64_t bit_of(uint64_t counter) { return uint64_t{1} << counter % kWordBits; }
  static uint64_t bits_above(uint64_t counter) { return ~uint64_t{1} << counter % kWordBits; }
  static Verdict verdict_in(uint64_t word, uint64_t counter) {
    return (word & bit_of(counter)) != 0 ? Verdict::kNew : Verdict::kSeen;
  }
  // Whether its bit is in the newest word.
  [[nodiscard]] bool is_near(uint64_t counter) const { return (counter ^ highest_) < kWordBits; }
  // For a lower counter that is not near. Null if only the list knows it.
  [[nodiscard]] uint64_t* older_word_of(uint64_t counter) const {
    const uint64_t behind = highest_ / kWordBits - counter / kWordBits;
    return behind <= older_->words.size() ? &older_->words.end()[-static_cast<ptrdiff_t>(behind)]
                                          : nullptr;
  }
  [[nodiscard]] Verdict check_older(uint64_t counter) const;
  void add_older(uint64_t counter);
  // For a higher counter that is not near.
  void advance_to(uint64_t counter);

  uint64_t highest_ = 0;
  uint64_t newest_word_ = 0;      // The one with the highest's bit. Those above it are clear.
  std::unique_ptr<Older> older_;  // Null for a client that has left no gap in an older word.
};

}  // namespace tessera::results
