#include "tessera/tickets/results/saved.h"

#include <algorithm>
#include <mutex>

#include "tessera/base/codec.h"
#include "tessera/base/prefetch.h"
#include "tessera/compat/results/whole_clients.h"

namespace tessera::results {
namespace {

using state::Key;

// Global: the running digest.
constexpr state::Table kDigest = 128;
// Client -> Gaps. It exists for every client with a page, and is rewritten only when it changes.
constexpr state::Table kClients = 129;
// Client, ~first counter -> page. Inverted, so that a forward seek finds the page with a counter.
constexpr state::Table kPages = 130;
// Free-form key -> a page of one.
constexpr state::Table kKeys = 131;
// Position, fingerprint (of any one of them) -> the fingerprints of one checkpoint's newcomers.
constexpr state::Table kNewcomers = 132;
// Global: event -> nothing, for each event with newcomers.
constexpr state::Table kEvents = 133;

// One read of an old result fetches and walks at most about this much.
constexpr size_t kPageBytes = 8 * kKiB;
// A new page begins at each multiple of this, so the key of a busy client's page can be guessed. A
// look-up passes over most files by their filters, and a seek has to search them all.
constexpr uint64_t kPageCounters = 128;
// A checkpoint ends a page too, and the next begins where it stops. This many are tried in a row.
constexpr int kGuessedPages = 3;

Key key_of(state::Table table, const Caller& caller) {
  return Key::of_event(caller.event, table).add(caller.client.high).add(caller.client.low);
}

template <class T>
T decode_saved(ByteView bytes) {
  auto value = decode<T>(bytes);
  if (!value) throw state::Damaged("a record about results is malformed");
  return std::move(*value);
}

template <class T>
std::optional<T> load(const state::View& view, const Key& key) {
  const auto bytes = view.get(key);
  if (!bytes) return std::nullopt;
  return decode_saved<T>(*bytes);
}

// Visits a page's counters and outcomes, until told to stop.
template <class Visit>
void walk(ByteView page, uint64_t first, Visit visit) {
  PageReader reader(page);
  for (uint64_t at = first; const auto outcome = reader.next(); ++at) {
    if (!visit(at, *outcome)) return;
  }
}

// Walks the last page that starts at or below `counter`.
template <class Visit>
void walk_page(const state::View& view, const Caller& caller, uint64_t counter, Visit visit) {
  const Key prefix = key_of(kPages, caller);
  const Key start = Key(prefix).add(~counter);
  view.scan(prefix, start.bytes().subspan(prefix.bytes().size()), [&](auto suffix, auto page) {
    walk(page, ~state::number_in(suffix), visit);
    return false;
  });
}

SavedOutcome own(const Outcome& outcome) {
  return {{outcome.stamp, copy_of(outcome.result)}, outcome.content};
}

bool changes_gaps(const Period::Series& series) {
  return series.records.front().counter <= series.highest_before ||
         series.records.back().counter - series.highest_before != series.records.size();
}

// The records' counters are consecutive.
void save_run(const Key& prefix, std::span<const Period::Filed> run, PageWriter& page,
              state::Batch& batch) {
  for (auto next = run.begin(); next != run.end();) {
    const uint64_t first = next->counter;
    page.clear();
    for (; next != run.end() && page.bytes().size() < kPageBytes; ++next) {
      page.add(next->record->outcome());
    }
    batch.put(Key(prefix).add(~first), page.bytes());
  }
}

// From the highest counter down, which is the order of the keys.
void save_pages(const Period::Series& series, PageWriter& page, state::Batch& batch) {
  // Far enough ahead to hide a cache miss: a series is scattered over the period.
  constexpr size_t kPrefetchRecords = 16;
  const Key prefix = key_of(kPages, series.caller);
  const std::span<const Period::Filed> records = series.records;
  size_t unfetched = records.size();
  size_t end = records.size();
  for (size_t at = end; at-- > 0;) {
    while (unfetched > 0 && unfetched + kPrefetchRecords > at) {
      const Period::Record* record = records[--unfetched].record;
      prefetch(record);
      prefetch(record + 1);  // Its result.
    }
    const uint64_t counter = records[at].counter;
    if (at > 0 && records[at - 1].counter + 1 == counter && counter % kPageCounters != 0) continue;
    save_run(prefix, records.subspan(at, end - at), page, batch);
    end = at;
  }
}

using SortedSeries = std::vector<std::pair<Caller, const Period::Series*>>;

// Most series of a sale with many events are short, so each link of theirs is a cache miss.
void prefetch_after(const SortedSeries& sorted, size_t at) {
  constexpr size_t kSeriesPerLink = 4;
  const auto ahead = [&](size_t links) {
    return sorted[std::min(at + links * kSeriesPerLink, sorted.size() - 1)].second;
  };
  prefetch(ahead(3), sizeof(Period::Series));
  prefetch(&ahead(2)->records.front());
  prefetch(&ahead(2)->records.back());
  prefetch(ahead(1)->records.front().record, 2 * kCacheLineBytes);
  prefetch(ahead(1)->records.back().record, 2 * kCacheLineBytes);
}

// Collects fingerprints, which must come grouped by event.
class Newcomers {
 public:
  Newcomers(state::Batch& batch, bool free_form) : batch_(batch), free_form_(free_form) {}

  void add(const Caller& caller, const Period::Record& record) {
    if (caller.event != event_) flush();
    event_ = caller.event;
    position_ = record.stamp.position;
    fingerprints_.push_back({fingerprint_of(caller.client, free_form_)});
  }

  void flush() {
    if (fingerprints_.empty()) return;
    batch_.put(Key::of_event(event_, kNewcomers).add(position_).add(fingerprints_.back().value),
               encode(fingerprints_));
    batch_.put(Key::global(kEvents).add(event_), {});
    fingerprints_.clear();
  }

 private:
  state::Batch& batch_;
  bool free_form_;
  uint64_t event_ = 0;
  Position position_ = 0;
  std::vector<Checksum> fingerprints_;
};

// Like the series, it writes in key order, which is repeatable, and the cheapest for the backend.
void save_keys(const Period& period, state::Batch& batch) {
  std::vector<std::pair<Caller, const Period::Record*>> sorted(period.keys().begin(),
                                                               period.keys().end());
  std::sort(sorted.begin(), sorted.end());
  Newcomers newcomers(batch, /*free_form=*/true);
  PageWriter page;
  for (const auto& [key, record] : sorted) {
    newcomers.add(key, *record);
    page.clear();
    page.add(record->outcome());
    batch.put(key_of(kKeys, key), page.bytes());
  }
  newcomers.flush();
}

Uid uid_in(ByteView key) {
  return {state::number_in(key), state::number_in(key, sizeof(uint64_t))};
}

}  // namespace

Gaps Saver::gaps_before(const Period::Series& series, const state::View& before) const {
  if (!series.had_gaps) return {};
  const auto written = last_written_.find(series.caller);
  if (written != last_written_.end()) return decode_saved<Gaps>(written->second);
  return load_gaps(before, series.caller);
}

void Saver::save_series(const Period& period, const state::View& before, state::Batch& batch) {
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
  PageWriter page;
  for (size_t at = 0; at < sorted.size(); ++at) {
    prefetch_after(sorted, at);
    const auto& [caller, series] = sorted[at];
    save_pages(*series, page, batch);
    const bool newcomer = series->highest_before == 0;
    if (newcomer) newcomers.add(caller, *series->records.front().record);
    if (!newcomer && !changes_gaps(*series)) continue;
    Seen seen(series->highest_before, gaps_before(*series, before));
    for (const Period::Filed& filed : series->records) seen.add(filed.counter);
    Bytes gaps = encode(seen.gaps());
    batch.put(key_of(kClients, caller), gaps);
    if (seen.has_gaps()) written.emplace(caller, std::move(gaps));
  }
  last_written_ = std::move(written);
  newcomers.flush();
}

void Saver::save(const Period& period, const state::View& before, state::Batch& batch) {
  save_series(period, before, batch);
  save_keys(period, batch);
}

void unlist_event(uint64_t event, state::Store& store) {
  store.erase(Key::global(kEvents).add(event));
}

void shelve(const state::Batch& batch, Shelf& shelf) {
  for (const auto* write = batch.first(); write != nullptr; write = write->next) {
    const ByteView key = bytes_of(write->key());
    if (key[0] == 0 || (key[Key::kEventBytes] != kPages && key[Key::kEventBytes] != kKeys)) {
      continue;
    }
    const auto part = [&](size_t at) {
      return state::number_in(key, Key::kEventBytes + 1 + 8 * at);
    };
    shelf.add({state::number_in(key, 1), {part(0), part(1)}},
              key[Key::kEventBytes] == kPages ? ~part(2) : 0, bytes_of(write->value()));
  }
  shelf.index();
}

std::vector<Checksum> enrol_copied(uint64_t event, state::Table table, ByteView value,
                                   state::Store& store) {
  if (table != kNewcomers) return {};
  store.put(Key::global(kEvents).add(event), {});
  return decode_saved<std::vector<Checksum>>(value);
}

void save_digest(Checksum digest, state::Batch& batch) {
  batch.put(Key::global(kDigest), encode(digest));
}

std::optional<SavedOutcome> load_outcome(const state::View& view, const Caller& caller,
                                         uint64_t counter) {
  std::optional<SavedOutcome> found;
  if (counter != 0) {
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
    if (!found) walk_page(view, caller, counter, look);
  } else if (const auto page = view.get(key_of(kKeys, caller))) {
    if (const auto outcome = PageReader(*page).next()) found = own(*outcome);
  }
  return found;
}

void scan_results(const state::View& view,
                  absl::FunctionRef<bool(uint64_t event, ByteView result)> visit) {
  bool going = true;
  view.scan(Key::global(kEvents), {}, [&](ByteView suffix, ByteView /*nothing*/) {
    const uint64_t event = state::number_in(suffix);
    for (const state::Table table : {kPages, kKeys}) {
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

std::optional<RequestId> first_id_in(ByteView suffix) {
  if (suffix.front() != kPages && suffix.front() != kKeys) return std::nullopt;
  const ByteView name = suffix.subspan(1);
  return RequestId{uid_in(name),
                   suffix.front() == kPages ? ~state::number_in(name, sizeof(Uid)) : 0};
}

Seen load_seen(const state::View& view, const Caller& caller) {
  auto gaps = load<Gaps>(view, key_of(kClients, caller));
  if (!gaps) return {};
  uint64_t highest = 0;
  walk_page(view, caller, UINT64_MAX, [&](uint64_t at, const Outcome& /*outcome*/) {
    highest = at;
    return true;
  });
  if (highest == 0) throw state::Damaged("a client's results are missing");
  return {highest, std::move(*gaps)};
}

Gaps load_gaps(const state::View& view, const Caller& caller) {
  return load<Gaps>(view, key_of(kClients, caller)).value_or(Gaps());
}

void load_newcomers(const state::View& view, std::span<const uint64_t> events, ForEach for_each,
                    absl::FunctionRef<void(uint64_t event, std::span<const Checksum>)> take) {
  std::mutex mutex;
  for_each_stretch(for_each, events.size(), [&](size_t begin, size_t end) {
    const auto ordered = view.in_key_order({{kNewcomers, kNewcomers}});
    for (const uint64_t event : events.subspan(begin, end - begin)) {
      ordered->scan(Key::of_event(event, kNewcomers), {}, [&](ByteView /*name*/, ByteView list) {
        const std::lock_guard lock(mutex);
        take(event, decode_saved<std::vector<Checksum>>(list));
        return true;
      });
    }
  });
}

std::vector<Caller> load_whole_clients(const state::View& view, std::span<const uint64_t> events,
                                       ForEach for_each) {
  std::vector<Caller> found;
  std::mutex mutex;
  for_each_stretch(for_each, events.size(), [&](size_t begin, size_t end) {
    const auto ordered = view.in_key_order({{kClients, kClients}});
    for (const uint64_t event : events.subspan(begin, end - begin)) {
      ordered->scan(Key::of_event(event, kClients), {}, [&](ByteView name, ByteView /*gaps*/) {
        if (!quirk::WholeClients::is_one(uid_in(name))) return true;
        const std::lock_guard lock(mutex);
        found.push_back({event, uid_in(name)});
        return true;
      });
    }
  });
  return found;
}

std::optional<Uid> client_in(ByteView suffix) {
  return suffix.front() == kClients ? std::optional(uid_in(suffix.subspan(1))) : std::nullopt;
}

Checksum load_digest(const state::View& view) {
  return load<Checksum>(view, Key::global(kDigest)).value_or(Checksum());
}

}  // namespace tessera::results
