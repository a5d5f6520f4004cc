#include "tessera/tickets/results/period.h"

#include <algorithm>

#include "tessera/base/prefetch.h"

namespace tessera::results {
namespace {

// A spare series keeps room for this many ranges, so that quiet callers never allocate, and a busy
// one's room is not handed to each of them in turn.
constexpr size_t kMaxSpareRanges = 16;

// Spare places for keys left the cache long ago.
constexpr size_t kKeysAppendedAhead = 16;
// At most, on average. Only repeats walk a chain, and few chains stay in the cache.
constexpr size_t kKeysPerChain = 4;

}  // namespace

const Period::Record* Period::keep(const Outcome& outcome, state::Arena& arena) {
  uint8_t* const place = arena.allocate(sizeof(Record) + outcome.result.size());
  std::copy(outcome.result.begin(), outcome.result.end(), place + sizeof(Record));
  return new (place) Record{outcome.stamp, outcome.content, outcome.result.size()};
}

uint32_t Period::start_series(const Caller& caller, const Seen& seen) {
  const uint32_t number = series_.take();
  Series& series = series_[number];
  series.caller = caller;
  series.highest_before = seen.highest();
  series.had_gaps = seen.has_gaps();
  series.ranges.resize(0);
  if (series.ranges.capacity() > kMaxSpareRanges) series.ranges.shrink_to_fit();
  return number;
}

uint32_t Period::start_block() {
  const uint32_t number = blocks_.take();
  blocks_[number] = {};
  return number;
}

const Period::Range& Period::likely_range(const Series& series, uint64_t newest, uint64_t counter) {
  const uint64_t behind = newest / kBlockCounters - std::min(counter, newest) / kBlockCounters;
  const size_t last = series.ranges.size() - 1;
  return series.ranges[last - std::min<uint64_t>(behind, last)];
}

const Period::Range* Period::range_for(const Series& series, uint64_t newest, uint64_t counter) {
  const uint64_t first = counter - counter % kBlockCounters;
  const Range& likely = likely_range(series, newest, counter);
  if (likely.first == first) return &likely;
  return std::ranges::lower_bound(series.ranges, first, {}, &Range::first);
}

[[gnu::noinline]] uint32_t Period::block_for(const Caller& caller, Hint& hint, const Seen& seen,
                                             uint64_t counter) {
  if (hint.generation != generation_) {
    const uint32_t before = hint.generation + 1 == generation_ ? hint.series : kNone;
    hint = {generation_, start_series(caller, seen), before};
  }
  Series& series = series_[hint.series];
  const uint64_t first = counter - counter % kBlockCounters;
  const bool is_newest = counter / kBlockCounters >= seen.highest() / kBlockCounters;
  if (is_newest || series.ranges.empty()) {
    const uint32_t block = start_block();
    series.ranges.push_back({first, block});
    if (is_newest) hint.block = block;
    return block;
  }
  const Range* range = range_for(series, seen.highest(), counter);
  if (range == series.ranges.end() || range->first != first)
    range = series.ranges.insert(range, {first, start_block()});
  return range->block;
}

void Period::add(const Caller& caller, Hint& hint, const Seen& seen, uint64_t counter,
                 const Outcome& outcome) {
  const uint32_t block =
      has_block(hint, seen, counter) ? hint.block : block_for(caller, hint, seen, counter);
  blocks_[block][counter % kBlockCounters] = keep(outcome);
  ++record_count_;
}

bool Period::prefetch_add(const Hint& hint, const Seen& seen, uint64_t counter) const {
  if (has_block(hint, seen, counter)) {
    prefetch(&blocks_[hint.block][counter % kBlockCounters]);
    return false;
  }
  if (hint.generation != generation_) return false;
  prefetch(&series_[hint.series].ranges);
  return true;
}

void Period::prefetch_range(const Hint& hint, const Seen& seen, uint64_t counter) const {
  prefetch(&likely_range(series_[hint.series], seen.highest(), counter));
}

void Period::prefetch_place(const Hint& hint, const Seen& seen, uint64_t counter) const {
  if (counter > seen.highest()) return;
  const Range& likely = likely_range(series_[hint.series], seen.highest(), counter);
  prefetch(&blocks_[likely.block][counter % kBlockCounters]);
}

void Period::spell_out() {
  // Each place of a block is copied, and only then kept or not, since no processor could predict
  // which are in use. So there is room for one more.
  if (spelled_out_.size() <= record_count_) spelled_out_.resize(record_count_ + 1);
  Filed* end = spelled_out_.data();
  for (size_t number = 0; number < series_.size(); ++number) {
    Series& series = series_[number];
    const Filed* const begin = end;
    for (const Range& range : series.ranges) prefetch(&blocks_[range.block], sizeof(Block));
    for (const auto [first, block] : series.ranges) {
      uint64_t counter = first;
      for (const Record* record : blocks_[block]) {
        *end = {counter++, record};
        end += record != nullptr ? 1 : 0;
      }
    }
    series.records = {begin, end};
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
  forgotten_[event] = series_.size();
  for (const bool as_rows : {false, true}) {
    if (const auto open = open_bundles_.extract({event, as_rows}))
      bundles_[open.mapped()].is_void = true;
  }
}

bool Period::is_void(size_t series) const {
  if (forgotten_.empty()) return false;
  const auto found = forgotten_.find(series_[series].caller.event);
  return found != forgotten_.end() && series < found->second;
}

void Period::list(uint64_t event, std::deque<Named>& records) const {
  for (size_t number = 0; number < series_.size(); ++number) {
    const Series& series = series_[number];
    if (series.caller.event != event || is_void(number)) continue;
    for_each_record(series, [&](uint64_t counter, const Record* record) {
      records.push_back({{series.caller.client, counter}, record});
    });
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
  series_.clear();
  blocks_.clear();
  record_count_ = 0;
  generation_ = next_generation();
  if (!keys_.empty()) std::ranges::fill(chains_, 0);
  keys_.clear();
  bundles_.clear();
  open_bundles_.clear();
}

const Period::Record* Period::find(const Hint& hint, uint64_t counter) const {
  if (!has(hint)) return nullptr;
  const Series& series = series_[series_of(hint)];
  const uint64_t first = counter - counter % kBlockCounters;
  if (first < series.ranges.front().first) return nullptr;
  const Range* const found = range_for(series, series.ranges.back().first, counter);
  if (found == series.ranges.end() || found->first != first) return nullptr;
  return blocks_[found->block][counter % kBlockCounters];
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
