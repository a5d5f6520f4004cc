// How results lie in the store. See docs/state.md. Any of these may wait for the disk.
#pragma once

#include <absl/functional/function_ref.h>

#include "tessera/base/for_each.h"
#include "tessera/replication/ports/service.h"
#include "tessera/tickets/results/caller_filter.h"
#include "tessera/tickets/results/period.h"
#include "tessera/tickets/results/seen.h"
#include "tessera/tickets/results/shelves.h"
#include "tessera/tickets/state/batch.h"
#include "tessera/tickets/state/store.h"

namespace tessera::results {

struct SavedOutcome {
  Answer answer;
  Checksum content;
};

// Adds periods to their checkpoints' batches. It must be given each one, in order.
class Saver {
 public:
  // `before` holds all earlier periods.
  void save(const Period& period, const state::View& before, state::Batch& batch);

 private:
  using EncodedGaps = absl::flat_hash_map<Caller, Bytes>;

  void save_series(const Period& period, const state::View& before, state::Batch& batch);
  [[nodiscard]] Gaps gaps_before(const Period::Series& series, const state::View& before) const;

  // The gaps that the last checkpoint wrote. Past capacity, shed requests change every client's,
  // and reading each back from a busy disk would hold up the checkpoint until the log is full.
  EncodedGaps last_written_;
};

// Copies the pages that a Saver has put in the batch.
void shelve(const state::Batch& batch, Shelf& shelf);
void save_digest(Checksum digest, state::Batch& batch);
// Erases the one key that Store::drop_event leaves.
void unlist_event(uint64_t event, state::Store& store);
// For each value that is copied from another store's tables for the event. Returns the fingerprints
// of the callers that it lists, if any.
std::vector<Checksum> enrol_copied(uint64_t event, state::Table table, ByteView value,
                                   state::Store& store);

// Counter 0 finds a free-form key.
std::optional<SavedOutcome> load_outcome(const state::View& view, const Caller& caller,
                                         uint64_t counter);
// Visits the results of every event, until told to stop.
void scan_results(const state::View& view,
                  absl::FunctionRef<bool(uint64_t event, ByteView result)> visit);
// For these two, an event that is still arriving may not count yet.
bool has_saved(const state::View& view, uint64_t event);
std::optional<uint64_t> first_saved_event(const state::View& view, uint64_t from);
// The ID of the first outcome, if the key is a page's. `suffix` follows its event.
std::optional<RequestId> first_id_in(ByteView suffix);
Seen load_seen(const state::View& view, const Caller& caller);
Gaps load_gaps(const state::View& view, const Caller& caller);
// Gives the fingerprints of the events' saved callers, one list at a time. The events ascend.
void load_newcomers(const state::View& view, std::span<const uint64_t> events, ForEach for_each,
                    absl::FunctionRef<void(uint64_t event, std::span<const Checksum>)> take);
// Those of quirk::WholeClients.
std::vector<Caller> load_whole_clients(const state::View& view, std::span<const uint64_t> events,
                                       ForEach for_each);
// The client that a key stands for, if any. `suffix` follows its event.
std::optional<Uid> client_in(ByteView suffix);
Checksum load_digest(const state::View& view);

}  // namespace tessera::results
