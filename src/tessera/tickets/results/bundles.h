// A bundle is the outcomes of one event's free-form keys that one checkpoint saves. It is written
// once, as pages that the keys' hashes choose, so finding an outcome takes one read.
#pragma once

#include <atomic>
#include <mutex>

#include "tessera/tickets/results/content.h"
#include "tessera/tickets/results/period.h"
#include "tessera/tickets/results/register.h"
#include "tessera/tickets/state/daybook.h"

namespace tessera::results {

struct BundlePage {
  uint64_t event = 0;
  uint64_t bundle = 0;
  uint64_t page = 0;

  [[nodiscard]] state::Key key() const;
};

// What memory has of one event's bundles, saved or not. It belongs to the apply thread.
//
// Each key is in the index, or in a register. Those of a quiet event also wait in a tail (see
// state/daybook.h), and are indexed under the number that their bundle will get.
class alignas(kCacheLineBytes) Bundles {
 public:
  class Lookahead;

  // Null if the event has none.
  static std::shared_ptr<Bundles> load(const state::View& view, uint64_t event, ForEach for_each);
  // Follows at a start, with what the daybook had.
  void resume_tail(Bytes tail, const ContentKey& hasher);

  // Enters a new key here and in the open period. There must be no tail.
  void add(const Caller& key, uint64_t hash, const Outcome& outcome, Period& period);
  // Enters it here and in the daybook. The open period must have no key of the event.
  void add_to_tail(const Caller& key, uint64_t hash, const Outcome& outcome,
                   state::Daybook& daybook);
  // Begins a bundle in the open period with the tail's keys.
  void fold_tail(uint64_t event, const ContentKey& hasher, Period& period);
  [[nodiscard]] size_t tail_bytes() const { return tail_.size(); }
  // For each pair that is copied from another store's tables for the event, in order.
  void note_copied(ByteView suffix, ByteView value, const ContentKey& hasher);

  // False is certain, and is what nearly every new key gets.
  [[nodiscard]] bool may_have(uint64_t hash) const;
  // The same, without the keys of the tail and of the open period. Any thread may call it.
  [[nodiscard]] bool may_have_saved(uint64_t hash, uint64_t open_period) const;
  // The result lasts until the next change.
  [[nodiscard]] std::optional<Outcome> find_in_tail(const Uid& key) const;
  // The pages that may have the key, or will once they are saved. It may read registers from the
  // view. Any thread may call it.
  [[nodiscard]] std::vector<BundlePage> pages_for(uint64_t event, uint64_t hash,
                                                  const state::View& view) const;
  // If so, it is in neither of the two periods, and the store must have it.
  [[nodiscard]] bool is_old(const BundlePage& name) const {
    return name.bundle + 2 < sizes_.size();
  }

  // For the registrar.
  [[nodiscard]] const KeyIndex& index() const { return index_; }
  [[nodiscard]] const auto& registers() const { return registers_; }
  // Of its indexes and its registers' filters.
  [[nodiscard]] size_t index_bytes() const;
  // Begins an empty index. The old one is searched until its register is set.
  [[nodiscard]] RegisterWriter retire_index(uint64_t event);
  // The store must have it. It replaces the retired index, or the register with its number.
  void set_register(std::shared_ptr<const Register> one);

  std::atomic<uint64_t> open_in = 0;  // For Keys: the last period that has a bundle of the event.

 private:
  // In an index that has been retired, or in a register.
  [[nodiscard]] bool may_have_had(uint64_t hash) const;
  void note_size(ByteView bundle, ByteView size);
  // A list or a page with this name has been entered. They come in order.
  void note_entered(ByteView name);

  mutable std::mutex mutex_;  // The apply thread needs it only to make a change.
  KeyIndex index_;
  std::shared_ptr<const KeyIndex> retired_;
  std::vector<std::shared_ptr<const Register>> registers_;
  std::vector<uint32_t> sizes_;
  Bytes tail_;
  // By the next freeze, all the keys of the bundles below this have been entered. That is all of
  // them, unless a copy is under way.
  uint64_t entered_ = 0;
};

// Loads into the cache what several new keys will need.
class Bundles::Lookahead {
 public:
  // They must not change before the run.
  void add(const Bundles& bundles, uint64_t hash);
  void run();

 private:
  std::vector<std::pair<const Bundles*, uint64_t>> keys_;
  KeyIndex::Lookahead indexes_;
};

// The results of these two point into the page.
std::optional<Outcome> find_in_bundle_page(ByteView page, const Uid& key);
std::vector<std::pair<Uid, Outcome>> all_in_bundle_page(ByteView page);

// Adds the bundles of periods to their checkpoints' batches.
class BundleSaver {
 public:
  void save(const Period& period, state::Batch& batch);

 private:
  // These are kept for their memory.
  std::vector<const Period::Keyed*> by_page_;
  PageWriter outcomes_;
};

}  // namespace tessera::results
