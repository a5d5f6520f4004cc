#include "tessera/tickets/results/saved.h"

#include <algorithm>
#include <mutex>

#include "tessera/base/codec.h"
#include "tessera/base/prefetch.h"
#include "tessera/compat/results/key_rows.h"
#include "tessera/tickets/results/tables.h"

namespace tessera::results {
namespace {

using state::Key;

// One read of an old result fetches and walks at most about this much.
constexpr size_t kPageBytes = 8 * kKiB;
// A new page begins at each multiple of this, so the key of a busy client's page can be guessed. A
// look-up passes over most files by their filters, and a seek has to search them all.
constexpr uint64_t kPageCounters = 128;
// A checkpoint ends a page too, and the next begins where it stops. This many are tried in a row.
constexpr int kGuessedPages = 3;

template <class T>
std::optional<T> load(const state::View& view, const Key& key) {
  const auto bytes = view.get(key);
  if (!bytes) return std::nullopt;
  return decode_saved<T>(*bytes);
}

// Visits a page's counters and outcomes, until told to stop. Returns whether to go on.
template <class Visit>
bool walk(ByteView page, uint64_t first, Visit visit) {
  for (PageReader reader(page, first); const auto outcome = reader.next();) {
    if (!visit(reader.counter(), *outcome)) return false;
  }
  return true;
}

// Walks the last page that starts at or below `counter`. That may only fill a gap in an earlier
// page, so it goes on with those that start at or after the same multiple of kPageCounters.
template <class Visit>
void walk_pages(const state::View& view, const Caller& caller, uint64_t counter, Visit visit) {
  const Key prefix = key_of(kPages, caller);
  const Key start = Key(prefix).add(~counter);
  std::optional<uint64_t> lowest;
  view.scan(prefix, start.bytes().subspan(prefix.bytes().size()), [&](auto suffix, auto page) {
    const uint64_t first = ~state::number_in(suffix);
    if (!lowest) lowest = std::max<uint64_t>(first - first % kPageCounters, 1);
    return first >= *lowest && walk(page, first, visit) && first > *lowest;
  });
}

bool changes_gaps(const Period::Series& series) {
  return series.records.front().counter <= series.highest_before ||
         series.records.back().counter - series.highest_before != series.records.size();
}

// Counters of one caller, with no multiple of kPageCounters after the first and up to the last.
struct Stretch {
  const Caller* caller;
  size_t records;
};

// From the highest counter down, which is the order of the keys.
void cut(const Period::Series& series, bool may_skip, std::vector<Stretch>& stretches,
         std::vector<Period::Filed>& records) {
  const std::span<const Period::Filed> filed = series.records;
  size_t end = filed.size();
  for (size_t at = end; at-- > 0;) {
    const uint64_t counter = filed[at].counter;
    if (at > 0 && (may_skip || filed[at - 1].counter + 1 == counter) &&
        filed[at - 1].counter / kPageCounters == counter / kPageCounters) {
      continue;
    }
    stretches.push_back({&series.caller, end - at});
    records.insert(records.end(), &filed[at], filed.data() + end);
    end = at;
  }
}

// `records` has those of each stretch in turn.
void save_pages(std::span<const Stretch> stretches, std::span<const Period::Filed> records,
                state::Batch& batch) {
  // Far enough ahead to hide a cache miss: a series is scattered over the period.
  constexpr size_t kRecordsAhead = 24;
  PageWriter page;
  size_t at = 0;
  for (const Stretch& stretch : stretches) {
    for (const size_t end = at + stretch.records; at < end;) {
      const uint64_t first = records[at].counter;
      page.clear();
      for (uint64_t next = first; at < end && page.bytes().size() < kPageBytes; ++at) {
        const auto* later = records[std::min(at + kRecordsAhead, records.size() - 1)].record;
        prefetch(later);
        prefetch(reinterpret_cast<const char*>(later) + kCacheLineBytes - 8);  // Its result.
        if (records[at].counter != next) page.skip(records[at].counter - next);
        next = records[at].counter + 1;
        page.add(records[at].record->outcome());
      }
      batch.put(key_of(kPages, *stretch.caller).add(~first), page.bytes());
    }
  }
}

using SortedSeries = std::vector<std::pair<Caller, const Period::Series*>>;

// Most series of a sale with many events are short, so each link of theirs is a cache miss.
void prefetch_after(const SortedSeries& sorted, size_t at) {
  constexpr size_t kSeriesPerLink = 4;
  const auto ahead = [&](size_t links) {
    return sorted[std::min(at + links * kSeriesPerLink, sorted.size() - 1)].second;
  };
  prefetch(ahead(2), sizeof(Period::Series));
  prefetch(&ahead(1)->records.front());
  prefetch(&ahead(1)->records.back());
}

Uid uid_in(ByteView key) {
  return {state::number_in(key), state::number_in(key, sizeof(uint64_t))};
}

void enter_newcomers(ByteView list, CallerFilter& filter, CallerFilter::Budget& budget) {
  for (const Checksum caller : decode_saved<std::vector<Checksum>>(list))
    filter.add(caller.value, budget);
}

}  // namespace

std::optional<SavedOutcome> own(const std::optional<Outcome>& outcome) {
  if (!outcome) return std::nullopt;
  return SavedOutcome{{outcome->stamp, copy_of(outcome->result)}, outcome->content};
}

void Newcomers::add(const Caller& caller, const Period::Record& record) {
  if (caller.event != event_) flush();
  event_ = caller.event;
  position_ = record.stamp.position;
  fingerprints_.push_back({fingerprint_of(caller.client, free_form_)});
}

void Newcomers::flush() {
  if (fingerprints_.empty()) return;
  batch_.put(Key::of_event(event_, kNewcomers).add(position_).add(fingerprints_.back().value),
             encode(fingerprints_));
  batch_.put(Key::global(kEvents).add(event_), {});
  fingerprints_.clear();
}

Gaps Saver::gaps_before(const Period::Series& series, const state::View& before) const {
  if (!series.had_gaps) return {};
  const auto written = last_written_.find(series.caller);
  if (written != last_written_.end()) return decode_saved<Gaps>(written->second);
  return load_gaps(before, series.caller);
}

void Saver::save_series(const Period& period, uint8_t format, const state::View& before,
                        state::Batch& batch) {
  SortedSeries sorted;
  sorted.reserve(period.series_count());
  for (size_t i = 0; i < period.series_count(); ++i) {
    if (!period.is_void(i)) sorted.emplace_back(period.series(i).caller, &period.series(i));
  }
  if (!period.forgotten().empty()) {
    absl::erase_if(last_written_,
                   [&](const auto& gaps) { return period.forgotten().contains(gaps.first.event); });
  }
  std::sort(sorted.begin(), sorted.end());
  Newcomers newcomers(batch, /*free_form=*/false);
  EncodedGaps written;
  std::vector<Stretch> stretches;
  records_.clear();
  for (size_t at = 0; at < sorted.size(); ++at) {
    prefetch_after(sorted, at);
    const auto& [caller, series] = sorted[at];
    cut(*series, format >= kSkipsFormat, stretches, records_);
    const bool newcomer = series->highest_before == 0;
    if (newcomer) newcomers.add(caller, *series->records.front().record);
    if (!newcomer && !changes_gaps(*series)) continue;
    Seen seen(series->highest_before, gaps_before(*series, before));
    for (const Period::Filed& filed : series->records) seen.add(filed.counter);
    Bytes gaps = encode(seen.gaps());
    batch.put(key_of(kClients, caller), gaps);
    if (seen.has_gaps()) written.emplace(caller, std::move(gaps));
  }
  save_pages(stretches, records_, batch);
  last_written_ = std::move(written);
  newcomers.flush();
}

void Saver::save(const Period& period, uint8_t format, const state::View& before,
                 state::Batch& batch) {
  save_series(period, format, before, batch);
  bundles_.save(period, batch);
  key_rows::save(period, batch);
}

void unlist_event(uint64_t event, state::Store& store) {
  store.erase(Key::global(kEvents).add(event));
}

void shelve(const state::Batch& batch, Shelf& shelf) {
  for (const auto* write = batch.first(); write != nullptr; write = write->next) {
    const ByteView key = bytes_of(write->key());
    if (key[0] == 0) continue;
    const uint64_t event = state::number_in(key, 1);
    const state::Table table = key[Key::kEventBytes];
    const auto part = [&](size_t at) {
      return state::number_in(key, Key::kEventBytes + 1 + 8 * at);
    };
    const ByteView page = bytes_of(write->value());
    if (table == kBundlePages) shelf.add(BundlePage{event, part(0), part(1)}, page);
    if (table == kPages || table == kKeyRows)
      shelf.add({event, {part(0), part(1)}}, table == kPages ? ~part(2) : 0, page);
  }
  shelf.index(batch);
}

void enrol_copied(uint64_t event, ByteView suffix, ByteView value, state::Store& store,
                  Callers& callers, CallerFilter::Budget& budget) {
  const state::Table table = suffix.front();
  if (table == kNewcomers || table == kBundleSizes) store.put(Key::global(kEvents).add(event), {});
  if (table == kClients) callers.whole.note(uid_in(suffix.subspan(1)));
  if (table == kNewcomers) enter_newcomers(value, callers.filter, budget);
}

void save_digest(Checksum digest, state::Batch& batch) {
  batch.put(Key::global(kDigest), encode(digest));
}

std::optional<SavedOutcome> load_outcome(const state::View& view, const Caller& caller,
                                         uint64_t counter) {
  std::optional<SavedOutcome> found;
  uint64_t guess = std::max<uint64_t>(counter - counter % kPageCounters, 1);
  const auto look = [&](uint64_t at, const Outcome& outcome) {
    if (at == counter) found = own(outcome);
    guess = at + 1;
    return !found;
  };
  for (int tries = 0; tries < kGuessedPages && !found; ++tries) {
    const auto page = view.get(key_of(kPages, caller).add(~guess));
    if (!page) break;
    walk(*page, guess, look);
  }
  if (!found) walk_pages(view, caller, counter, look);
  return found;
}

void scan_results(const state::View& view,
                  absl::FunctionRef<bool(uint64_t event, ByteView result)> visit) {
  bool going = true;
  view.scan(Key::global(kEvents), {}, [&](ByteView suffix, ByteView /*nothing*/) {
    const uint64_t event = state::number_in(suffix);
    for (const state::Table table : {kPages, kKeyRows}) {
      if (!going) break;
      view.scan(Key::of_event(event, table), {}, [&](ByteView /*caller*/, ByteView page) {
        walk(page, 0,
             [&](uint64_t, const Outcome& kept) { return going = visit(event, kept.result); });
        return going;
      });
    }
    return going;
  });
}

bool has_saved(const state::View& view, uint64_t event) {
  return view.get(Key::global(kEvents).add(event)).has_value();
}

std::optional<uint64_t> first_saved_event(const state::View& view, uint64_t from) {
  std::optional<uint64_t> event;
  const Key prefix = Key::global(kEvents);
  const Key start = Key(prefix).add(from);
  view.scan(prefix, start.bytes().subspan(prefix.bytes().size()),
            [&](ByteView id, ByteView /*nothing*/) {
              event = state::number_in(id);
              return false;
            });
  return event;
}

std::vector<Streak> streaks_in(ByteView suffix, ByteView value) {
  const state::Table table = suffix.front();
  const ByteView name = suffix.subspan(1);
  std::vector<Streak> streaks;
  if (table == kPages) {
    PageWriter page;
    uint64_t next = 0;
    walk(value, ~state::number_in(name, sizeof(Uid)), [&](uint64_t at, const Outcome& outcome) {
      if (std::exchange(next, at + 1) != at) {  // A streak skips nothing.
        streaks.push_back({{uid_in(name), at}});
        page.clear();
      }
      const size_t before = page.bytes().size();
      page.add(outcome);
      append(streaks.back().page, page.bytes().subspan(before));
      return true;
    });
  } else if (table == kKeyRows) {
    streaks.push_back({{uid_in(name), 0}, copy_of(value)});
  } else if (table == kBundlePages) {
    for (const auto& [key, outcome] : all_in_bundle_page(value))
      streaks.push_back(streak_of({key, 0}, outcome));
  }
  return streaks;
}

Seen load_seen(const state::View& view, const Caller& caller) {
  auto gaps = load<Gaps>(view, key_of(kClients, caller));
  if (!gaps) return {};
  uint64_t highest = 0;
  walk_pages(view, caller, UINT64_MAX, [&](uint64_t at, const Outcome& /*outcome*/) {
    highest = std::max(highest, at);
    return true;
  });
  if (highest == 0) throw state::Damaged("a client's results are missing");
  return {highest, std::move(*gaps)};
}

Gaps load_gaps(const state::View& view, const Caller& caller) {
  return load<Gaps>(view, key_of(kClients, caller)).value_or(Gaps());
}

void load_callers(const state::View& view, std::span<const uint64_t> events, ForEach for_each,
                  CallersByEvent& loaded, CallerFilter::Budget& budget) {
  for (const uint64_t event : events) loaded.try_emplace(event);
  std::mutex budget_mutex;
  for_each_stretch(for_each, events.size(), [&](size_t begin, size_t end) {
    const auto ordered = view.in_key_order({{kClients, kClients},
                                            {kKeyRows, kBundleSizes},
                                            {kBundleLists, kBundleLists},
                                            {kRegisters, kRegisterFilters}});
    for (const uint64_t event : events.subspan(begin, end - begin)) {
      Callers& callers = loaded.at(event);
      ordered->scan(Key::of_event(event, kClients), {}, [&](ByteView name, ByteView /*gaps*/) {
        callers.whole.note(uid_in(name));
        return true;
      });
      callers.has_key_rows = key_rows::any_in(*ordered, event);
      ordered->scan(Key::of_event(event, kNewcomers), {}, [&](ByteView /*name*/, ByteView list) {
        const std::lock_guard lock(budget_mutex);
        enter_newcomers(list, callers.filter, budget);
        return true;
      });
      callers.bundles = Bundles::load(*ordered, event, for_each);
    }
  });
}

Checksum load_digest(const state::View& view) {
  return load<Checksum>(view, Key::global(kDigest)).value_or(Checksum());
}

}  // namespace tessera::results
