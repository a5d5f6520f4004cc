// Exactly once: every write's outcome, kept under its request ID until its event is dropped.
#pragma once

#include "tessera/replication/ports/service.h"
#include "tessera/tickets/results/recorder.h"
#include "tessera/tickets/results/trail.h"

namespace tessera::results {

// Where the outcome of a write with a new ID is to be filed, and with what content.
struct Claim {
  Uid caller;
  uint64_t counter = 0;  // 0 for a free-form key.
  Checksum content;
  uint64_t key_hash = 0;      // Of a key, or of a foreseen client.
  Client* client = nullptr;   // Only for a counter.
  uint64_t client_moves = 0;  // The recorder's count when a foreseen client was found.
};

// One event's stored results. It belongs to its recorder's thread.
class Results {
 public:
  // It knows nothing of what the store has.
  Results(Recorder& recorder, uint64_t event) : recorder_(&recorder), event_(event) {}
  // At a start, one for each of these events. They ascend, and include each that is arriving.
  static std::vector<Results> load(Recorder& recorder, std::span<const uint64_t> events,
                                   ForEach for_each = in_turn);
  // Comes first for any other event, and after `unload`. It may wait for the disk.
  void reload();
  // Gives back all its memory, and returns true, unless the store still lacks one of its outcomes.
  bool unload();

  [[nodiscard]] uint64_t event() const { return event_; }

  // For a new ID, it fills in the claim and returns true. Otherwise it answers as the first time.
  [[nodiscard]] bool claim(const Request& logged, Stamp stamp, AnswerSink& sink, Claim& claim,
                           const Identity* identity = nullptr);
  // Follows a claim, before any other call. Without it the ID stays new.
  void keep(const Claim& claim, Stamp stamp, ByteView result);

  // A quicker way to the claim of a request without an identity. Each step but the last is taken
  // for a whole batch in turn, with Recorder::finish_foreseeing after the first, and loads into the
  // cache what the next needs. The last is true only for a new ID. If not, `claim` must tell.
  void foresee(const Request& request, Claim& claim);
  void foresee_client(Claim& claim);
  // The next two steps are only for a claim for which this returns true.
  [[nodiscard]] bool foresee_block(Claim& claim) const;
  void foresee_range(const Claim& claim) const;
  void foresee_place(const Claim& claim) const;
  [[nodiscard]] bool confirm(Claim& claim);

  // Whether a free-form key has an outcome. It may wait for the disk.
  [[nodiscard]] bool has_key(Uid key) { return find_key({event_, key}).has_value(); }
  // From now until `forget`, its new keys may wait in a tail. Only for an event that is on sale
  // here, since every start must load it.
  void let_keys_wait() { keys_may_wait_ = true; }
  // Ends that tail, if there is one.
  void fold_keys();
  // Lets go of them all, when the store has just dropped the event.
  void forget();

  // For an event that leaves. This gives its outcomes that `view`, the store's latest, lacks. From
  // then on it gathers the new ones.
  [[nodiscard]] Trail start_trail(std::shared_ptr<const state::View> view);
  // Those since the last call. Empty if there was no start, or if too many have waited.
  [[nodiscard]] std::optional<Trail> take_trail();
  void stop_trail() { trail_ = nullptr; }

  // For an event that arrives, after `forget`: first all that its source's store had under it, once
  // that is in this store too, and then its trails.
  void note_copied(ByteView suffix, ByteView value);
  void adopt(const Streak& streak);
  // For outcomes that may come twice. It passes over the IDs that it knows.
  void adopt_unknown(const Streak& streak);

  // Lets go of the clients that are idle or too many, unless they are in either period.
  void sweep();
  [[nodiscard]] size_t resident_clients() const { return callers_.clients.size(); }
  // The same on every replica.
  [[nodiscard]] bool has_bundles() const { return callers_.bundles != nullptr; }

 private:
  struct Repeat;

  void set_callers(Callers callers);

  // One that was filed under the same name in another group.
  void keep_adopted(const Caller& caller, Client* client, uint64_t counter, const Outcome& outcome);
  Client& client_of(const Caller& caller);
  // Enters the caller in the caller filter. False means that it is certainly new.
  bool may_be_known(const Caller& caller, bool free_form);
  // The outcome that has this counter, if any. It may read the store.
  std::optional<SavedOutcome> find(const Caller& caller, const Client& client, uint64_t counter);
  std::optional<Outcome> find_in_memory(const Caller& caller, const Client& client,
                                        uint64_t counter);
  // The outcome of a free-form key, if any. These three may read the store.
  std::optional<SavedOutcome> find_key(const Caller& key);
  std::optional<SavedOutcome> find_in_bundles(const Caller& key, uint64_t hash);
  std::optional<SavedOutcome> find_in_rows(const Caller& key, uint64_t hash);
  void keep_key(const Caller& key, uint64_t hash, const Outcome& outcome);
  void note_key_row();
  // Makes them if the event has none.
  Bundles& bundles();
  // Each returns false if the ID is new, and otherwise answers.
  bool answer_key(const Caller& key, const Repeat& repeat, AnswerSink& sink);
  bool answer_counter(const Caller& caller, const Client& client, uint64_t counter,
                      const Repeat& repeat, AnswerSink& sink);

  Recorder* recorder_;
  uint64_t event_;
  // The recorder's count of freezes at which the store has all its outcomes.
  uint64_t saved_by_ = 0;
  bool keys_may_wait_ = false;
  std::unique_ptr<Trail> trail_;
  Callers callers_;
};

}  // namespace tessera::results
