#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <boost/circular_buffer.hpp>

#include "tessera/base/bytes.h"
#include "tessera/base/prefetch.h"
#include "tessera/tickets/api/types.h"
#include "tessera/tickets/inventory/stable_vector.h"

namespace tessera::inventory {

// Counts an event's holds from 1.
using HoldNumber = uint64_t;
// Counts its orders from 1. Callers see both through its Numbering.
using OrderNumber = uint32_t;
// Where a live hold is in memory. It differs between replicas, so it is never saved or shown.
using Slot = uint32_t;
constexpr Slot kNoSlot = UINT32_MAX;

// A deadline, less all the shifts that its event's holds have had. So a shift touches no hold.
// It may wrap, so only deadlines can be compared.
using Due = uint64_t;

struct alignas(kCacheLineBytes) Hold {
  HoldNumber number = 0;
  api::BuyerId buyer = 0;
  Due due = 0;
  api::Places places;
  // The buyer's other holds. In a free slot, `older` is the next free one.
  Slot older = kNoSlot;
  Slot newer = kNoSlot;
};

enum class Fate : uint8_t { kLive, kExpired, kReleased, kPurchased };

// Fates lie four to a byte, by the holds' numbers.
inline Fate fate_in(ByteView fates, HoldNumber number) {
  return static_cast<Fate>(fates[number / 4] >> (number % 4 * 2) & 3);
}
// For a live hold.
inline void seal_fate(Bytes& fates, HoldNumber number, Fate fate) {
  fates[number / 4] |= static_cast<unsigned>(fate) << (number % 4 * 2);
}

// An event's holds: a cache line for each live one, and two bits for each that has ended.
//
// Holds that were never extended fall due in the order of their numbers, so one queue serves both
// to find them and to expire them. Extended ones leave that queue for a sorted set, and so do those
// that a later hold overtakes after the hold time was shortened.
class Holds {
 public:
  Holds() = default;
  // Resumes from saved fates. The live holds must then be added, in the order of their numbers.
  Holds(HoldNumber issued, Bytes fates) : issued_(issued), fates_(std::move(fates)) {}

  [[nodiscard]] HoldNumber issued() const { return issued_; }
  [[nodiscard]] size_t live() const { return live_; }
  [[nodiscard]] ByteView fates() const { return fates_; }

  Hold& operator[](Slot slot) { return slots_[slot]; }
  const Hold& operator[](Slot slot) const { return slots_[slot]; }

  // kNoSlot unless the hold is live.
  [[nodiscard]] Slot find(HoldNumber number) const;
  // The number must have been issued.
  [[nodiscard]] Fate fate_of(HoldNumber number) const { return fate_in(fates_, number); }
  [[nodiscard]] UnixMs deadline(const Hold& hold) const { return hold.due + shifted_ms_; }
  // A live hold's deadline before any extension.
  [[nodiscard]] UnixMs first_deadline(const Hold& hold) const;
  // The live hold with the earliest deadline, the oldest among equals, or kNoSlot.
  [[nodiscard]] Slot next_due() const;
  // The next to be issued, if none is live.
  [[nodiscard]] HoldNumber oldest_live() const;

  // Numbers ascend. The caller fills in the rest.
  Slot add(HoldNumber number, UnixMs deadline);
  void extend(Slot slot, UnixMs deadline);
  void end(Slot slot, Fate fate);
  // Moves every live hold's times.
  void shift(int64_t ms);

  // For Lookahead.
  [[nodiscard]] HoldNumber oldest_queued() const { return queue_start_; }
  void prefetch_add() const;
  void prefetch_find(HoldNumber number) const;
  // Visits the slots of up to `count` holds at the queue's front. It gives up at a long gap.
  template <class Visit>
  void for_oldest(size_t count, Visit visit) const {
    const size_t end = std::min(queue_.size(), 16 * count);
    for (size_t at = 0; at < end && count > 0; ++at) {
      if (queue_[at] == kNoSlot) continue;
      visit(queue_[at]);
      --count;
    }
  }

  // In the order of their numbers.
  template <class Visit>
  void for_each(Visit visit) const {
    constexpr size_t kPrefetchDistance = 32;
    std::vector<std::pair<HoldNumber, Slot>> others;
    for (const auto& [number, extension] : extended_) others.emplace_back(number, extension.slot);
    std::sort(others.begin(), others.end());
    auto other = others.begin();
    for (size_t at = 0; at < queue_.size(); ++at) {
      for (; other != others.end() && other->first < queue_start_ + at; ++other)
        visit(slots_[other->second]);
      const Slot ahead = queue_[std::min(at + kPrefetchDistance, queue_.size() - 1)];
      if (ahead != kNoSlot) prefetch(&slots_[ahead]);
      if (queue_[at] != kNoSlot) visit(slots_[queue_[at]]);
    }
    for (; other != others.end(); ++other) visit(slots_[other->second]);
  }

 private:
  struct Extension {
    Slot slot;
    Due first_due;
  };

  [[nodiscard]] Due due_at(UnixMs deadline) const { return deadline - shifted_ms_; }
  // False if the hold has been extended, and so is not there.
  bool leave_queue(HoldNumber number);

  HoldNumber issued_ = 0;
  size_t live_ = 0;
  Slot first_free_ = kNoSlot;
  StableVector<Hold> slots_;
  // By number, from queue_start_. kNoSlot marks a gap, and is never at the front.
  boost::circular_buffer<Slot> queue_;
  HoldNumber queue_start_ = 0;
  UnixMs last_deadline_ = 0;  // None in the queue is later.
  uint64_t shifted_ms_ = 0;   // Since the load, so it differs between replicas.
  Bytes fates_;
  absl::flat_hash_map<HoldNumber, Extension> extended_;
  absl::btree_set<std::pair<Due, HoldNumber>> extended_due_;
};

}  // namespace tessera::inventory
