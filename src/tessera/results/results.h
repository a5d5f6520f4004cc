// Exactly once: every write's outcome, kept under its request ID until its event is dropped.
#pragma once

#include <absl/functional/function_ref.h>

#include "tessera/ports/service.h"
#include "tessera/results/clients.h"
#include "tessera/results/content.h"
#include "tessera/results/roll.h"
#include "tessera/results/roster.h"
#include "tessera/results/saved.h"
#include "tessera/store/store.h"

namespace tessera::results {

// One thread calls it. The last two checkpoint periods are in journals, and the rest in the store.
// The newest of those are on shelves too.
class Results {
 public:
  // `id_reused` is the result for a known ID with other content. No caller knows `secret`.
  Results(store::Store& store, Bytes id_reused, ByteView secret, ClientLimits limits = {},
          ForEach for_each = in_turn);

  void begin_entry(UnixMs time);
  // As Service::expect.
  void expect(std::span<const Request> requests);
  // For a new ID, calls `execute` and keeps its result. Otherwise answers as the first time.
  void apply(const Request& request, Stamp stamp, AnswerSink& sink,
             absl::FunctionRef<ByteView()> execute);
  // Lets go of an event that the store has dropped, and that gets no more calls.
  void forget_event(uint64_t event);

  // Returns the `finish` for a Store::freeze that follows at once.
  [[nodiscard]] std::function<void(store::Batch&)> freeze();

  // Covers every outcome ever kept, in order.
  [[nodiscard]] Checksum digest() const { return digest_; }
  [[nodiscard]] size_t resident_clients() const { return clients_.size(); }

 private:
  struct Repeat;

  Client& client_of(const Caller& caller);
  // Enters the caller in the roster. False means that it is certainly new.
  bool may_be_known(const Caller& caller, bool free_form);
  // Each returns false if the ID is new, and otherwise answers.
  bool answer_key(const Caller& key, const Repeat& repeat, AnswerSink& sink);
  bool answer_counter(const Caller& caller, const Client& client, uint64_t counter,
                      const Repeat& repeat, AnswerSink& sink);
  void add_to_digest(const Request& request, const Outcome& outcome);

  store::Store& store_;
  Bytes id_reused_;
  ContentKey content_key_;
  Clients clients_;
  std::shared_ptr<Rolls> rolls_;
  std::vector<uint64_t> forgotten_;  // Since the last freeze.
  Shelves shelves_;
  Roster roster_;
  // They take turns. The frozen one is cleared at the next freeze, when the store surely has it.
  std::array<std::shared_ptr<Journal>, 2> journals_;
  size_t open_ = 0;
  std::shared_ptr<Saver> saver_ = std::make_shared<Saver>();  // Only checkpoints use it.
  uint32_t now_s_ = 0;
  Checksum digest_;
};

}  // namespace tessera::results
