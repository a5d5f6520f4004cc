#pragma once

#include <absl/container/flat_hash_set.h>

#include "tessera/tickets/results/clients.h"
#include "tessera/tickets/results/content.h"
#include "tessera/tickets/results/keys.h"
#include "tessera/tickets/results/page_finder.h"
#include "tessera/tickets/results/roll.h"
#include "tessera/tickets/results/saved.h"
#include "tessera/tickets/results/short_contents.h"

namespace tessera::results {

// Takes the outcomes of one thread's events to the store, and keeps the budgets that their Results
// share. The last two checkpoint periods are in memory, and the newest saved pages on shelves.
class Recorder {
 public:
  // `id_reused` is the result for a known ID with other content. No caller knows `secret`.
  // Results::load must follow.
  Recorder(state::Store& store, Bytes id_reused, ByteView secret, ClientLimits limits = {});

  // That of the entry being applied. It decides how new keys are stored, and how the digest grows.
  void set_format(uint8_t format) { format_ = format; }
  void begin_entry(UnixMs time);
  // Comes after a batch's calls of Results::foresee, before anything is applied.
  void finish_foreseeing() {
    key_lookahead_.run();
    short_contents_.finish();
  }
  // Returns the `finish` for a Store::freeze that follows at once.
  [[nodiscard]] std::function<void(state::Batch&)> freeze();

  [[nodiscard]] std::shared_ptr<const PageFinder> page_finder() const { return page_finder_; }
  // Covers every outcome ever kept, in order.
  [[nodiscard]] Checksum digest() const { return digest_; }
  [[nodiscard]] size_t resident_clients() const { return resident_clients_; }
  // As Registrar::bytes.
  [[nodiscard]] size_t key_bytes() { return keys_.registrar().bytes(); }

 private:
  friend class Results;
  friend class Remains;

  [[nodiscard]] Period& open_period() const { return *periods_[open_]; }
  // Where the event's older outcomes are.
  std::shared_ptr<const state::View> saved_view(uint64_t event);
  // In either period.
  [[nodiscard]] std::optional<SavedOutcome> find_unsaved(const Caller& key, uint64_t hash) const;
  // Sets what a new outcome of the request is stored with, by the next short_contents_.finish().
  void begin_content(const Request& request, Checksum& content);
  // What it would have been stored with on the other side of the switch to kShortContentFormat.
  [[nodiscard]] std::optional<Checksum> other_content_of(const Request& request);
  void add_to_digest(const Caller& caller, uint64_t counter, const Outcome& outcome);
  // Voids all that it has of the event.
  void forget(uint64_t event);

  state::Store& store_;
  Bytes id_reused_;
  ContentKey content_key_;
  ShortContents short_contents_;
  std::shared_ptr<PageFinder> page_finder_ = std::make_shared<PageFinder>(content_key_);
  Bundles::Lookahead key_lookahead_;
  ClientLimits limits_;
  Keys keys_{store_.daybook(), content_key_, limits_.bundles_alone,
             Registrar(limits_.max_indexed_keys, limits_.register_filter_bytes)};
  uint8_t format_ = 0;
  size_t resident_clients_ = 0;
  uint64_t client_moves_ = 0;  // Rises whenever a Client's address may have changed.
  CallerFilter::Budget filter_budget_{limits_.caller_filter_bytes};
  Shelves shelves_{limits_.shelf_bytes};
  std::vector<uint64_t> forgotten_;  // Since the last freeze.
  // They take turns. The frozen one is cleared at the next freeze, when the store surely has it.
  std::array<std::shared_ptr<Period>, 2> periods_;
  size_t open_ = 0;
  uint64_t freezes_ = 0;
  std::array<bool, 2> lent_{};  // To a trail, so it is replaced and not cleared.
  // For each period: the events that the store has dropped or been given a copy of.
  std::array<absl::flat_hash_set<uint64_t>, 2> rewritten_;
  // Only checkpoints use these two.
  std::shared_ptr<Rolls> rolls_ = std::make_shared<Rolls>(limits_.max_resident);
  std::shared_ptr<Saver> saver_ = std::make_shared<Saver>();
  // The log time that has passed since the start. A step back leaves it as it is.
  uint32_t age_s_ = 0;
  uint64_t last_entry_s_ = UINT64_MAX;
  Checksum digest_;
  Checksum frozen_digest_ = digest_;
};

}  // namespace tessera::results
