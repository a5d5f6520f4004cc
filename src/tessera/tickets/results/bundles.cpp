#include "tessera/tickets/results/bundles.h"

#include <numeric>

#include "tessera/base/prefetch.h"
#include "tessera/tickets/results/tables.h"

namespace tessera::results {
namespace {

// On average. A page is then about 5 KB. Stored bundles depend on it, so it must never change.
constexpr uint64_t kKeysPerPage = 128;
constexpr size_t kFingerprintBytes = KeyIndex::kFingerprintBits / 8;
// Several fit a move's piece.
constexpr size_t kListBytes = 8 * kKiB;
// Far enough ahead to hide a cache miss: a page's keys are scattered over the period.
constexpr size_t kKeysAhead = 24;

struct StoredPage {
  ByteView keys;
  ByteView outcomes;
};

// A tail has these end to end.
struct Waiting {
  Uid key;
  Outcome outcome;
};

[[gnu::flatten]] void append_to_tail(Bytes& tail, const Waiting& one) { Writer(tail).put(one); }

template <class Visit>
void walk_tail(ByteView tail, Visit visit) {
  Waiting one;
  for (Reader reader(tail); !reader.done(); visit(one)) {
    if (!reader.get(one)) throw state::Damaged("a tail of results is malformed");
  }
}

uint64_t pages_in(uint64_t keys) { return (keys + kKeysPerPage - 1) / kKeysPerPage; }
uint64_t page_of(uint64_t hash, uint64_t keys) { return (hash >> 32) * pages_in(keys) >> 32; }

Outcome next_of(PageReader& outcomes) {
  if (const std::optional<Outcome> outcome = outcomes.next()) return *outcome;
  throw state::Damaged("a key's result is missing");
}

void enter_list(ByteView name, ByteView list, KeyIndex::Loader& loader) {
  const uint64_t bundle = state::number_in(name);
  for (; list.size() >= kFingerprintBytes; list = list.subspan(kFingerprintBytes)) {
    uint32_t low = 0;
    std::memcpy(&low, list.data(), sizeof low);
    loader.add(uint64_t{list[sizeof low]} << 32 | low, bundle);
  }
}

}  // namespace

state::Key BundlePage::key() const {
  return state::Key::of_event(event, kBundlePages).add(bundle).add(page);
}

void Bundles::note_size(ByteView bundle, ByteView size) {
  if (state::number_in(bundle) != sizes_.size())
    throw state::Damaged("a bundle of results is missing");
  sizes_.push_back(decode_saved<uint32_t>(size));
}

std::shared_ptr<Bundles> Bundles::load(const state::View& view, uint64_t event, ForEach for_each) {
  std::shared_ptr<Bundles> bundles;
  view.scan(state::Key::of_event(event, kBundleSizes), {}, [&](ByteView bundle, ByteView size) {
    if (!bundles) bundles = std::make_shared<Bundles>();
    bundles->note_size(bundle, size);
    return true;
  });
  if (!bundles) return nullptr;
  uint64_t& first = bundles->entered_;
  std::vector<std::shared_ptr<const Register>>& registers = bundles->registers_;
  registers = Register::load(view, event);
  for (const auto& one : registers) first = std::max(first, one->header().covered);
  const std::vector<uint32_t>& sizes = bundles->sizes_;
  if (first > sizes.size()) throw state::Damaged("a bundle of results is missing");
  const auto unregistered = std::span(sizes).subspan(first);
  KeyIndex::Loader loader(bundles->index_,
                          std::accumulate(unregistered.begin(), unregistered.end(), uint64_t{0}),
                          sizes.size(), for_each);
  const state::Key lists = state::Key::of_event(event, kBundleLists);
  const state::Key from = state::Key(lists).add(first);
  view.scan(lists, from.bytes().last(sizeof first), [&](ByteView name, ByteView list) {
    bundles->note_entered(name);
    enter_list(name, list, loader);
    return true;
  });
  loader.finish();
  return bundles;
}

void Bundles::note_entered(ByteView name) {
  const uint64_t bundle = state::number_in(name);
  const uint64_t page = state::number_in(name, sizeof bundle);
  if (bundle >= sizes_.size()) throw state::Damaged("a bundle of results is missing");
  if (page + 1 == pages_in(sizes_[bundle])) entered_ = std::max(entered_, bundle + 1);
}

void Bundles::add(const Caller& key, uint64_t hash, const Outcome& outcome, Period& period) {
  const uint64_t bundle = period.add_key(key, hash, outcome, sizes_.size());
  const std::lock_guard lock(mutex_);
  if (bundle == sizes_.size()) sizes_.push_back(0);
  ++sizes_.back();
  index_.add(hash, bundle);
  entered_ = sizes_.size();
}

void Bundles::add_to_tail(const Caller& key, uint64_t hash, const Outcome& outcome,
                          state::Daybook& daybook) {
  {
    const std::lock_guard lock(mutex_);
    index_.add(hash, sizes_.size());
  }
  const size_t before = tail_.size();
  state::Tail::make_room(tail_);
  append_to_tail(tail_, {key.client, outcome});
  daybook.add({key.event, state::Tail::kKeys}, ByteView(tail_).subspan(before), before == 0);
}

void Bundles::resume_tail(Bytes tail, const ContentKey& hasher) {
  const std::lock_guard lock(mutex_);
  tail_ = std::move(tail);
  walk_tail(tail_, [&](const Waiting& one) { index_.add(hasher.hash_of(one.key), sizes_.size()); });
}

void Bundles::fold_tail(uint64_t event, const ContentKey& hasher, Period& period) {
  const Bytes tail = std::exchange(tail_, {});
  prefetch(tail.data(), tail.size());
  absl::InlinedVector<std::pair<Waiting, uint64_t>, kKeysPerPage> keys;
  walk_tail(tail, [&](const Waiting& one) {
    period.prefetch_chain(keys.emplace_back(one, hasher.hash_of(one.key)).second);
  });
  for (const auto& [one, hash] : keys)
    period.add_key({event, one.key}, hash, one.outcome, sizes_.size());
  const std::lock_guard lock(mutex_);
  sizes_.push_back(keys.size());
  entered_ = sizes_.size();
}

std::optional<Outcome> Bundles::find_in_tail(const Uid& key) const {
  std::optional<Outcome> found;
  walk_tail(tail_, [&](const Waiting& one) {
    if (one.key == key && !found) found = one.outcome;
  });
  return found;
}

// It indexes the keys as their pages come. The lists come first, but they are so compact that
// indexing them as they arrive would hold up the target's other events. A start in mid-copy loads
// the lists, so some keys are entered twice, which is harmless.
void Bundles::note_copied(ByteView suffix, ByteView value, const ContentKey& hasher) {
  const std::lock_guard lock(mutex_);
  if (suffix.front() == kBundleSizes) note_size(suffix.subspan(1), value);
  if (suffix.front() != kBundlePages) return;
  std::vector<uint64_t> hashes;
  Uid key;
  for (Reader keys(decode_saved<StoredPage>(value).keys); keys.get(key);)
    hashes.push_back(hasher.hash_of(key));
  const uint64_t bundle = state::number_in(suffix, 1);
  for (const uint64_t hash : hashes) index_.add(hash, bundle);
  note_entered(suffix.subspan(1));
}

bool Bundles::may_have(uint64_t hash) const {
  return !index_.find(hash).empty() || may_have_had(hash);
}

bool Bundles::may_have_saved(uint64_t hash, uint64_t open_period) const {
  const std::lock_guard lock(mutex_);
  const uint64_t open = open_in == open_period ? 1 : 0;
  const auto is_saved = [&](uint64_t bundle) { return bundle + open < sizes_.size(); };
  return std::ranges::any_of(index_.find(hash), is_saved) || may_have_had(hash);
}

bool Bundles::may_have_had(uint64_t hash) const {
  return (retired_ && !retired_->find(hash).empty()) ||
         std::ranges::any_of(registers_, [&](const auto& one) { return one->may_have(hash); });
}

std::vector<BundlePage> Bundles::pages_for(uint64_t event, uint64_t hash,
                                           const state::View& view) const {
  std::unique_lock lock(mutex_);
  KeyIndex::Found found = index_.find(hash);
  if (retired_) std::ranges::copy(retired_->find(hash), std::back_inserter(found));
  std::vector<std::shared_ptr<const Register>> to_read;
  std::ranges::copy_if(registers_, std::back_inserter(to_read),
                       [&](const auto& one) { return one->may_have(hash); });
  lock.unlock();
  for (const auto& one : to_read) one->find(view, hash, found);
  lock.lock();
  std::vector<BundlePage> pages;
  for (uint64_t bundle : found) {
    for (; bundle < sizes_.size(); bundle += KeyIndex::kBundles)
      pages.push_back({event, bundle, page_of(hash, sizes_[bundle])});
  }
  return pages;
}

size_t Bundles::index_bytes() const {
  size_t bytes = index_.bytes() + (retired_ ? retired_->bytes() : 0);
  for (const auto& one : registers_) bytes += one->header().filter_bytes();
  return bytes;
}

RegisterWriter Bundles::retire_index(uint64_t event) {
  const std::lock_guard lock(mutex_);
  retired_ = std::make_shared<KeyIndex>(std::exchange(index_, KeyIndex()));
  return {event, registers_.size(), entered_, retired_};
}

void Bundles::set_register(std::shared_ptr<const Register> one) {
  const std::lock_guard lock(mutex_);
  const uint64_t number = one->number();
  if (number == registers_.size()) {
    registers_.emplace_back();
    retired_ = nullptr;
  }
  registers_[number] = std::move(one);
}

void Bundles::Lookahead::add(const Bundles& bundles, uint64_t hash) {
  prefetch(&bundles, sizeof bundles);
  keys_.emplace_back(&bundles, hash);
}

void Bundles::Lookahead::run() {
  for (const auto& [bundles, hash] : keys_) {
    indexes_.add(bundles->index_, hash);
    if (bundles->retired_) indexes_.add(*bundles->retired_, hash);
    if (!bundles->tail_.empty()) prefetch(&bundles->tail_.back(), 2 * kCacheLineBytes);
    for (const auto& one : bundles->registers_) one->prefetch(hash);
  }
  indexes_.run();
  keys_.clear();
}

std::optional<Outcome> find_in_bundle_page(ByteView page, const Uid& key) {
  const auto [keys, outcomes] = decode_saved<StoredPage>(page);
  for (size_t place = 0; place < keys.size() / sizeof key; ++place) {
    if (std::memcmp(&keys[place * sizeof key], &key, sizeof key) != 0) continue;
    PageReader reader(outcomes);
    for (size_t skipped = 0; skipped < place; ++skipped) reader.next();
    return next_of(reader);
  }
  return std::nullopt;
}

std::vector<std::pair<Uid, Outcome>> all_in_bundle_page(ByteView page) {
  const auto stored = decode_saved<StoredPage>(page);
  std::vector<std::pair<Uid, Outcome>> all;
  PageReader outcomes(stored.outcomes);
  Uid key;
  for (Reader keys(stored.keys); keys.get(key);) all.emplace_back(key, next_of(outcomes));
  return all;
}

void BundleSaver::save(const Period& period, state::Batch& batch) {
  // One counting sort, over the pages of all the bundles.
  const std::span<const Period::Bundle> bundles = period.bundles();
  std::vector<size_t> first_pages{0};
  for (const Period::Bundle& bundle : bundles)
    first_pages.push_back(first_pages.back() + pages_in(bundle.keys));
  std::vector<uint32_t> starts(first_pages.back() + 2);
  const auto page_for = [&](const Period::Listed& listed) {
    return first_pages[listed.bundle] + page_of(listed.hash, bundles[listed.bundle].keys);
  };
  for (const Period::Listed& listed : period.keys()) ++starts[page_for(listed) + 2];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  by_page_.resize(period.keys().size());
  for (const Period::Listed& listed : period.keys())
    by_page_[starts[page_for(listed) + 1]++] = listed.keyed;

  Bytes keys;
  Bytes list;
  Bytes stored;
  for (size_t at = 0; at < bundles.size(); ++at) {
    const auto [event, number, size, newest, is_void] = bundles[at];
    if (is_void || number == Period::kAsRows) continue;
    if (number == 0) batch.put(state::Key::global(kEvents).add(event), {});
    batch.put(state::Key::of_event(event, kBundleSizes).add(number), encode(size));
    for (uint64_t page = 0; page < pages_in(size); ++page) {
      const size_t begin = starts[first_pages[at] + page];
      const size_t count = starts[first_pages[at] + page + 1] - begin;
      const size_t listed = list.size();
      keys.resize(count * sizeof(Uid));
      list.resize(listed + count * kFingerprintBytes);
      outcomes_.clear();
      for (size_t i = 0; i < count; ++i) {
        const auto* const later = by_page_[std::min(begin + i + kKeysAhead, by_page_.size() - 1)];
        prefetch(later, 2 * kCacheLineBytes);
        const Period::Keyed& keyed = *by_page_[begin + i];
        std::memcpy(&keys[i * sizeof(Uid)], &keyed.key, sizeof(Uid));
        std::memcpy(&list[listed + i * kFingerprintBytes], &keyed.hash, kFingerprintBytes);
        outcomes_.add(keyed.record.outcome());
      }
      stored.clear();
      Writer(stored).put(StoredPage{keys, outcomes_.bytes()});
      batch.put(BundlePage{event, number, page}.key(), stored);
      if (list.size() < kListBytes && page + 1 < pages_in(size)) continue;
      batch.put(state::Key::of_event(event, kBundleLists).add(number).add(page), list);
      list.clear();
    }
  }
}

}  // namespace tessera::results
