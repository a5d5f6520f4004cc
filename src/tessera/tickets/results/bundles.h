// A bundle is the outcomes of one event's free-form keys in one checkpoint. It is written once, as
// pages that the keys' hashes choose, so finding an outcome takes one read. See docs/state.md.
#pragma once

#include <mutex>

#include "tessera/tickets/results/content.h"
#include "tessera/tickets/results/key_index.h"
#include "tessera/tickets/results/period.h"
#include "tessera/tickets/state/batch.h"
#include "tessera/tickets/state/store.h"

namespace tessera::results {

struct BundlePage {
  uint64_t event = 0;
  uint64_t bundle = 0;
  uint64_t page = 0;

  [[nodiscard]] state::Key key() const;
};

// What memory has of one event's bundles, saved or not. It is complete, and belongs to the
// apply thread.
class Bundles {
 public:
  // Null if the event has none.
  static std::shared_ptr<Bundles> load(const state::View& view, uint64_t event, ForEach for_each);

  // Enters a new key here and in the open period.
  void add(const Caller& key, uint64_t hash, const Outcome& outcome, Period& period);
  // For each pair that is copied from another store's tables for the event, in order.
  void note_copied(ByteView suffix, ByteView value, const ContentKey& hasher);

  // The pages that may have the key, or will once they are saved. Mostly there are none.
  [[nodiscard]] std::vector<BundlePage> pages_for(uint64_t event, uint64_t hash) const;
  [[nodiscard]] std::vector<BundlePage> pages_for_another_thread(uint64_t event,
                                                                 uint64_t hash) const;
  // If so, it is in neither of the two periods, and the store must have it.
  [[nodiscard]] bool is_old(const BundlePage& name) const {
    return name.bundle + 2 < sizes_.size();
  }
  [[nodiscard]] const KeyIndex& index() const { return index_; }

 private:
  void note_size(ByteView bundle, ByteView size);

  mutable std::mutex mutex_;  // The apply thread takes it only to make a change.
  KeyIndex index_;
  std::vector<uint32_t> sizes_;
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
