#include "tessera/results/results.h"

#include "tessera/base/hooks.h"

namespace tessera::results {

// A request whose ID may be known.
struct Results::Repeat {
  Stamp stamp;
  Checksum content;
  const Request& request;
  ByteView id_reused;

  // The unkeyed content matches only an outcome that format 1 stored.
  [[nodiscard]] Outcome outcome_after(const Outcome& first) const {
    return first.content == content || first.content == unkeyed_content_of(request)
               ? first
               : Outcome{stamp, content, id_reused};
  }
  [[nodiscard]] Outcome outcome_after(const SavedOutcome& first) const {
    return outcome_after(Outcome{first.answer.stamp, first.content, first.answer.result});
  }
};

namespace {

// With no more than these, finding each client twice costs more than it saves.
constexpr size_t kClientsInCache = 8192;

bool send(const Outcome& outcome, AnswerSink& sink) {
  sink.answer(outcome.stamp, outcome.result);
  return true;
}

}  // namespace

Results::Results(store::Store& store, Bytes id_reused, ByteView secret, ClientLimits limits,
                 ForEach for_each)
    : store_(store),
      id_reused_(std::move(id_reused)),
      content_key_(secret),
      clients_(limits),
      rolls_(std::make_shared<Rolls>(*store.durable_view(), clients_, for_each)),
      shelves_(limits.shelf_bytes),
      roster_(limits.roster_bytes),
      digest_(load_digest(*store.durable_view())) {
  load_roster(*store.durable_view(), roster_, for_each);
  for (auto& journal : journals_) journal = std::make_shared<Journal>(store.pool());
}

void Results::begin_entry(UnixMs time) {
  const uint32_t before_s = std::exchange(now_s_, static_cast<uint32_t>(time / 1000));
  if (now_s_ < before_s) clients_.rewind(before_s - now_s_);
  clients_.sweep(now_s_, *journals_[0], *journals_[1]);
}

void Results::expect(std::span<const Request> requests) {
  for (const Request& request : requests) clients_.prefetch_event(request.scope);
  for (const Request& request : requests) {
    const Caller caller{request.scope, request.id.client};
    if (request.id.counter != 0) {
      clients_.prefetch(caller);
    } else if (request.kind != RequestKind::kRead) {
      roster_.prefetch(caller.event, fingerprint_of(caller.client, /*free_form=*/true));
      prefetch_key(journals_[open_]->keys(), caller);
    }
  }
  if (clients_.size() < kClientsInCache) return;
  for (const Request& request : requests) {
    if (request.id.counter == 0) continue;
    if (const Client* client = clients_.find({request.scope, request.id.client})) {
      prefetch(&client->seen);
      prefetch(&client->last_used_s);
    } else {
      roster_.prefetch(request.scope, fingerprint_of(request.id.client, /*free_form=*/false));
    }
  }
}

void Results::apply(const Request& request, Stamp stamp, AnswerSink& sink,
                    absl::FunctionRef<ByteView()> execute) {
  const Caller caller{request.scope, request.id.client};
  const uint64_t counter = request.id.counter;
  const Repeat repeat{stamp, content_key_.content_of(request), request, id_reused_};
  Client* const client = counter != 0 ? &client_of(caller) : nullptr;
  if (!TESSERA_PLANTED("no_duplicate_check") &&
      (client != nullptr ? answer_counter(caller, *client, counter, repeat, sink)
                         : answer_key(caller, repeat, sink))) {
    return;
  }

  const Outcome outcome{stamp, repeat.content, execute()};
  Journal& journal = *journals_[open_];
  if (client != nullptr) {
    journal.add(caller, client->hints[open_], client->seen, counter, outcome);
    client->seen.add(counter);
  } else {
    journal.add_key(caller, outcome);
  }
  add_to_digest(request, outcome);
  send(outcome, sink);
}

void Results::forget_event(uint64_t event) {
  forgotten_.push_back(event);
  clients_.drop_event(event);
  shelves_.drop_event(event);
  roster_.drop_event(event);
  unlist_event(event, store_);
}

bool Results::may_be_known(const Caller& caller, bool free_form) {
  const uint64_t fingerprint = fingerprint_of(caller.client, free_form);
  if (roster_.may_know(caller.event, fingerprint)) return true;
  roster_.add(caller.event, fingerprint);
  return false;
}

Client& Results::client_of(const Caller& caller) {
  Client* client = clients_.find(caller);
  if (client == nullptr) {
    const bool saved = may_be_known(caller, /*free_form=*/false);
    client = &clients_.add(caller, saved ? load_seen(*store_.durable_view(), caller) : Seen());
  }
  if (std::exchange(client->gaps_unread, false)) {
    client->seen = Seen(client->seen.highest(), load_gaps(*store_.durable_view(), caller));
  }
  client->last_used_s = now_s_;
  return *client;
}

bool Results::answer_key(const Caller& key, const Repeat& repeat, AnswerSink& sink) {
  if (!may_be_known(key, /*free_form=*/true)) return false;
  for (const auto& journal : journals_) {
    if (const auto* record = journal->find_key(key)) {
      return send(repeat.outcome_after(record->outcome()), sink);
    }
  }
  if (const auto shelved = shelves_.find(key, 0)) return send(repeat.outcome_after(*shelved), sink);
  const auto saved = load_outcome(*store_.durable_view(), key, 0);
  return saved && send(repeat.outcome_after(*saved), sink);
}

bool Results::answer_counter(const Caller& caller, const Client& client, uint64_t counter,
                             const Repeat& repeat, AnswerSink& sink) {
  const Seen::Verdict verdict = client.seen.check(counter);
  if (verdict == Seen::Verdict::kNew) return false;
  for (size_t i = 0; i < journals_.size(); ++i) {
    if (const auto* record = journals_[i]->find(client.hints[i], counter)) {
      return send(repeat.outcome_after(record->outcome()), sink);
    }
  }
  if (const auto shelved = shelves_.find(caller, counter)) {
    return send(repeat.outcome_after(*shelved), sink);
  }
  if (verdict == Seen::Verdict::kUnsure) {
    const auto saved = load_outcome(*store_.durable_view(), caller, counter);
    return saved && send(repeat.outcome_after(*saved), sink);
  }
  TESSERA_MARK("old_result_deferred");
  sink.defer([view = store_.durable_view(), caller, counter, stamp = repeat.stamp,
              content = repeat.content, command = copy_of(repeat.request.command),
              payload = repeat.request.payload_checksum, id_reused = id_reused_] {
    const auto saved = load_outcome(*view, caller, counter);
    if (!saved) throw store::Damaged("a stored result is missing");
    const Request request{.command = command, .payload_checksum = payload};
    const Outcome outcome = Repeat{stamp, content, request, id_reused}.outcome_after(*saved);
    return Answer{outcome.stamp, copy_of(outcome.result)};
  });
  return true;
}

void Results::add_to_digest(const Request& request, const Outcome& outcome) {
  const std::array<uint64_t, 8> words{request.scope,          request.id.client.high,
                                      request.id.client.low,  request.id.counter,
                                      outcome.stamp.position, outcome.stamp.time,
                                      outcome.content.value,  checksum_of(outcome.result).value};
  digest_ =
      checksum_of({reinterpret_cast<const uint8_t*>(words.data()), sizeof words}, digest_.value);
}

std::function<void(store::Batch&)> Results::freeze() {
  journals_[open_]->settle();
  const std::shared_ptr<const Journal> frozen = journals_[open_];
  open_ ^= 1;
  journals_[open_]->clear();
  clients_.start_sweep();
  Shelves::Turn turn = shelves_.turn(forgotten_);
  return [saver = saver_, rolls = rolls_, frozen, before = store_.durable_view(), digest = digest_,
          forgotten = std::exchange(forgotten_, {}),
          shelves = std::move(turn)](store::Batch& batch) mutable {
    shelves.old.clear();
    saver->save(*frozen, *before, batch);
    shelve(batch, *shelves.empty);
    rolls->save(*frozen, forgotten, batch);
    save_digest(digest, batch);
  };
}

}  // namespace tessera::results
