// A checkpoint pays microseconds for each key that it writes. With 100,000 busy events, most have
// gained only a few bytes since the last one. So such an event keeps its newest bytes in memory, as
// a tail, and the daybook stores the additions to all tails together, in the order of their coming.
// An owner folds its tail into keys of its own once it is long enough to be worth them, or when the
// daybook asks, so that old pages can go.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>

#include "tessera/tickets/state/store.h"

namespace tessera::state {

// Earlier log formats have no daybook.
constexpr uint8_t kDaybookFormat = 6;
// So many events in each checkpoint get keys of their own at once. The busiest mostly come first,
// and their bytes are then written only once.
constexpr size_t kEventsSavedAlone = 1024;
// The simulator has few events, and should have tails.
constexpr size_t events_saved_alone(bool simulated) { return simulated ? 1 : kEventsSavedAlone; }

// An event has at most one tail of each kind.
struct Tail {
  enum Kind : uint8_t { kJournal, kKeys };
  // An owner folds a tail of this size by itself. The rest of 4 KiB takes the last addition.
  static constexpr size_t kFullBytes = 4 * kKiB - 256;

  // Comes before an addition. A tail has mostly left the cache, so it is moved in few steps.
  static void make_room(Bytes& bytes) {
    if (bytes.capacity() - bytes.size() >= 2 * kCacheLineBytes) return;
    bytes.reserve(bytes.empty() ? 256 : bytes.size() < kKiB / 2 ? kKiB : 4 * kKiB);
  }

  uint64_t event = 0;
  Kind kind = kJournal;

  bool operator==(const Tail&) const = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const Tail& tail) {
    return Hash::combine(std::move(hash), tail.event, tail.kind);
  }
};

// It belongs to its store's thread. Replicas differ in what theirs have.
class Daybook {
 public:
  explicit Daybook(Store& store) : store_(store) {}

  // At a start, before any other call. It may wait for the disk.
  void load();
  // Then each owner takes its tail, which is empty if it had none. Any threads may do so at once.
  [[nodiscard]] Bytes take(Tail tail);

  // `begins` tells that the tail was empty. The bytes must not be.
  void add(Tail tail, ByteView bytes, bool begins);
  // The store has the tail's bytes under other keys by the next checkpoint, or they are void.
  void close(Tail tail);
  // Has a few of the oldest tails folded, if it is time. `fold` must close the tail.
  void fold_overdue(absl::FunctionRef<void(Tail)> fold);
  // For Store::freeze.
  void save();

 private:
  struct Open {
    uint64_t first_page = 0;
    Bytes loaded;
  };

  void write(Tail tail, ByteView bytes);
  void put_page();
  // The first page that an open tail needs, or none. That tail is then the first of `by_age_`.
  std::optional<uint64_t> oldest_needed();

  Store& store_;
  Bytes page_;
  // The store has the pages from the first of these up to the second, which is the number of page_.
  uint64_t first_page_ = 0;
  uint64_t next_page_ = 0;
  absl::flat_hash_map<Tail, Open> open_;
  std::deque<std::pair<uint64_t, Tail>> by_age_;  // With their first pages. Some have closed since.
  std::deque<uint64_t> saves_;                    // next_page_ at each of the latest checkpoints.
  size_t added_bytes_ = 0;                        // Since the last fold_overdue.
};

}  // namespace tessera::state
