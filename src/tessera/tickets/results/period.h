#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>

#include "tessera/base/prefetch.h"
#include "tessera/replication/wire/request.h"
#include "tessera/tickets/results/page.h"
#include "tessera/tickets/results/seen.h"
#include "tessera/tickets/state/arena.h"

namespace tessera::results {

// A client within an event, or a free-form key within an event.
struct Caller {
  uint64_t event = 0;
  Uid client;
  auto operator<=>(const Caller&) const = default;

  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const Caller& caller) {
    return Hash::combine(std::move(hash), caller.event, caller.client);
  }
};

// The outcomes of the requests between two checkpoints. Once frozen, any threads may read it.
class Period {
 public:
  // The result follows it in memory.
  struct Record {
    Stamp stamp;
    Checksum content;
    size_t result_size;

    [[nodiscard]] Outcome outcome() const {
      return {stamp, content, {reinterpret_cast<const uint8_t*>(this + 1), result_size}};
    }
  };

  // The counter is kept here, since a search that visited records would miss the cache at each.
  struct Filed {
    uint64_t counter;
    const Record* record;
  };

  // One caller's records.
  struct Series {
    Caller caller;
    uint64_t highest_before = 0;            // Its highest counter in earlier periods.
    bool had_gaps = false;                  // Below that one.
    absl::InlinedVector<Filed, 2> records;  // By counter.
  };

  // Where a caller's series is. It lapses at a clear, so clear need not tell anyone.
  struct Hint {
    uint32_t generation = 0;
    uint32_t series = 0;
  };

  // A free-form key. Its result follows it in memory.
  struct Keyed {
    Uid key;
    uint64_t hash;
    Record record;
  };

  struct Listed {
    const Keyed* keyed;
    uint64_t hash;
    uint32_t bundle;  // Its place in this period.
    // The places of the keys before it in its chain and in its bundle, counting from 1.
    uint32_t earlier_in_chain;
    uint32_t earlier_in_bundle;
  };

  // One event's keys. It is void once the event has been forgotten.
  struct Bundle {
    uint64_t event = 0;
    uint64_t number = 0;
    uint32_t keys = 0;
    uint32_t newest = 0;  // Its newest key's place, counting from 1.
    bool is_void = false;
  };
  // In place of a bundle's number, for compat/results/key_rows.h.
  static constexpr uint64_t kAsRows = UINT64_MAX;

  struct Named {
    RequestId id;
    const Record* record;
  };

  // Given the period that it replaces, that one's hints lapse.
  explicit Period(std::shared_ptr<state::ChunkPool> pool, const Period* replaced = nullptr)
      : arena_(std::move(pool)), generation_(replaced != nullptr ? replaced->generation_ + 1 : 1) {}

  static const Record* keep(const Outcome& outcome, state::Arena& arena);

  // `seen` has the caller's counters before this one. Updates the hint.
  void add(const Caller& caller, Hint& hint, const Seen& seen, uint64_t counter,
           const Outcome& outcome);
  // Returns the number of the event's bundle, which is `unused` if this key begins it.
  uint64_t add_key(const Caller& key, uint64_t hash, const Outcome& outcome, uint64_t unused);
  void prefetch_chain(uint64_t hash) const { prefetch(&chains_[hash & (chains_.size() - 1)]); }
  // Files the latest records in their series. Call it before another thread reads.
  void settle();
  // Voids what it has of the event so far. The hints to that must be dropped.
  void forget(uint64_t event);
  // Keeps its memory for the next use.
  void clear();

  [[nodiscard]] bool has(Hint hint) const { return hint.generation == generation_; }
  // Both give null if there is none.
  [[nodiscard]] const Record* find(Hint hint, uint64_t counter);
  [[nodiscard]] const Record* find_key(const Caller& key, uint64_t hash) const;

  [[nodiscard]] size_t series_count() const { return series_count_; }
  [[nodiscard]] const Series& series(size_t number) const { return series_at(number); }
  [[nodiscard]] std::span<const Listed> keys() const { return keys_; }
  [[nodiscard]] std::span<const Bundle> bundles() const { return bundles_; }
  // Each such event, with the number of series that there were.
  [[nodiscard]] const auto& forgotten() const { return forgotten_; }
  [[nodiscard]] bool is_void(size_t series) const;
  // Appends all of the event's records. The period must be settled.
  void list(uint64_t event, std::deque<Named>& records) const;

 private:
  struct Unfiled {
    Filed filed;
    Series* series;
    bool is_highest;
  };

  static constexpr size_t kSeriesPerBlock = 64;

  [[nodiscard]] Series& series_at(size_t number) const {
    return (*series_[number / kSeriesPerBlock])[number % kSeriesPerBlock];
  }
  const Record* keep(const Outcome& outcome) { return keep(outcome, arena_); }
  Hint start_series(const Caller& caller, const Seen& seen);
  void chain(size_t place);
  // Counting from 1, or 0 if it is not here.
  [[nodiscard]] uint32_t place_of(const Caller& key, uint64_t hash) const;

  state::Arena arena_;
  // Those past series_count_ are spares. None moves, and a std::deque would divide to find one.
  std::vector<std::unique_ptr<std::array<Series, kSeriesPerBlock>>> series_;
  size_t series_count_ = 0;
  uint32_t generation_;
  // Filing a record takes two cache misses. Filing many at once overlaps them.
  std::array<Unfiled, 128> unfiled_;
  size_t unfiled_count_ = 0;
  std::vector<Listed> keys_;
  // The newest key of each chain, counting from 1. Their number is a power of two.
  std::vector<uint32_t> chains_ = {0};
  std::vector<Bundle> bundles_;
  // The places of those that are not void, by event and by whether they are kAsRows.
  absl::flat_hash_map<std::pair<uint64_t, bool>, uint32_t> open_bundles_;
  absl::flat_hash_map<uint64_t, size_t> forgotten_;
};

}  // namespace tessera::results
