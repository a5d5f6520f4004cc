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
//
// A caller's counters are nearly dense, so each has a fixed place in a block. Filing a record is
// then one store, in whatever order the counters come and however many stay unused.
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

  struct Filed {
    uint64_t counter;
    const Record* record;
  };

  // The block for the counters from `first` on.
  struct Range {
    uint64_t first;
    uint32_t block;
  };

  // One caller's records.
  struct Series {
    Caller caller;
    uint64_t highest_before = 0;           // Its highest counter in earlier periods.
    bool had_gaps = false;                 // Below that one.
    absl::InlinedVector<Range, 1> ranges;  // Ascending.
    std::span<const Filed> records;        // By counter. Only after spell_out.
  };

  static constexpr uint32_t kNone = UINT32_MAX;

  // Where a caller's records are. It lapses at a clear, so clear need not tell anyone.
  struct Hint {
    uint32_t generation = 0;  // Of the last period in which it had any.
    uint32_t series = kNone;
    uint32_t series_before = kNone;  // In the period before that one.
    uint32_t block = kNone;          // Of its highest counter.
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

  // Periods count from 1. Two take turns, so one's generation rises in steps of two.
  explicit Period(std::shared_ptr<state::ChunkPool> pool, uint32_t generation = 1)
      : arena_(std::move(pool)), generation_(generation) {}
  [[nodiscard]] uint32_t next_generation() const { return generation_ + 2; }

  static const Record* keep(const Outcome& outcome, state::Arena& arena);

  // `seen` has the caller's counters before this one. Updates the hint.
  void add(const Caller& caller, Hint& hint, const Seen& seen, uint64_t counter,
           const Outcome& outcome);
  // These load into the cache what `add` needs. If the first returns true, the other two follow,
  // each a while after the one before.
  bool prefetch_add(const Hint& hint, const Seen& seen, uint64_t counter) const;
  void prefetch_range(const Hint& hint, const Seen& seen, uint64_t counter) const;
  void prefetch_place(const Hint& hint, const Seen& seen, uint64_t counter) const;
  // Returns the number of the event's bundle, which is `unused` if this key begins it.
  uint64_t add_key(const Caller& key, uint64_t hash, const Outcome& outcome, uint64_t unused);
  void prefetch_chain(uint64_t hash) const { prefetch(&chains_[hash & (chains_.size() - 1)]); }
  // Sets each series' `records`, for the checkpoint's thread alone. The period must be frozen.
  void spell_out();
  // Voids what it has of the event so far. The hints to that must be dropped.
  void forget(uint64_t event);
  // Keeps its memory for the next use.
  void clear();

  [[nodiscard]] bool has(const Hint& hint) const { return series_of(hint) != kNone; }
  // Both give null if there is none.
  [[nodiscard]] const Record* find(const Hint& hint, uint64_t counter) const;
  [[nodiscard]] const Record* find_key(const Caller& key, uint64_t hash) const;

  [[nodiscard]] size_t series_count() const { return series_.size(); }
  [[nodiscard]] const Series& series(size_t number) const { return series_[number]; }
  // Calls visit(counter, record) for each, by counter.
  template <class Visit>
  void for_each_record(const Series& series, Visit visit) const {
    for (const auto [first, block] : series.ranges) {
      for (size_t at = 0; at < kBlockCounters; ++at) {
        if (const Record* record = blocks_[block][at]) visit(first + at, record);
      }
    }
  }
  [[nodiscard]] std::span<const Listed> keys() const { return keys_; }
  [[nodiscard]] std::span<const Bundle> bundles() const { return bundles_; }
  // Each such event, with the number of series that there were.
  [[nodiscard]] const auto& forgotten() const { return forgotten_; }
  [[nodiscard]] bool is_void(size_t series) const;
  // Appends all of the event's records.
  void list(uint64_t event, std::deque<Named>& records) const;

 private:
  static constexpr size_t kBlockCounters = 16;
  // Null for a counter that has no record in this period.
  using Block = std::array<const Record*, kBlockCounters>;

  // Items that never move, and whose memory is used again. A std::deque would divide to find one.
  template <class T>
  class Stock {
   public:
    [[nodiscard]] uint32_t size() const { return size_; }
    T& operator[](size_t at) const { return chunks_[at / kPerChunk]->items[at % kPerChunk]; }
    // Returns its number. It may still hold what it had before a clear.
    uint32_t take() {
      if (size_ + kAhead >= chunks_.size() * kPerChunk)
        chunks_.push_back(std::make_unique<Chunk>());
      prefetch(&(*this)[size_ + kAhead], sizeof(T));
      return size_++;
    }
    void clear() { size_ = 0; }

   private:
    static constexpr size_t kPerChunk = 128;
    static constexpr size_t kAhead = 4;  // Spare ones left the cache long ago.
    struct alignas(kCacheLineBytes) Chunk {
      std::array<T, kPerChunk> items;
    };
    std::vector<std::unique_ptr<Chunk>> chunks_;
    uint32_t size_ = 0;
  };

  // Whether the hint names the counter's block.
  [[nodiscard]] bool has_block(const Hint& hint, const Seen& seen, uint64_t counter) const {
    return hint.generation == generation_ && hint.block != kNone &&
           (counter ^ seen.highest()) < kBlockCounters;
  }
  // Where the counter's range is, if none is missing up to the last one, which has `newest`.
  static const Range& likely_range(const Series& series, uint64_t newest, uint64_t counter);
  // The counter's range, or where it would be.
  static const Range* range_for(const Series& series, uint64_t newest, uint64_t counter);
  [[nodiscard]] uint32_t series_of(const Hint& hint) const {
    if (hint.generation == generation_) return hint.series;
    return hint.generation == generation_ + 1 ? hint.series_before : kNone;
  }
  const Record* keep(const Outcome& outcome) { return keep(outcome, arena_); }
  uint32_t start_series(const Caller& caller, const Seen& seen);
  uint32_t start_block();
  // For a counter that the hint has no block for. The arguments are those of `add`.
  uint32_t block_for(const Caller& caller, Hint& hint, const Seen& seen, uint64_t counter);
  void chain(size_t place);
  // Counting from 1, or 0 if it is not here.
  [[nodiscard]] uint32_t place_of(const Caller& key, uint64_t hash) const;

  state::Arena arena_;
  Stock<Series> series_;
  Stock<Block> blocks_;
  size_t record_count_ = 0;  // In the blocks.
  std::vector<Filed> spelled_out_;
  uint32_t generation_;
  std::vector<Listed> keys_;
  // The newest key of each chain, counting from 1. Their number is a power of two.
  std::vector<uint32_t> chains_ = {0};
  std::vector<Bundle> bundles_;
  // The places of those that are not void, by event and by whether they are kAsRows.
  absl::flat_hash_map<std::pair<uint64_t, bool>, uint32_t> open_bundles_;
  absl::flat_hash_map<uint64_t, size_t> forgotten_;
};

}  // namespace tessera::results
