// The numbers that callers see. A restore loses some that were given out, so it makes them leap.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "tessera/base/time.h"

namespace tessera::inventory {

// How far a count of `per_ms` has come by `now`.
uint64_t count_by_clock(UnixMs now, uint64_t per_ms);

// Where numbers go on from after a restore: above `highest`, and above all that any other copy of
// the same history has given out by `now`, as long as none gave out more than `per_ms` on average.
uint64_t leap_from(uint64_t highest, UnixMs now, uint64_t per_ms);

// With this, a log's indexes and the events' serial numbers fit their 48 bits until the year 2159.
constexpr uint64_t kSlowLeapPerMs = 64;
// Four million a second is more than a group can apply, and stays below 2^53 until the year 2089.
constexpr uint64_t kEventLeapPerMs = 4096;

// The index from which a group's positions go on after a restore or a loss. `highest` is the last
// that its state, of the time `saved_at`, has given out. `clock` may be off by any amount.
uint64_t index_after(uint64_t highest, UnixMs saved_at, UnixMs clock);

// Inside, an event counts its holds, orders and changes from 1. This turns counts into numbers and
// back. They are the same until a restore.
class Numbering {
 public:
  enum Series : uint8_t { kHolds, kOrders, kChanges };
  // An event's revisions leap at other times, so they have a Numbering of their own.
  static constexpr Series kRevisions = Series{};
  using Counts = std::array<uint64_t, 3>;
  // What follows the counts is numbered from base + 1.
  struct Leap {
    Counts counts{};
    uint64_t base = 0;
  };

  Numbering() = default;
  explicit Numbering(std::vector<Leap> leaps) : leaps_(std::move(leaps)) {}

  [[nodiscard]] const std::vector<Leap>& leaps() const { return leaps_; }
  void leap(const Counts& counts, UnixMs now, uint64_t offset = 0);

  [[nodiscard]] uint64_t number_of(Series series, uint64_t count) const {
    return leaps_.empty() ? count : leapt_number_of(series, count);
  }
  // 0 for a number that was leapt over. One that is yet to come gives a count that is too.
  [[nodiscard]] uint64_t count_of(Series series, uint64_t number) const {
    if (leaps_.empty()) return number;
    const uint64_t count = count_through(series, number);
    return leapt_number_of(series, count) == number ? count : 0;
  }
  // How many are numbered at most this.
  [[nodiscard]] uint64_t count_through(Series series, uint64_t number) const;
  // How many after the count have consecutive numbers.
  [[nodiscard]] uint64_t unbroken_after(Series series, uint64_t count) const;

 private:
  [[nodiscard]] uint64_t leapt_number_of(Series series, uint64_t count) const;

  std::vector<Leap> leaps_;
};

}  // namespace tessera::inventory
