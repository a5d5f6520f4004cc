#include "tessera/tickets/results/results.h"

#include "tessera/base/hooks.h"
#include "tessera/base/prefetch.h"
#include "tessera/compat/results/key_rows.h"
#include "tessera/compat/results/unkeyed.h"

namespace tessera::results {

// A request whose ID may be known.
struct Results::Repeat {
  Stamp stamp;
  Checksum content;
  const Request& request;
  ByteView id_reused;

  [[nodiscard]] Outcome outcome_after(const Outcome& first) const {
    return first.content == content || first.content == quirk::unkeyed_content_of(request)
               ? first
               : Outcome{stamp, content, id_reused};
  }
  [[nodiscard]] Outcome outcome_after(const SavedOutcome& first) const {
    return outcome_after(Outcome{first.answer.stamp, first.content, first.answer.result});
  }
};

namespace {

Caller caller_of(const Request& request) {
  return {request.scope,
          wire::is_on_strand(request) ? wire::strand_of(request.id) : request.id.client};
}

bool send(const Outcome& outcome, AnswerSink& sink) {
  sink.answer(outcome.stamp, outcome.result);
  return true;
}

}  // namespace

std::vector<Results> Results::load(Recorder& recorder, ForEach for_each,
                                   const std::vector<uint64_t>& moving) {
  const std::shared_ptr<const state::View> view = recorder.store_.durable_view();
  CallersByEvent loaded = recorder.rolls_->load(*view, for_each);
  load_callers(*view, for_each, moving, loaded, recorder.filter_budget_);
  std::vector<Results> all;
  for (auto& [event, callers] : loaded) {
    recorder.resident_clients_ += callers.clients.size();
    all.emplace_back(recorder, event).callers_ = std::move(callers);
  }
  return all;
}

void Results::prefetch_caller(const Request& request) const {
  const Caller caller = caller_of(request);
  if (request.id.counter != 0) return prefetch_key(callers_.clients, caller.client);
  const uint64_t hash = recorder_->content_key_.hash_of(caller.client);
  if (callers_.bundles) recorder_->key_lookahead_.add(callers_.bundles->index(), hash);
  recorder_->periods_[recorder_->open_]->prefetch_chain(hash);
  if (callers_.has_key_rows) [[unlikely]]
    callers_.filter.prefetch(fingerprint_of(caller.client, /*free_form=*/true));
}

void Results::prefetch_client(const Request& request) const {
  if (request.id.counter == 0) return;
  const Uid client = caller_of(request).client;
  if (const auto found = callers_.clients.find(client); found != callers_.clients.end()) {
    prefetch(&found->second.seen);
    prefetch(&found->second.last_used_s);
  } else {
    callers_.filter.prefetch(fingerprint_of(client, /*free_form=*/false));
  }
}

void Results::apply(const Request& logged, Stamp stamp, AnswerSink& sink,
                    absl::FunctionRef<ByteView()> execute) {
  std::unique_ptr<Request> older;
  const Request& request = callers_.whole.as_filed(logged, older);
  Caller caller = caller_of(request);
  uint64_t counter = request.id.counter;
  const Repeat repeat{stamp, recorder_->content_key_.content_of(request), request,
                      recorder_->id_reused_};
  Client* client = counter != 0 ? &client_of(caller) : nullptr;
  if (client != nullptr && client->seen.check(counter) != Seen::Verdict::kNew &&
      wire::is_on_strand(request)) {
    // It is a repeat, or comes from a copy of the client. To tell which may take the disk, for
    // which this thread waits only if the client expects the ID to be new. A copy's retry whose
    // first try was lost thus gets id_reused, and its router sends it again as new.
    const Caller off_strand{caller.event, wire::key_off_strand(request.id)};
    if (!request.new_id) {
      if (answer_key(off_strand, repeat, sink)) return;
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
  Period& period = *recorder_->periods_[recorder_->open_];
  if (client != nullptr) {
    period.add(caller, client->hints[recorder_->open_], client->seen, counter, outcome);
    client->seen.add(counter);
    callers_.whole.note(caller.client);
  } else {
    keep_key(caller, outcome);
  }
  recorder_->add_to_digest(caller, counter, outcome);
  if (!trail_) return;
  trail_->add({caller.client, counter}, outcome);
  if (trail_->size() > recorder_->limits_.max_trail) stop_trail();
}

void Results::keep_key(const Caller& key, const Outcome& outcome) {
  Period& period = *recorder_->periods_[recorder_->open_];
  const uint64_t hash = recorder_->content_key_.hash_of(key.client);
  if (recorder_->format_ <= key_rows::kLastFormat) [[unlikely]] {
    callers_.has_key_rows = true;
    may_be_known(key, /*free_form=*/true);
    return void(period.add_key(key, hash, outcome, Period::kAsRows));
  }
  if (!callers_.bundles) callers_.bundles = std::make_unique<Bundles>();
  callers_.bundles->add(key, hash, outcome, period);
}

void Results::forget() {
  recorder_->resident_clients_ -= callers_.clients.size();
  callers_.filter.clear(recorder_->filter_budget_);
  callers_ = {};
  recorder_->forget(event_);
  stop_trail();
}

Trail Results::start_trail(std::shared_ptr<const state::View> view) {
  trail_ = std::make_unique<Trail>(recorder_->store_.pool());
  Trail trail(recorder_->store_.pool());
  recorder_->periods_[recorder_->open_]->settle();
  trail.borrow(event_, recorder_->periods_[recorder_->open_]);
  // What it had before it was forgotten has come back since, with a copy.
  if (!recorder_->periods_[recorder_->open_]->forgotten().contains(event_) &&
      !TESSERA_PLANTED("frozen_results_left")) {
    trail.borrow_frozen(event_, recorder_->periods_[recorder_->open_ ^ 1],
                        recorder_->frozen_digest_, std::move(view));
  }
  recorder_->lent_ = {true, true};
  return trail;
}

std::optional<Trail> Results::take_trail() {
  if (!trail_) return std::nullopt;
  return std::exchange(*trail_, Trail(recorder_->store_.pool()));
}

void Results::note_copied(ByteView suffix, ByteView value) {
  recorder_->rewritten_[recorder_->open_].insert(event_);
  enrol_copied(event_, suffix, value, recorder_->store_, callers_, recorder_->filter_budget_);
  if (callers_.bundles) callers_.bundles->note_copied(suffix, value, recorder_->content_key_);
}

void Results::adopt(const Streak& streak) {
  const Caller caller{event_, streak.first.client};
  uint64_t counter = streak.first.counter;
  Client* const client = counter != 0 ? &client_of(caller) : nullptr;
  for (PageReader page(streak.page); const auto outcome = page.next(); ++counter) {
    keep(caller, client, counter, *outcome);
  }
}

bool Results::may_be_known(const Caller& caller, bool free_form) {
  const uint64_t fingerprint = fingerprint_of(caller.client, free_form);
  if (callers_.filter.may_know(fingerprint, recorder_->filter_budget_)) return true;
  callers_.filter.add(fingerprint, recorder_->filter_budget_);
  return false;
}

Client& Results::client_of(const Caller& caller) {
  auto found = callers_.clients.find(caller.client);
  if (found == callers_.clients.end()) {
    const bool saved = may_be_known(caller, /*free_form=*/false);
    Client added{saved ? load_seen(*recorder_->saved_view(caller.event), caller) : Seen()};
    found = callers_.clients.emplace(caller.client, std::move(added)).first;
    ++recorder_->resident_clients_;
  }
  Client* const client = &found->second;
  if (std::exchange(client->gaps_unread, false)) {
    client->seen =
        Seen(client->seen.highest(), load_gaps(*recorder_->saved_view(caller.event), caller));
  }
  client->last_used_s = recorder_->age_s_;
  return *client;
}

std::optional<SavedOutcome> Results::find(const Caller& caller, const Client& client,
                                          uint64_t counter) {
  if (const auto kept = find_in_memory(caller, client, counter)) return own(kept);
  return load_outcome(*recorder_->saved_view(caller.event), caller, counter);
}

std::optional<Outcome> Results::find_in_memory(const Caller& caller, const Client& client,
                                               uint64_t counter) {
  for (size_t i = 0; i < recorder_->periods_.size(); ++i) {
    if (const auto* record = recorder_->periods_[i]->find(client.hints[i], counter))
      return record->outcome();
  }
  return recorder_->shelves_.find(caller, counter);
}

std::optional<SavedOutcome> Results::find_key(const Caller& key) {
  const uint64_t hash = recorder_->content_key_.hash_of(key.client);
  const auto in_periods = [&]() -> std::optional<SavedOutcome> {
    for (const auto& period : recorder_->periods_) {
      if (const auto* record = period->find_key(key, hash)) return own(record->outcome());
    }
    return std::nullopt;
  };
  const Bundles* const bundles = callers_.bundles.get();
  for (const BundlePage& name :
       bundles != nullptr ? bundles->pages_for(event_, hash) : std::vector<BundlePage>()) {
    if (auto found = bundles->is_old(name) ? std::nullopt : in_periods()) return found;
    const std::optional<ByteView> shelved = recorder_->shelves_.find(name);
    const auto stored = shelved ? std::nullopt : recorder_->saved_view(event_)->get(name.key());
    if (!shelved && !stored) {
      if (bundles->is_old(name)) throw state::Damaged("a page of results is missing");
    } else if (const auto found =
                   find_in_bundle_page(shelved ? *shelved : ByteView(*stored), key.client)) {
      return own(found);
    }
  }
  if (!callers_.has_key_rows ||
      !callers_.filter.may_know(fingerprint_of(key.client, /*free_form=*/true),
                                recorder_->filter_budget_)) [[likely]]
    return std::nullopt;
  if (auto found = in_periods()) return found;
  if (const auto shelved = recorder_->shelves_.find(key, 0)) return own(shelved);
  return key_rows::load(*recorder_->saved_view(event_), key);
}

bool Results::answer_key(const Caller& key, const Repeat& repeat, AnswerSink& sink) {
  const std::optional<SavedOutcome> first = find_key(key);
  return first && send(repeat.outcome_after(*first), sink);
}

bool Results::answer_counter(const Caller& caller, const Client& client, uint64_t counter,
                             const Repeat& repeat, AnswerSink& sink) {
  const Seen::Verdict verdict = client.seen.check(counter);
  if (verdict == Seen::Verdict::kNew) return false;
  if (const auto kept = find_in_memory(caller, client, counter)) {
    return send(repeat.outcome_after(*kept), sink);
  }
  if (verdict == Seen::Verdict::kUnsure) {
    const auto saved = load_outcome(*recorder_->saved_view(caller.event), caller, counter);
    return saved && send(repeat.outcome_after(*saved), sink);
  }
  TESSERA_MARK("old_result_deferred");
  sink.defer([view = recorder_->saved_view(caller.event), caller, counter, stamp = repeat.stamp,
              content = repeat.content, command = copy_of(repeat.request.command),
              payload = repeat.request.payload_checksum, id_reused = recorder_->id_reused_] {
    const auto saved = load_outcome(*view, caller, counter);
    if (!saved) throw state::Damaged("a stored result is missing");
    const Request request{.command = command, .payload_checksum = payload};
    const Outcome outcome = Repeat{stamp, content, request, id_reused}.outcome_after(*saved);
    return Answer{outcome.stamp, copy_of(outcome.result)};
  });
  return true;
}

void Results::sweep() {
  Recorder& recorder = *recorder_;
  const bool too_many = recorder.resident_clients_ > recorder.limits_.max_resident;
  recorder.resident_clients_ -= absl::erase_if(callers_.clients, [&](const auto& entry) {
    const Client& client = entry.second;
    return (too_many || recorder.age_s_ - client.last_used_s >= recorder.limits_.idle_s) &&
           !recorder.periods_[0]->has(client.hints[0]) &&
           !recorder.periods_[1]->has(client.hints[1]);
  });
  if (callers_.clients.empty()) callers_.clients.rehash(0);
}

}  // namespace tessera::results
