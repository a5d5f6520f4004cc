#include "tessera/tickets/results/results.h"

#include "tessera/base/hooks.h"
#include "tessera/base/prefetch.h"
#include "tessera/compat/results/key_rows.h"
#include "tessera/compat/results/unkeyed.h"
#include "tessera/tickets/results/read_ahead.h"
#include "tessera/tickets/results/tables.h"

namespace tessera::results {

// A request whose ID may be known.
struct Results::Repeat {
  Stamp stamp;
  Checksum content;
  const Request& request;
  ByteView id_reused;
  std::optional<Checksum> other_content;  // As in Recorder::other_content_of.
  // For one with an identity: the contents that it may have had in earlier formats.
  std::optional<std::array<Checksum, 3>> by_bytes;

  [[nodiscard]] bool has_content(Checksum first) const {
    if (first == content || first == other_content || first == quirk::unkeyed_content_of(request))
      return true;
    return by_bytes && (std::ranges::count(*by_bytes, first) > 0 ||
                        (!wire::is_on_strand(request) && have_one_identity(first, content)));
  }
  [[nodiscard]] Outcome outcome_after(const Outcome& first) const {
    return has_content(first.content) ? first : Outcome{stamp, content, id_reused};
  }
  [[nodiscard]] Outcome outcome_after(const SavedOutcome& first) const {
    return outcome_after(Outcome{first.answer.stamp, first.content, first.answer.result});
  }
};

namespace {

// Before this format, an ID with a strand's mark and no draw runs again if format 3 filed it.
constexpr uint8_t kDrawlessFormat = 5;

bool send(const Outcome& outcome, AnswerSink& sink) {
  sink.answer(outcome.stamp, outcome.result);
  return true;
}

}  // namespace

void Results::set_callers(Callers callers) {
  if (callers_.bundles || callers.bundles) recorder_->page_finder_->set(event_, callers.bundles);
  if (callers_.has_key_rows != callers.has_key_rows)
    recorder_->page_finder_->set_has_rows(event_, callers.has_key_rows);
  if (callers_.bundles) recorder_->keys_.registrar().release(event_);
  if (callers.bundles) recorder_->keys_.registrar().enrol(event_, callers.bundles);
  callers_ = std::move(callers);
  ++recorder_->client_moves_;
}

void Results::reload() {
  const std::shared_ptr<const state::View> view = recorder_->saved_view(event_);
  if (!has_saved(*view, event_)) return;
  CallersByEvent loaded;
  load_callers(*view, {&event_, 1}, in_turn, loaded, recorder_->filter_budget_);
  set_callers(std::move(loaded[event_]));
}

bool Results::unload() {
  if (recorder_->freezes_ < saved_by_ || recorder_->keys_.registrar().is_at_work_on(event_))
    return false;
  recorder_->resident_clients_ -= callers_.clients.size();
  callers_.filter.clear(recorder_->filter_budget_);
  set_callers({});
  return true;
}

std::vector<Results> Results::load(Recorder& recorder, std::span<const uint64_t> events,
                                   ForEach for_each) {
  const std::shared_ptr<const state::View> view = recorder.store_.durable_view();
  CallersByEvent loaded = recorder.rolls_->load(*view, events, for_each);
  load_callers(*view, events, for_each, loaded, recorder.filter_budget_);
  std::vector<Results> all;
  for (auto& [event, callers] : loaded) {
    recorder.resident_clients_ += callers.clients.size();
    Results& results = all.emplace_back(recorder, event);
    results.set_callers(std::move(callers));
    if (Bytes tail = recorder.store_.daybook().take({event, state::Tail::kKeys}); !tail.empty())
      results.bundles().resume_tail(std::move(tail), recorder.content_key_);
  }
  return all;
}

void Results::foresee(const Request& request, Claim& claim) {
  claim.caller = caller_of(request).client;
  claim.counter = request.id.counter;
  claim.client = nullptr;
  recorder_->begin_content(request, claim.content);
  if (claim.counter != 0) {
    claim.key_hash = ClientTable::hash_of(claim.caller);
    return callers_.clients.prefetch_guess(claim.key_hash);
  }
  claim.key_hash = recorder_->content_key_.hash_of(claim.caller);
  if (callers_.bundles) recorder_->key_lookahead_.add(*callers_.bundles, claim.key_hash);
  recorder_->open_period().prefetch_chain(claim.key_hash);
  if (callers_.has_key_rows) [[unlikely]]
    callers_.filter.prefetch(fingerprint_of(claim.caller, /*free_form=*/true));
}

void Results::foresee_client(Claim& claim) {
  if (claim.counter == 0) return;
  claim.client = callers_.clients.guess(claim.key_hash);
  if (claim.client == nullptr)
    return callers_.filter.prefetch(fingerprint_of(claim.caller, /*free_form=*/false));
  claim.client_moves = recorder_->client_moves_;
  prefetch(claim.client);
}

bool Results::foresee_block(Claim& claim) const {
  if (claim.client != nullptr && claim.client->name != claim.caller) claim.client = nullptr;
  if (claim.client == nullptr) return false;
  const Client& client = *claim.client;
  client.seen.prefetch_older(claim.counter);
  return recorder_->open_period().prefetch_add(client.hint, client.seen, claim.counter);
}

void Results::foresee_range(const Claim& claim) const {
  claim.client->seen.prefetch_word(claim.counter);
  recorder_->open_period().prefetch_range(claim.client->hint, claim.client->seen, claim.counter);
}

void Results::foresee_place(const Claim& claim) const {
  recorder_->open_period().prefetch_place(claim.client->hint, claim.client->seen, claim.counter);
}

bool Results::confirm(Claim& claim) {
  if (!callers_.whole.empty()) [[unlikely]]
    return false;
  if (claim.counter == 0) {
    return !callers_.has_key_rows &&
           (!callers_.bundles || !callers_.bundles->may_have(claim.key_hash));
  }
  if (claim.client == nullptr || claim.client_moves != recorder_->client_moves_ ||
      claim.client->gaps_unread) [[unlikely]] {
    claim.client = &client_of({event_, claim.caller});
  }
  claim.client->last_used_s = recorder_->age_s_;
  return claim.client->seen.check(claim.counter) == Seen::Verdict::kNew;
}

bool Results::claim(const Request& logged, Stamp stamp, AnswerSink& sink, Claim& claim,
                    const Identity* identity) {
  std::unique_ptr<Request> older;
  const Request& request = callers_.whole.as_filed(logged, older);
  Caller caller = caller_of(request);
  uint64_t counter = request.id.counter;
  Repeat repeat{stamp, {}, request, recorder_->id_reused_};
  if (identity != nullptr) [[unlikely]] {
    Request before = request;
    if (!identity->as_sent_before.empty()) before.command = identity->as_sent_before;
    repeat.by_bytes = {recorder_->content_key_.content_of(request),
                       recorder_->content_key_.content_of(before),
                       quirk::unkeyed_content_of(before)};
    repeat.content = recorder_->content_key_.content_of(request, *identity);
  } else {
    recorder_->begin_content(request, repeat.content);
    recorder_->short_contents_.finish();
    repeat.other_content = recorder_->other_content_of(request);
  }
  Client* client = counter != 0 ? &client_of(caller) : nullptr;
  if (client != nullptr && client->seen.check(counter) != Seen::Verdict::kNew &&
      wire::is_on_strand(request)) {
    // It is a repeat, or comes from a copy of the client. To tell which may take the disk, for
    // which this thread waits only if the client expects the ID to be new. A copy's retry whose
    // first try was lost thus gets id_reused, and its router sends it again as new.
    const Caller off_strand{caller.event, wire::key_off_strand(request.id)};
    if (!request.new_id) {
      if (answer_key(off_strand, repeat, sink)) return false;
    } else if (const auto first = find(caller, *client, counter)) {
      if (wire::draw_of(request.id) == 0 && request.format >= kDrawlessFormat) {
        // Format 3 filed such an ID in this very place, but with no draw in its content.
        Request whole = request;
        whole.format = wire::kStrandFormat - 1;
        if (first->content == recorder_->content_key_.content_of(whole)) {
          sink.answer(first->answer.stamp, first->answer.result);
          return false;
        }
      }
      if (have_one_draw(first->content, repeat.content)) {
        send(repeat.outcome_after(*first), sink);
        return false;
      }
      caller = off_strand;
      client = nullptr;
      counter = 0;
    }
  }
  if (!TESSERA_PLANTED("no_duplicate_check") &&
      (client != nullptr ? answer_counter(caller, *client, counter, repeat, sink)
                         : answer_key(caller, repeat, sink))) {
    return false;
  }
  const uint64_t key_hash = counter == 0 ? recorder_->content_key_.hash_of(caller.client) : 0;
  claim = {caller.client, counter, repeat.content, key_hash, client};
  return true;
}

void Results::keep(const Claim& claim, Stamp stamp, ByteView result) {
  const Caller caller{event_, claim.caller};
  const Outcome outcome{stamp, claim.content, result};
  if (Client* const client = claim.client) {
    recorder_->open_period().add(caller, client->hint, client->seen, claim.counter, outcome);
    client->seen.add(claim.counter);
    callers_.whole.note(caller.client);
  } else {
    keep_key(caller, claim.key_hash, outcome);
  }
  recorder_->add_to_digest(caller, claim.counter, outcome);
  saved_by_ = recorder_->freezes_ + 2;
  if (!trail_) [[likely]]
    return;
  trail_->add({caller.client, claim.counter}, outcome);
  if (trail_->size() > recorder_->limits_.max_trail) stop_trail();
}

void Results::keep_adopted(const Caller& caller, Client* client, uint64_t counter,
                           const Outcome& outcome) {
  const uint64_t key_hash = client == nullptr ? recorder_->content_key_.hash_of(caller.client) : 0;
  keep({caller.client, counter, outcome.content, key_hash, client}, outcome.stamp, outcome.result);
}

void Results::keep_key(const Caller& key, uint64_t hash, const Outcome& outcome) {
  Period& period = recorder_->open_period();
  if (recorder_->format_ > key_rows::kLastFormat) [[likely]] {
    bundles();
    return recorder_->keys_.add(callers_.bundles, key, hash, outcome, keys_may_wait_ && !trail_,
                                period);
  }
  note_key_row();
  may_be_known(key, /*free_form=*/true);
  period.add_key(key, hash, outcome, Period::kAsRows);
}

void Results::note_key_row() {
  if (!std::exchange(callers_.has_key_rows, true))
    recorder_->page_finder_->set_has_rows(event_, true);
}

Bundles& Results::bundles() {
  if (!callers_.bundles) [[unlikely]] {
    callers_.bundles = std::make_shared<Bundles>();
    recorder_->page_finder_->set(event_, callers_.bundles);
  }
  return *callers_.bundles;
}

void Results::fold_keys() {
  if (callers_.bundles) recorder_->keys_.fold(*callers_.bundles, event_, recorder_->open_period());
}

void Results::forget() {
  saved_by_ = 0;
  keys_may_wait_ = false;
  recorder_->keys_.registrar().release(event_);
  unload();
  recorder_->forget(event_);
  stop_trail();
}

Trail Results::start_trail(std::shared_ptr<const state::View> view) {
  fold_keys();
  trail_ = std::make_unique<Trail>(recorder_->store_.pool());
  Trail trail(recorder_->store_.pool());
  trail.borrow(event_, recorder_->periods_[recorder_->open_]);
  // What it had before it was forgotten has come back since, with a copy.
  if (!recorder_->open_period().forgotten().contains(event_) &&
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
  if (suffix.front() == kKeyRows) note_key_row();
  if (suffix.front() == kBundleSizes || suffix.front() == kBundlePages) {
    bundles().note_copied(suffix, value, recorder_->content_key_);
    recorder_->keys_.registrar().count(event_, callers_.bundles);
  }
}

void Results::adopt(const Streak& streak) {
  const Caller caller{event_, streak.first.client};
  uint64_t counter = streak.first.counter;
  Client* const client = counter != 0 ? &client_of(caller) : nullptr;
  for (PageReader page(streak.page); const auto outcome = page.next(); ++counter) {
    keep_adopted(caller, client, counter, *outcome);
  }
}

void Results::adopt_unknown(const Streak& streak) {
  const Caller caller{event_, streak.first.client};
  uint64_t counter = streak.first.counter;
  Client* const client = counter != 0 ? &client_of(caller) : nullptr;
  for (PageReader page(streak.page); const auto outcome = page.next(); ++counter) {
    const bool known = client == nullptr ? find_key(caller).has_value()
                                         : client->seen.check(counter) != Seen::Verdict::kNew &&
                                               find(caller, *client, counter);
    if (!known) keep_adopted(caller, client, counter, *outcome);
  }
}

bool Results::may_be_known(const Caller& caller, bool free_form) {
  const uint64_t fingerprint = fingerprint_of(caller.client, free_form);
  if (callers_.filter.may_know(fingerprint)) return true;
  callers_.filter.add(fingerprint, recorder_->filter_budget_);
  return false;
}

Client& Results::client_of(const Caller& caller) {
  Client* client = callers_.clients.find(caller.client);
  if (client == nullptr) {
    const bool saved = may_be_known(caller, /*free_form=*/false);
    client = &callers_.clients.add(
        {caller.client, saved ? load_seen(*recorder_->saved_view(caller.event), caller) : Seen()});
    ++recorder_->resident_clients_;
    ++recorder_->client_moves_;
  }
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
  for (const std::shared_ptr<Period>& period : recorder_->periods_) {
    if (const auto* record = period->find(client.hint, counter)) return record->outcome();
  }
  return recorder_->shelves_.find(caller, counter);
}

std::optional<SavedOutcome> Results::find_key(const Caller& key) {
  const uint64_t hash = recorder_->content_key_.hash_of(key.client);
  if (callers_.bundles) {
    if (auto found = find_in_bundles(key, hash)) return found;
  }
  return callers_.has_key_rows ? find_in_rows(key, hash) : std::nullopt;
}

std::optional<SavedOutcome> Results::find_in_bundles(const Caller& key, uint64_t hash) {
  if (!callers_.bundles->may_have(hash)) return std::nullopt;
  if (const auto waiting = callers_.bundles->find_in_tail(key.client)) return own(waiting);
  const std::shared_ptr<const state::View> view = recorder_->saved_view(event_);
  for (const BundlePage& name : callers_.bundles->pages_for(event_, hash, *view)) {
    const bool is_old = callers_.bundles->is_old(name);
    if (auto found = is_old ? std::nullopt : recorder_->find_unsaved(key, hash)) return found;
    std::optional<ByteView> page = recorder_->shelves_.find(name);
    const auto stored = page ? std::nullopt : view->get(name.key());
    if (stored) page = *stored;
    if (!page && is_old) throw state::Damaged("a page of results is missing");
    if (const auto found = page ? find_in_bundle_page(*page, key.client) : std::nullopt)
      return own(found);
  }
  return std::nullopt;
}

std::optional<SavedOutcome> Results::find_in_rows(const Caller& key, uint64_t hash) {
  if (!callers_.filter.may_know(fingerprint_of(key.client, /*free_form=*/true)))
    return std::nullopt;
  if (auto found = recorder_->find_unsaved(key, hash)) return found;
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
              head = repeat.request, other_content = repeat.other_content,
              by_bytes = repeat.by_bytes, id_reused = recorder_->id_reused_] {
    const auto saved = load_outcome(*view, caller, counter);
    if (!saved) throw state::Damaged("a stored result is missing");
    Request request = head;
    request.command = command;
    request.payload = {};
    const Outcome outcome =
        Repeat{stamp, content, request, id_reused, other_content, by_bytes}.outcome_after(*saved);
    return Answer{outcome.stamp, copy_of(outcome.result)};
  });
  return true;
}

void Results::sweep() {
  Recorder& recorder = *recorder_;
  const bool too_many = recorder.resident_clients_ > recorder.limits_.max_resident;
  recorder.resident_clients_ -= callers_.clients.erase_if([&](const Client& client) {
    return (too_many || recorder.age_s_ - client.last_used_s >= recorder.limits_.idle_s) &&
           !recorder.periods_[0]->has(client.hint) && !recorder.periods_[1]->has(client.hint);
  });
  ++recorder.client_moves_;
}

}  // namespace tessera::results
