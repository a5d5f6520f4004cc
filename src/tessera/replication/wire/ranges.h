// Byte strings travel as pieces. Bodies, replies and transfers all track them this way.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <limits>

#include "tessera/base/bytes.h"

namespace tessera::wire {

struct Range {
  uint32_t begin = 0;
  uint32_t end = 0;
  [[nodiscard]] uint32_t size() const { return end - begin; }
  bool operator==(const Range&) const = default;
};
using Ranges = absl::InlinedVector<Range, 2>;

constexpr Range kEverything{0, std::numeric_limits<uint32_t>::max()};
// The most ranges in one request for missing bytes. The rest wait for the next.
constexpr size_t kMaxRangesAsked = 16;

// The most that is sent for one such request. More would overrun the asker's socket.
constexpr size_t kBurstBytes = 128 * kKiB;

// Which bytes have arrived.
class Coverage {
 public:
  void add(Range range);
  // Forgets everything from `offset` on.
  void cut(uint32_t offset);
  [[nodiscard]] bool covers(Range range) const;
  // At most kMaxRangesAsked of the holes in `within`, lowest first.
  [[nodiscard]] Ranges missing(Range within) const;
  // The parts of `asked` that are here.
  [[nodiscard]] Ranges held(const Ranges& asked) const;

 private:
  Ranges ranges_;  // Sorted, and never touching.
};

// The parts of `asked` that lie in [0, size).
Ranges clip(const Ranges& asked, size_t size);
// As much from the start of `ranges` as makes `bytes`.
Ranges first_bytes(const Ranges& ranges, size_t bytes);

// Cuts `ranges` into pieces of at most `piece_bytes`, and calls `send(range, last)` for each until
// `budget_bytes` are spent. `last` tells the receiver to ask for whatever it still lacks.
template <class Send>
void for_each_piece(const Ranges& ranges, size_t piece_bytes, size_t budget_bytes, Send send) {
  size_t spent = 0;
  for (const Range& range : ranges) {
    for (uint32_t at = range.begin; at < range.end;) {
      const auto size = static_cast<uint32_t>(std::min<size_t>(piece_bytes, range.end - at));
      spent += size;
      const bool last =
          spent >= budget_bytes || (&range == &ranges.back() && at + size == range.end);
      send(Range{at, at + size}, last);
      if (last) return;
      at += size;
    }
  }
}

inline ByteView slice(ByteView bytes, Range range) {
  return bytes.subspan(range.begin, range.size());
}

// A byte string being put together from pieces.
class Assembly {
 public:
  // False if the piece doesn't fit, or disagrees with earlier ones about the total.
  [[nodiscard]] bool add(uint32_t total, uint32_t offset, ByteView piece);
  [[nodiscard]] bool complete() const { return started_ && coverage_.covers(whole()); }
  [[nodiscard]] Ranges missing(uint32_t from = 0) const {
    return coverage_.missing({from, whole().end});
  }
  [[nodiscard]] const Bytes& bytes() const { return bytes_; }
  Bytes take() { return std::move(bytes_); }

 private:
  [[nodiscard]] Range whole() const { return started_ ? Range{0, total_} : kEverything; }

  bool started_ = false;
  uint32_t total_ = 0;
  Bytes bytes_;
  Coverage coverage_;
};

}  // namespace tessera::wire
