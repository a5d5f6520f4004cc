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
  const std::vector<uint32_t>& sizes = bundles->sizes_;
  KeyIndex::Loader loader(bundles->index_, std::accumulate(sizes.begin(), sizes.end(), uint64_t{0}),
                          sizes.size(), for_each);
  view.scan(state::Key::of_event(event, kBundleLists), {}, [&](ByteView name, ByteView list) {
    enter_list(name, list, loader);
    return true;
  });
  loader.finish();
  return bundles;
}

void Bundles::add(const Caller& key, uint64_t hash, const Outcome& outcome, Period& period) {
  const uint64_t bundle = period.add_key(key, hash, outcome, sizes_.size());
  const std::lock_guard lock(mutex_);
  if (bundle == sizes_.size()) sizes_.push_back(0);
  ++sizes_.back();
  index_.add(hash, bundle);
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
}

std::vector<BundlePage> Bundles::pages_for(uint64_t event, uint64_t hash) const {
  std::vector<BundlePage> pages;
  for (uint64_t bundle : index_.find(hash)) {
    for (; bundle < sizes_.size(); bundle += KeyIndex::kBundles)
      pages.push_back({event, bundle, page_of(hash, sizes_[bundle])});
  }
  return pages;
}

std::vector<BundlePage> Bundles::pages_for_another_thread(uint64_t event, uint64_t hash) const {
  const std::lock_guard lock(mutex_);
  return pages_for(event, hash);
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
    batch.put(state::Key::global(kEvents).add(event), {});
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
