#include "tessera/tickets/results/period.h"

#include <algorithm>

#include "tessera/base/prefetch.h"

namespace tessera::results {
namespace {

// A spare series keeps room for this many records, so that quiet callers never allocate, and a
// busy one's room is not handed to each of them in turn.
constexpr size_t kMaxSpareRecords = 256;

// Spare series and places for keys left the cache long ago.
constexpr size_t kSeriesAhead = 4;
constexpr size_t kKeysAppendedAhead = 16;
// At most, on average. Only repeats walk a chain, and few chains stay in the cache.
constexpr size_t kKeysPerChain = 4;

auto first_at_least(const Period::Series& series, uint64_t counter) {
  const auto& records = series.records;
  if (records.empty() || counter > records.back().counter) return records.end();
  // Counters are distinct and nearly dense, so the two ends leave little to search. Most late
  // requests are only just late, and for those the first end would be a needless cache miss.
  constexpr size_t kJustLate = 32;
  const size_t at_most_after =
      std::min<uint64_t>(records.back().counter - counter, records.size() - 1) + 1;
  size_t at_most_before = records.size();
  if (at_most_after > kJustLate) {
    if (counter <= records.front().counter) return records.begin();
    at_most_before = std::min<uint64_t>(counter - records.front().counter, records.size());
  }
  return std::partition_point(records.end() - at_most_after, records.begin() + at_most_before,
                              [&](const auto& filed) { return filed.counter < counter; });
}

}  // namespace

const Period::Record* Period::keep(const Outcome& outcome, state::Arena& arena) {
  uint8_t* const place = arena.allocate(sizeof(Record) + outcome.result.size());
  std::copy(outcome.result.begin(), outcome.result.end(), place + sizeof(Record));
  return new (place) Record{outcome.stamp, outcome.content, outcome.result.size()};
}

[[gnu::noinline]] Period::Hint Period::start_series(const Caller& caller, const Seen& seen) {
  if (series_count_ + kSeriesAhead >= series_.size() * kSeriesPerBlock)
    series_.push_back(std::make_unique<std::array<Series, kSeriesPerBlock>>());
  prefetch(&series_at(series_count_ + kSeriesAhead), sizeof(Series));
  Series& series = series_at(series_count_);
  series.caller = caller;
  series.highest_before = seen.highest();
  series.had_gaps = seen.has_gaps();
  series.records.resize(0);
  if (series.records.capacity() > kMaxSpareRecords) series.records.shrink_to_fit();
  return {generation_, static_cast<uint32_t>(series_count_++)};
}

void Period::add(const Caller& caller, Hint& hint, const Seen& seen, uint64_t counter,
                 const Outcome& outcome) {
  if (!has(hint)) hint = start_series(caller, seen);
  unfiled_[unfiled_count_] = {
      {counter, keep(outcome)}, &series_at(hint.series), counter > seen.highest()};
  if (++unfiled_count_ == unfiled_.size()) settle();
}

void Period::settle() {
  if (unfiled_count_ == 0) return;
  const std::span unfiled(unfiled_.data(), std::exchange(unfiled_count_, 0));
  for (const Unfiled& next : unfiled) __builtin_prefetch(&next.series->records);
  for (const Unfiled& next : unfiled) __builtin_prefetch(next.series->records.end(), 1);
  for (const auto& [filed, series, is_highest] : unfiled) {
    if (is_highest) {
      series->records.push_back(filed);
    } else {
      series->records.insert(first_at_least(*series, filed.counter), filed);
    }
  }
}

void Period::chain(size_t place) {
  Listed& listed = keys_[place];
  listed.earlier_in_chain = std::exchange(chains_[listed.hash & (chains_.size() - 1)], place + 1);
}

uint64_t Period::add_key(const Caller& key, uint64_t hash, const Outcome& outcome,
                         uint64_t unused) {
  const auto [open, begins] =
      open_bundles_.try_emplace({key.event, unused == kAsRows}, bundles_.size());
  if (begins) bundles_.push_back({key.event, unused});
  uint8_t* const place = arena_.allocate(sizeof(Keyed) + outcome.result.size());
  std::copy_n(outcome.result.data(), outcome.result.size(), place + sizeof(Keyed));
  const auto* const keyed =
      new (place) Keyed{key.client, hash, {outcome.stamp, outcome.content, outcome.result.size()}};
  Bundle& bundle = bundles_[open->second];
  // A move may bring a key that its target has refused, and a row is then replaced.
  if (const uint32_t twin = unused == kAsRows ? place_of(key, hash) : 0) {
    keys_[twin - 1].keyed = keyed;
    return kAsRows;
  }
  if (keys_.size() == kKeysPerChain * chains_.size()) {
    chains_.assign(2 * chains_.size(), 0);
    for (size_t earlier = 0; earlier < keys_.size(); ++earlier) chain(earlier);
  }
  prefetch(keys_.data() + std::min(keys_.size() + kKeysAppendedAhead, keys_.capacity()));
  keys_.push_back({keyed, hash, open->second, 0, bundle.newest});
  chain(keys_.size() - 1);
  bundle.newest = keys_.size();
  ++bundle.keys;
  return bundle.number;
}

void Period::forget(uint64_t event) {
  forgotten_[event] = series_count_;
  for (const bool as_rows : {false, true}) {
    if (const auto open = open_bundles_.extract({event, as_rows}))
      bundles_[open.mapped()].is_void = true;
  }
}

bool Period::is_void(size_t series) const {
  if (forgotten_.empty()) return false;
  const auto found = forgotten_.find(series_at(series).caller.event);
  return found != forgotten_.end() && series < found->second;
}

void Period::list(uint64_t event, std::deque<Named>& records) const {
  for (size_t number = 0; number < series_count_; ++number) {
    const Series& series = series_at(number);
    if (series.caller.event != event || is_void(number)) continue;
    for (const auto [counter, record] : series.records) {
      records.push_back({{series.caller.client, counter}, record});
    }
  }
  for (const bool as_rows : {false, true}) {
    const auto open = open_bundles_.find({event, as_rows});
    if (open == open_bundles_.end()) continue;
    for (uint32_t at = bundles_[open->second].newest; at != 0; at = keys_[at - 1].earlier_in_bundle)
      records.push_back({{keys_[at - 1].keyed->key, 0}, &keys_[at - 1].keyed->record});
  }
}

void Period::clear() {
  forgotten_.clear();
  arena_.clear();
  series_count_ = 0;
  ++generation_;
  if (!keys_.empty()) std::ranges::fill(chains_, 0);
  keys_.clear();
  bundles_.clear();
  open_bundles_.clear();
}

const Period::Record* Period::find(Hint hint, uint64_t counter) {
  if (!has(hint)) return nullptr;
  settle();
  const Series& series = series_at(hint.series);
  const auto* const found = first_at_least(series, counter);
  return found != series.records.end() && found->counter == counter ? found->record : nullptr;
}

uint32_t Period::place_of(const Caller& key, uint64_t hash) const {
  uint32_t at = chains_[hash & (chains_.size() - 1)];
  for (; at != 0; at = keys_[at - 1].earlier_in_chain) {
    const Listed& listed = keys_[at - 1];
    if (listed.hash != hash || listed.keyed->key != key.client) continue;
    const Bundle& bundle = bundles_[listed.bundle];
    if (bundle.event == key.event && !bundle.is_void) break;
  }
  return at;
}

const Period::Record* Period::find_key(const Caller& key, uint64_t hash) const {
  const uint32_t at = place_of(key, hash);
  return at != 0 ? &keys_[at - 1].keyed->record : nullptr;
}

}  // namespace tessera::results
