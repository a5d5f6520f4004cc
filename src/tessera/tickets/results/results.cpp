#include "tessera/tickets/results/results.h"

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
// Some 300 MB, and ten seconds of a whole group. A move that is further behind cannot catch up.
constexpr size_t kMaxTrail = 4'000'000;

Caller caller_of(const Request& request) {
  return {request.scope,
          wire::is_on_strand(request) ? wire::strand_of(request.id) : request.id.client};
}

bool send(const Outcome& outcome, AnswerSink& sink) {
  sink.answer(outcome.stamp, outcome.result);
  return true;
}

}  // namespace

Results::Results(state::Store& store, Bytes id_reused, ByteView secret, ClientLimits limits,
                 ForEach for_each)
    : store_(store),
      id_reused_(std::move(id_reused)),
      content_key_(secret),
      clients_(limits),
      rolls_(std::make_shared<Rolls>(*store.durable_view(), clients_, for_each)),
      shelves_(limits.shelf_bytes),
      caller_filter_(limits.caller_filter_bytes),
      digest_(load_digest(*store.durable_view())) {
  load_caller_filter(*store.durable_view(), caller_filter_, for_each);
  for (auto& period : periods_) period = std::make_shared<Period>(store.pool());
}

void Results::begin_entry(UnixMs time) {
  const uint32_t before_s = std::exchange(now_s_, static_cast<uint32_t>(time / 1000));
  if (now_s_ < before_s) clients_.rewind(before_s - now_s_);
  clients_.sweep(now_s_, *periods_[0], *periods_[1]);
}

void Results::expect(std::span<const Request> requests) {
  for (const Request& request : requests) clients_.prefetch_event(request.scope);
  for (const Request& request : requests) {
    const Caller caller = caller_of(request);
    if (request.id.counter != 0) {
      clients_.prefetch(caller);
    } else if (request.kind != RequestKind::kRead) {
      caller_filter_.prefetch(caller.event, fingerprint_of(caller.client, /*free_form=*/true));
      prefetch_key(periods_[open_]->keys(), caller);
    }
  }
  if (clients_.size() < kClientsInCache) return;
  for (const Request& request : requests) {
    if (request.id.counter == 0) continue;
    const Caller caller = caller_of(request);
    if (const Client* client = clients_.find(caller)) {
      prefetch(&client->seen);
      prefetch(&client->last_used_s);
    } else {
      caller_filter_.prefetch(request.scope, fingerprint_of(caller.client, /*free_form=*/false));
    }
  }
}

void Results::apply(const Request& request, Stamp stamp, AnswerSink& sink,
                    absl::FunctionRef<ByteView()> execute) {
  Caller caller = caller_of(request);
  uint64_t counter = request.id.counter;
  const Repeat repeat{stamp, content_key_.content_of(request), request, id_reused_};
  Client* client = counter != 0 ? &client_of(caller) : nullptr;
  if (client != nullptr && client->seen.check(counter) != Seen::Verdict::kNew &&
      wire::is_on_strand(request)) {
    // It is a repeat, or comes from a copy of the client. To tell which may take the disk, for
    // which this thread waits only if the client expects the ID to be new. A copy's retry whose
    // first try was lost thus gets id_reused, and its router sends it again as new.
    const Caller off_strand{caller.event, wire::key_off_strand(request.id)};
    if (!request.new_id) {
      const uint64_t fingerprint = fingerprint_of(off_strand.client, /*free_form=*/true);
      if (caller_filter_.may_know(caller.event, fingerprint) &&
          answer_key(off_strand, repeat, sink))
        return;
    } else if (const auto first = find(caller, *client, counter)) {
      if (have_one_draw(first->content, repeat.content)) {
        return void(send(repeat.outcome_after(*first), sink));
      }
      caller = off_strand;
      client = nullptr;
      counter = 0;
    }
  }
  if (!TESSERA_PLANTED("no_duplicate_check") &&
      (client != nullptr ? answer_counter(caller, *client, counter, repeat, sink)
                         : answer_key(caller, repeat, sink))) {
    return;
  }

  const Outcome outcome{stamp, repeat.content, execute()};
  keep(caller, client, counter, outcome);
  send(outcome, sink);
}

void Results::keep(const Caller& caller, Client* client, uint64_t counter, const Outcome& outcome) {
  Period& period = *periods_[open_];
  if (client != nullptr) {
    period.add(caller, client->hints[open_], client->seen, counter, outcome);
    client->seen.add(counter);
  } else {
    period.add_key(caller, outcome);
  }
  add_to_digest(caller, counter, outcome);
  if (trails_.empty()) return;
  if (const auto trail = trails_.find(caller.event); trail != trails_.end()) {
    trail->second.add({caller.client, counter}, outcome);
    if (trail->second.size() > kMaxTrail) trails_.erase(trail);
  }
}

void Results::forget_event(uint64_t event) {
  forgotten_.push_back(event);
  clients_.drop_event(event);
  shelves_.drop_event(event);
  caller_filter_.drop_event(event);
  unlist_event(event, store_);
  periods_[open_]->forget(event);
  rewritten_[open_].insert(event);
  stop_trail(event);
}

Trail Results::start_trail(uint64_t event, std::shared_ptr<const state::View> view) {
  trails_.insert_or_assign(event, Trail(store_.pool()));
  Trail trail(store_.pool());
  periods_[open_]->settle();
  trail.borrow(event, periods_[open_]);
  // What it had before it was forgotten has come back since, with a copy.
  if (!periods_[open_]->forgotten().contains(event) && !TESSERA_PLANTED("frozen_results_left")) {
    trail.borrow_frozen(event, periods_[open_ ^ 1], frozen_digest_, std::move(view));
  }
  lent_ = {true, true};
  return trail;
}

std::optional<Trail> Results::take_trail(uint64_t event) {
  const auto trail = trails_.find(event);
  if (trail == trails_.end()) return std::nullopt;
  return std::exchange(trail->second, Trail(store_.pool()));
}

void Results::note_copied(uint64_t event, state::Table table, ByteView value) {
  rewritten_[open_].insert(event);
  enrol_copied(event, table, value, caller_filter_, store_);
}

void Results::adopt(uint64_t event, const Streak& streak) {
  const Caller caller{event, streak.first.client};
  uint64_t counter = streak.first.counter;
  Client* const client = counter != 0 ? &client_of(caller) : nullptr;
  if (client == nullptr) may_be_known(caller, /*free_form=*/true);
  for (PageReader page(streak.page); const auto outcome = page.next(); ++counter) {
    keep(caller, client, counter, *outcome);
  }
}

std::shared_ptr<const state::View> Results::saved_view(uint64_t event) {
  const bool rewritten = rewritten_[0].contains(event) || rewritten_[1].contains(event);
  return rewritten ? store_.view() : store_.durable_view();
}

bool Results::may_be_known(const Caller& caller, bool free_form) {
  const uint64_t fingerprint = fingerprint_of(caller.client, free_form);
  if (caller_filter_.may_know(caller.event, fingerprint)) return true;
  caller_filter_.add(caller.event, fingerprint);
  return false;
}

Client& Results::client_of(const Caller& caller) {
  Client* client = clients_.find(caller);
  if (client == nullptr) {
    const bool saved = may_be_known(caller, /*free_form=*/false);
    client = &clients_.add(caller, saved ? load_seen(*saved_view(caller.event), caller) : Seen());
  }
  if (std::exchange(client->gaps_unread, false)) {
    client->seen = Seen(client->seen.highest(), load_gaps(*saved_view(caller.event), caller));
  }
  client->last_used_s = now_s_;
  return *client;
}

std::optional<SavedOutcome> Results::find(const Caller& caller, const Client& client,
                                          uint64_t counter) {
  if (const auto kept = find_in_memory(caller, client, counter)) {
    return SavedOutcome{{kept->stamp, copy_of(kept->result)}, kept->content};
  }
  return load_outcome(*saved_view(caller.event), caller, counter);
}

std::optional<Outcome> Results::find_in_memory(const Caller& caller, const Client& client,
                                               uint64_t counter) {
  for (size_t i = 0; i < periods_.size(); ++i) {
    if (const auto* record = periods_[i]->find(client.hints[i], counter)) return record->outcome();
  }
  return shelves_.find(caller, counter);
}

bool Results::answer_key(const Caller& key, const Repeat& repeat, AnswerSink& sink) {
  if (!may_be_known(key, /*free_form=*/true)) return false;
  for (const auto& period : periods_) {
    if (const auto* record = period->find_key(key)) {
      return send(repeat.outcome_after(record->outcome()), sink);
    }
  }
  if (const auto shelved = shelves_.find(key, 0)) return send(repeat.outcome_after(*shelved), sink);
  const auto saved = load_outcome(*saved_view(key.event), key, 0);
  return saved && send(repeat.outcome_after(*saved), sink);
}

bool Results::answer_counter(const Caller& caller, const Client& client, uint64_t counter,
                             const Repeat& repeat, AnswerSink& sink) {
  const Seen::Verdict verdict = client.seen.check(counter);
  if (verdict == Seen::Verdict::kNew) return false;
  if (const auto kept = find_in_memory(caller, client, counter)) {
    return send(repeat.outcome_after(*kept), sink);
  }
  if (verdict == Seen::Verdict::kUnsure) {
    const auto saved = load_outcome(*saved_view(caller.event), caller, counter);
    return saved && send(repeat.outcome_after(*saved), sink);
  }
  TESSERA_MARK("old_result_deferred");
  sink.defer([view = saved_view(caller.event), caller, counter, stamp = repeat.stamp,
              content = repeat.content, command = copy_of(repeat.request.command),
              payload = repeat.request.payload_checksum, id_reused = id_reused_] {
    const auto saved = load_outcome(*view, caller, counter);
    if (!saved) throw state::Damaged("a stored result is missing");
    const Request request{.command = command, .payload_checksum = payload};
    const Outcome outcome = Repeat{stamp, content, request, id_reused}.outcome_after(*saved);
    return Answer{outcome.stamp, copy_of(outcome.result)};
  });
  return true;
}

void Results::add_to_digest(const Caller& caller, uint64_t counter, const Outcome& outcome) {
  const std::array<uint64_t, 8> words{caller.event,           caller.client.high,
                                      caller.client.low,      counter,
                                      outcome.stamp.position, outcome.stamp.time,
                                      outcome.content.value,  checksum_of(outcome.result).value};
  digest_ =
      checksum_of({reinterpret_cast<const uint8_t*>(words.data()), sizeof words}, digest_.value);
}

std::function<void(state::Batch&)> Results::freeze() {
  periods_[open_]->settle();
  const std::shared_ptr<const Period> frozen = periods_[open_];
  auto before = rewritten_[open_].empty() ? store_.durable_view() : store_.view();
  open_ ^= 1;
  if (std::exchange(lent_[open_], false)) {
    periods_[open_] = std::make_shared<Period>(store_.pool(), periods_[open_].get());
  } else {
    periods_[open_]->clear();
  }
  rewritten_[open_].clear();
  frozen_digest_ = digest_;
  clients_.start_sweep();
  Shelves::Turn turn = shelves_.turn(forgotten_);
  return [saver = saver_, rolls = rolls_, frozen, before = std::move(before), digest = digest_,
          forgotten = std::exchange(forgotten_, {}),
          shelves = std::move(turn)](state::Batch& batch) mutable {
    shelves.old.clear();
    saver->save(*frozen, *before, batch);
    shelve(batch, *shelves.empty);
    rolls->save(*frozen, forgotten, batch);
    save_digest(digest, batch);
  };
}

}  // namespace tessera::results
