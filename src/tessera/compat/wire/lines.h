// Release 0.4.0 moved a replica by copying its files, and gave each move a new *line* of stays. The
// files that such a move left on an old host must never count again, so their lines are still read.
#pragma once

#include "tessera/replication/wire/stay.h"

namespace tessera::wire::lines {

// The top bits of a stay's number. The bit below them is a flag, and the rest follow the clock.
constexpr uint64_t line_of(const Stay& stay) { return stay.number >> 44; }
constexpr uint64_t kClockBits = (uint64_t{1} << 43) - 1;

// The number that the clock gives a stay in the same line as `last`.
constexpr uint64_t number_in_line(const Stay& last, UnixMs clock) {
  return (last.number & ~kClockBits) | std::min<uint64_t>(clock, kClockBits / 2);
}

// The files that began a line keep its *deed* among their stays, and tell nobody of it. 0.4.0 looks
// for it, if the replica goes back to that release.
constexpr uint64_t kDeedRun = ~uint64_t{0};
constexpr bool is_deed(const Stay& stay) { return stay.run == kDeedRun; }
// The incarnation whose stay or deed this is.
constexpr Incarnation owner_of(const Stay& stay) {
  return is_deed(stay) ? Incarnation{~static_cast<uint64_t>(stay.incarnation)} : stay.incarnation;
}

// Whether the files with these stays have heard of a copy that took their place. They then have its
// stay without the run, or its line without the deed.
inline bool were_left_behind(const std::vector<Stay>& stays, const Stay& own) {
  const auto is_its_deed = [&own](const Stay& kept) {
    return is_deed(kept) && kept.id == own.id && owner_of(kept) == own.incarnation &&
           line_of(kept) == line_of(own);
  };
  return (own.number != 0 && own.run == 0) ||
         (line_of(own) != 0 && std::ranges::none_of(stays, is_its_deed));
}

}  // namespace tessera::wire::lines
