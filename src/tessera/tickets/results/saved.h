// How results lie in the store. See docs/state.md. Any of these may wait for the disk.
#pragma once

#include <absl/functional/function_ref.h>

#include "tessera/base/for_each.h"
#include "tessera/replication/ports/service.h"
#include "tessera/tickets/results/clients.h"
#include "tessera/tickets/results/shelves.h"
#include "tessera/tickets/results/trail.h"
#include "tessera/tickets/state/batch.h"
#include "tessera/tickets/state/store.h"

namespace tessera::results {

struct SavedOutcome {
  Answer answer;
  Checksum content;
};

std::optional<SavedOutcome> own(const std::optional<Outcome>& outcome);

// Saves the fingerprints of a checkpoint's new callers, which must come grouped by event.
class Newcomers {
 public:
  Newcomers(state::Batch& batch, bool free_form) : batch_(batch), free_form_(free_form) {}

  void add(const Caller& caller, const Period::Record& record);
  void flush();

 private:
  state::Batch& batch_;
  bool free_form_;
  uint64_t event_ = 0;
  Position position_ = 0;
  std::vector<Checksum> fingerprints_;
};

// Adds periods to their checkpoints' batches. It must be given each one, in order.
class Saver {
 public:
  // `before` holds all earlier periods.
  void save(const Period& period, uint8_t format, const state::View& before, state::Batch& batch);

 private:
  using EncodedGaps = absl::flat_hash_map<Caller, Bytes>;

  void save_series(const Period& period, uint8_t format, const state::View& before,
                   state::Batch& batch);
  [[nodiscard]] Gaps gaps_before(const Period::Series& series, const state::View& before) const;

  // The gaps that the last checkpoint wrote. Past capacity, shed requests change every client's,
  // and reading each back from a busy disk would hold up the checkpoint until the log is full.
  EncodedGaps last_written_;
  std::vector<Period::Filed> records_;  // Kept for its memory.
  BundleSaver bundles_;
};

// Lists the pages that a Saver has put in the batch.
void shelve(const state::Batch& batch, Shelf& shelf);
void save_digest(Checksum digest, state::Batch& batch);
// Erases the one key that Store::drop_event leaves.
void unlist_event(uint64_t event, state::Store& store);
// For each pair that is copied from another store's tables for the event, in order.
void enrol_copied(uint64_t event, ByteView suffix, ByteView value, state::Store& store,
                  Callers& callers, CallerFilter::Budget& budget);

// The counter is not 0.
std::optional<SavedOutcome> load_outcome(const state::View& view, const Caller& caller,
                                         uint64_t counter);
// Visits the results of every event, until told to stop. It is for states from before bundles.
void scan_results(const state::View& view,
                  absl::FunctionRef<bool(uint64_t event, ByteView result)> visit);
// For these two, an event that is still arriving may not count yet.
bool has_saved(const state::View& view, uint64_t event);
std::optional<uint64_t> first_saved_event(const state::View& view, uint64_t from);
// The outcomes that one of an event's stored pairs has, if any. `suffix` follows the event.
std::vector<Streak> streaks_in(ByteView suffix, ByteView value);
Seen load_seen(const state::View& view, const Caller& caller);
Gaps load_gaps(const state::View& view, const Caller& caller);
// Fills in all but the clients, for each of these events. They ascend.
void load_callers(const state::View& view, std::span<const uint64_t> events, ForEach for_each,
                  CallersByEvent& loaded, CallerFilter::Budget& budget);
Checksum load_digest(const state::View& view);

}  // namespace tessera::results
