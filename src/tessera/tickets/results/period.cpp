#include "tessera/tickets/results/period.h"

#include <algorithm>

#include "tessera/base/prefetch.h"

namespace tessera::results {
namespace {

// A spare series keeps room for this many records, so that quiet callers never allocate, and a
// busy one's room is not handed to each of them in turn.
constexpr size_t kMaxSpareRecords = 256;

constexpr size_t kMaxUnfiled = 128;
// Spare series left the cache long ago.
constexpr size_t kSeriesAhead = 4;
// A period has about a million keys, so at most about sixty events have more than this.
constexpr size_t kMaxFirstKeys = 16'384;

auto first_at_least(const Period::Series& series, uint64_t counter) {
  const auto& records = series.records;
  if (records.empty() || counter > records.back().counter) return records.end();
  if (counter <= records.front().counter) return records.begin();
  // Counters are distinct and nearly dense, so the two ends leave little to search.
  const size_t at_most_after =
      std::min<uint64_t>(records.back().counter - counter, records.size() - 1) + 1;
  const size_t at_most_before =
      std::min<uint64_t>(counter - records.front().counter, records.size());
  return std::partition_point(records.end() - at_most_after, records.begin() + at_most_before,
                              [&](const auto& filed) { return filed.counter < counter; });
}

}  // namespace

const Period::Record* Period::keep(const Outcome& outcome, state::Arena& arena) {
  uint8_t* const place = arena.allocate(sizeof(Record) + outcome.result.size());
  std::copy(outcome.result.begin(), outcome.result.end(), place + sizeof(Record));
  return new (place) Record{outcome.stamp, outcome.content, outcome.result.size()};
}

Period::Hint Period::start_series(const Caller& caller, const Seen& seen) {
  if (series_count_ == series_.size()) series_.emplace_back();
  prefetch(&series_[std::min(series_count_ + kSeriesAhead, series_.size() - 1)], sizeof(Series));
  Series& series = series_[series_count_];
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
  unfiled_.push_back({{counter, keep(outcome)}, hint.series, counter > seen.highest()});
  if (unfiled_.size() == kMaxUnfiled) settle();
}

void Period::settle() {
  if (unfiled_.empty()) return;
  for (const Unfiled& next : unfiled_) __builtin_prefetch(&series_[next.series].records);
  for (const Unfiled& next : unfiled_) __builtin_prefetch(series_[next.series].records.end(), 1);
  for (const auto& [filed, number, is_highest] : unfiled_) {
    Series& series = series_[number];
    if (is_highest) {
      series.records.push_back(filed);
    } else {
      series.records.insert(first_at_least(series, filed.counter), filed);
    }
  }
  unfiled_.clear();
}

void Period::add_key(const Caller& key, const Outcome& outcome) {
  if (!keys_.insert_or_assign(key, keep(outcome)).second) return;
  std::vector<Uid>& first = first_keys_[key.event];
  if (first.size() < kMaxFirstKeys) first.push_back(key.client);
}

void Period::forget(uint64_t event) {
  forgotten_[event] = series_count_;
  const auto first = first_keys_.extract(event);
  if (first.empty()) return;
  if (first.mapped().size() < kMaxFirstKeys) {
    for (const Uid& key : first.mapped()) keys_.erase(Caller{event, key});
  } else {
    absl::erase_if(keys_, [&](const auto& key) { return key.first.event == event; });
  }
}

bool Period::is_void(size_t series) const {
  if (forgotten_.empty()) return false;
  const auto found = forgotten_.find(series_[series].caller.event);
  return found != forgotten_.end() && series < found->second;
}

void Period::list(uint64_t event, std::deque<Named>& records) const {
  for (size_t number = 0; number < series_count_; ++number) {
    const Series& series = series_[number];
    if (series.caller.event != event || is_void(number)) continue;
    for (const auto [counter, record] : series.records) {
      records.push_back({{series.caller.client, counter}, record});
    }
  }
  const auto first = first_keys_.find(event);
  if (first == first_keys_.end()) return;
  if (first->second.size() < kMaxFirstKeys) {
    for (const Uid& key : first->second) records.push_back({{key, 0}, find_key({event, key})});
    return;
  }
  for (const auto& [key, record] : keys_) {
    if (key.event == event) records.push_back({{key.client, 0}, record});
  }
}

void Period::clear() {
  forgotten_.clear();
  arena_.clear();
  series_count_ = 0;
  ++generation_;
  const size_t keys = keys_.size();
  first_keys_.clear();
  keys_.clear();
  keys_.reserve(keys);
}

const Period::Record* Period::find(Hint hint, uint64_t counter) {
  if (!has(hint)) return nullptr;
  settle();
  const Series& series = series_[hint.series];
  const auto* const found = first_at_least(series, counter);
  return found != series.records.end() && found->counter == counter ? found->record : nullptr;
}

const Period::Record* Period::find_key(const Caller& key) const {
  const auto found = keys_.find(key);
  return found != keys_.end() ? found->second : nullptr;
}

}  // namespace tessera::results
