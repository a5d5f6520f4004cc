// Exactly once: every write's outcome, kept under its request ID until its event is dropped.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include "tessera/replication/ports/service.h"
#include "tessera/tickets/results/caller_filter.h"
#include "tessera/tickets/results/clients.h"
#include "tessera/tickets/results/content.h"
#include "tessera/tickets/results/roll.h"
#include "tessera/tickets/results/saved.h"
#include "tessera/tickets/results/trail.h"
#include "tessera/tickets/state/store.h"

namespace tessera::results {

// One thread calls it. The last two checkpoint periods are in memory, and the rest in the store.
// The newest of those are on shelves too.
class Results {
 public:
  // `id_reused` is the result for a known ID with other content. No caller knows `secret`.
  Results(state::Store& store, Bytes id_reused, ByteView secret, ClientLimits limits = {},
          ForEach for_each = in_turn);

  void begin_entry(UnixMs time);
  // As Service::expect.
  void expect(std::span<const Request> requests);
  // For a new ID, calls `execute` and keeps its result. Otherwise answers as the first time.
  void apply(const Request& request, Stamp stamp, AnswerSink& sink,
             absl::FunctionRef<ByteView()> execute);
  // Lets go of an event that the store has just dropped.
  void forget_event(uint64_t event);

  // For an event that leaves. This gives its outcomes that `view`, the store's latest, lacks. From
  // then on it gathers the new ones.
  [[nodiscard]] Trail start_trail(uint64_t event, std::shared_ptr<const state::View> view);
  // Those since the last call. Empty if there was no start, or if too many have waited.
  [[nodiscard]] std::optional<Trail> take_trail(uint64_t event);
  void stop_trail(uint64_t event) { trails_.erase(event); }

  // For an event that arrives, after forget_event: first all that its source's store had under it,
  // once that is in this store too, and then its trails.
  void note_copied(uint64_t event, state::Table table, ByteView value);
  void adopt(uint64_t event, const Streak& streak);

  // Returns the `finish` for a Store::freeze that follows at once.
  [[nodiscard]] std::function<void(state::Batch&)> freeze();

  // Covers every outcome ever kept, in order.
  [[nodiscard]] Checksum digest() const { return digest_; }
  [[nodiscard]] size_t resident_clients() const { return clients_.size(); }

 private:
  struct Repeat;

  // Where the event's older outcomes are.
  std::shared_ptr<const state::View> saved_view(uint64_t event);
  // These two are on every write's path, and their second caller would keep them out of line.
  [[gnu::always_inline]] inline void keep(const Caller& caller, Client* client, uint64_t counter,
                                          const Outcome& outcome);
  [[gnu::always_inline]] inline Client& client_of(const Caller& caller);
  // Enters the caller in the caller filter. False means that it is certainly new.
  bool may_be_known(const Caller& caller, bool free_form);
  // The outcome that has this counter, if any. It may read the store.
  std::optional<SavedOutcome> find(const Caller& caller, const Client& client, uint64_t counter);
  std::optional<Outcome> find_in_memory(const Caller& caller, const Client& client,
                                        uint64_t counter);
  // Each returns false if the ID is new, and otherwise answers.
  bool answer_key(const Caller& key, const Repeat& repeat, AnswerSink& sink);
  bool answer_counter(const Caller& caller, const Client& client, uint64_t counter,
                      const Repeat& repeat, AnswerSink& sink);
  void add_to_digest(const Caller& caller, uint64_t counter, const Outcome& outcome);

  state::Store& store_;
  Bytes id_reused_;
  ContentKey content_key_;
  Clients clients_;
  std::shared_ptr<Rolls> rolls_;
  std::vector<uint64_t> forgotten_;  // Since the last freeze.
  Shelves shelves_;
  CallerFilter caller_filter_;
  // They take turns. The frozen one is cleared at the next freeze, when the store surely has it.
  std::array<std::shared_ptr<Period>, 2> periods_;
  size_t open_ = 0;
  std::array<bool, 2> lent_{};  // To a trail, so it is replaced and not cleared.
  absl::flat_hash_map<uint64_t, Trail> trails_;
  // For each period: the events that the store has dropped or been given a copy of.
  std::array<absl::flat_hash_set<uint64_t>, 2> rewritten_;
  std::shared_ptr<Saver> saver_ = std::make_shared<Saver>();  // Only checkpoints use it.
  uint32_t now_s_ = 0;
  Checksum digest_;
  Checksum frozen_digest_ = digest_;
};

}  // namespace tessera::results
