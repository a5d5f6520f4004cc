#include "tessera/tickets/results/recorder.h"

// A call would cost as much as hashing a result.
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tessera::results {
namespace {

// From this format an outcome enters the digest with one short hash, and before it with two.
constexpr uint8_t kOneHashFormat = 6;

}  // namespace

Recorder::Recorder(state::Store& store, Bytes id_reused, ByteView secret, ClientLimits limits)
    : store_(store),
      id_reused_(std::move(id_reused)),
      content_key_(secret),
      short_contents_(secret),
      limits_(limits),
      digest_(load_digest(*store.durable_view())) {
  periods_[open_] = std::make_shared<Period>(store.pool(), 2);
  periods_[open_ ^ 1] = std::make_shared<Period>(store.pool(), 1);
}

void Recorder::begin_entry(UnixMs time) {
  const uint64_t before_s = std::exchange(last_entry_s_, time / 1000);
  if (last_entry_s_ > before_s) age_s_ += last_entry_s_ - before_s;
}

void Recorder::forget(uint64_t event) {
  forgotten_.push_back(event);
  shelves_.drop_event(event);
  unlist_event(event, store_);
  periods_[open_]->forget(event);
  rewritten_[open_].insert(event);
}

std::shared_ptr<const state::View> Recorder::saved_view(uint64_t event) {
  const bool rewritten = rewritten_[0].contains(event) || rewritten_[1].contains(event);
  return rewritten ? store_.view() : store_.durable_view();
}

std::optional<SavedOutcome> Recorder::find_unsaved(const Caller& key, uint64_t hash) const {
  const Period::Record* record = periods_[open_]->find_key(key, hash);
  if (record == nullptr && !periods_[open_]->forgotten().contains(key.event))
    record = periods_[open_ ^ 1]->find_key(key, hash);
  return record != nullptr ? own(record->outcome()) : std::nullopt;
}

void Recorder::begin_content(const Request& request, Checksum& content) {
  if (request.format >= kShortContentFormat && ShortContents::takes(request))
    return short_contents_.add(request, content);
  content = content_key_.content_of(request);
}

std::optional<Checksum> Recorder::other_content_of(const Request& request) {
  if (!ShortContents::takes(request)) return std::nullopt;
  if (request.format >= kShortContentFormat) return content_key_.content_of(request);
  // A group that has switched may have handed its refusals to this one.
  Checksum content;
  short_contents_.add(request, content);
  short_contents_.finish();
  return content;
}

void Recorder::add_to_digest(const Caller& caller, uint64_t counter, const Outcome& outcome) {
  std::array<uint64_t, 8> words{
      caller.event,           caller.client.high, caller.client.low,    counter,
      outcome.stamp.position, outcome.stamp.time, outcome.content.value};
  if (format_ >= kOneHashFormat) [[likely]] {
    // The factor is odd, so a difference in any one word changes the seed.
    constexpr uint64_t kFactor = 0x9e3779b97f4a7c15;
    uint64_t seed = 0;
#pragma GCC unroll 7
    for (const uint64_t word : std::span(words).first<7>()) seed = seed * kFactor + word;
    digest_.value = digest_.value * kFactor +
                    XXH3_64bits_withSeed(outcome.result.data(), outcome.result.size(), seed);
    return;
  }
  words.back() = checksum_of(outcome.result).value;
  digest_ =
      checksum_of({reinterpret_cast<const uint8_t*>(words.data()), sizeof words}, digest_.value);
}

std::function<void(state::Batch&)> Recorder::freeze() {
  const std::shared_ptr<Period> frozen = periods_[open_];
  auto before = rewritten_[open_].empty() ? store_.durable_view() : store_.view();
  open_ ^= 1;
  ++freezes_;
  if (std::exchange(lent_[open_], false)) {
    periods_[open_] = std::make_shared<Period>(store_.pool(), periods_[open_]->next_generation());
  } else {
    periods_[open_]->clear();
  }
  rewritten_[open_].clear();
  frozen_digest_ = digest_;
  Shelves::Turn turn = shelves_.turn(forgotten_);
  auto save_registers = keys_.freeze();
  page_finder_->set_open_period(keys_.period());
  return [saver = saver_, rolls = rolls_, frozen, before = std::move(before), digest = digest_,
          forgotten = std::exchange(forgotten_, {}), save_registers = std::move(save_registers),
          format = format_, shelves = std::move(turn)](state::Batch& batch) mutable {
    shelves.old.clear();
    frozen->spell_out();
    saver->save(*frozen, format, *before, batch);
    save_registers(batch);
    rolls->save(*frozen, forgotten, batch);
    save_digest(digest, batch);
    shelve(batch, *shelves.empty);
  };
}

}  // namespace tessera::results
