#include "tessera/tickets/results/key_index.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>
#include <utility>

#include "tessera/base/prefetch.h"

namespace tessera::results {
namespace {

// Larger shards take longer to copy, and smaller ones spend more on their slots.
constexpr size_t kKeysPerShard = 2048;
// A loader takes one more byte a key with this.
constexpr size_t kLoadedTogether = 256;
// It hands its threads this many keys at a time, in piles.
constexpr size_t kDealtTogether = 2'000'000;
constexpr size_t kShardsPerPile = 256;

constexpr uint64_t low_bits(uint64_t value, size_t count) {
  return value & ((uint64_t{1} << count) - 1);
}
constexpr size_t slot_of(uint64_t hash) { return hash >> 32 & 0xff; }

// A string of bits has a spare word at its end, for these three.

uint64_t word_at(const uint64_t* bits, size_t at) {
  return bits[at / 64] >> at % 64 | bits[at / 64 + 1] << 1 << (63 - at % 64);
}

// It spoils the bits that follow, so a string is written from its start to its end.
void put_word(uint64_t* bits, size_t at, uint64_t word) {
  bits[at / 64] = low_bits(bits[at / 64], at % 64) | word << at % 64;
  bits[at / 64 + 1] = word >> 1 >> (63 - at % 64);
}

void copy_bits(const uint64_t* __restrict from, size_t from_at, uint64_t* __restrict to,
               size_t to_at, size_t count) {
  if (count == 0) return;
  put_word(to, to_at, word_at(from, from_at));
  const size_t head = 64 - to_at % 64;
  const size_t words = (count + 63 - head) / 64;
  const size_t shift = (from_at + head) % 64;
  from += (from_at + head) / 64;
  to += to_at / 64 + 1;
  for (size_t i = 0; i < words; ++i) to[i] = word_at(from + i, shift);
}

}  // namespace

const uint8_t* KeyIndex::Shard::byte_with(size_t bit) const {
  const Block& block = *packed[bit / 64 / kBlockWords];
  return reinterpret_cast<const uint8_t*>(block.data()) + bit / 8 % (8 * kBlockWords);
}

KeyIndex::Words KeyIndex::Shard::gather() const {
  for (const auto& block : packed) prefetch(block.get(), sizeof(Block));
  Words words(packed.size() * kBlockWords + 1);
  for (size_t at = 0; at < packed.size(); ++at)
    std::copy_n(packed[at]->data(), kBlockWords, &words[at * kBlockWords]);
  return words;
}

void KeyIndex::Shard::list_loose(std::vector<uint64_t>& entries) const {
  entries.reserve(entries.size() + loose);
  for (size_t i = 0; i < loose; ++i)
    entries.push_back(uint64_t{loose_high[i]} << 32 | loose_low[i]);
}

void KeyIndex::Shard::take_loose(std::vector<uint64_t>& entries) {
  list_loose(entries);
  loose = 0;
}

// The bits that choose the shard come out as zeros.
void KeyIndex::Shard::list_packed(std::vector<uint64_t>& entries) const {
  const Words words = gather();
  entries.reserve(entries.size() + starts.back());
  for (uint64_t slot = 0; slot < kSlots; ++slot) {
    for (size_t at = starts[slot]; at < starts[slot + 1]; ++at) {
      const uint64_t kept = low_bits(word_at(words.data(), at * width()), width());
      entries.push_back(
          entry_of(slot << 32 | low_bits(kept, kept_bits()) << depth, kept >> kept_bits()));
    }
  }
}

void KeyIndex::Shard::take_packed(std::vector<uint64_t>& entries) {
  list_packed(entries);
  starts = {};
}

void KeyIndex::Shard::pack(std::span<const uint64_t> entries) {
  std::array<uint16_t, kSlots + 1> before{};  // How many of them go to earlier slots.
  for (const uint64_t entry : entries) ++before[slot_of(entry)];
  std::partial_sum(before.begin(), before.end(), before.begin());
  absl::InlinedVector<uint64_t, kLoadedTogether> sorted(entries.size());
  for (const uint64_t entry : entries) sorted[--before[slot_of(entry)]] = entry;

  const size_t bits = width();
  const Words words = gather();
  Words merged((starts.back() + entries.size()) * bits / 64 + 2);
  size_t copied = 0;
  size_t written = 0;
  const auto copy_until = [&](size_t slot) {
    const size_t count = starts[slot] * bits - copied;
    copy_bits(words.data(), copied, merged.data(), written, count);
    copied += count;
    written += count;
  };
  for (const uint64_t entry : sorted) {
    copy_until(slot_of(entry));
    put_word(merged.data(), written,
             low_bits(entry, 32) >> depth | uint64_t{bundle_of(entry)} << kept_bits());
    written += bits;
  }
  copy_until(kSlots);
  packed.resize((written / 64 + kBlockWords) / kBlockWords);
  for (size_t at = 0; at < packed.size(); ++at) {
    if (!packed[at]) packed[at] = std::make_unique<Block>();
    std::copy_n(&merged[at * kBlockWords],
                std::min(kBlockWords + 1, merged.size() - at * kBlockWords), packed[at]->begin());
  }
  for (size_t slot = 0; slot <= kSlots; ++slot) starts[slot] += before[slot];
}

KeyIndex::KeyIndex() { shards_.push_back(std::make_unique<Shard>()); }

size_t KeyIndex::place_of(uint64_t hash) const {
  const size_t places = std::bit_ceil(shards_.size());
  const size_t place = hash & (places - 1);
  return place < shards_.size() ? place : place - places / 2;
}

void KeyIndex::pack(Shard& shard, std::span<const uint64_t> entries) {
  if (entries.empty()) return;
  if (shard.starts.back() + entries.size() > UINT16_MAX) {
    return void(excess_.insert(excess_.end(), entries.begin(), entries.end()));
  }
  const uint64_t all = std::reduce(entries.begin(), entries.end(), uint64_t{0}, std::bit_or());
  if (bundle_of(all) >> shard.bundle_bits == 0) return shard.pack(entries);
  std::vector<uint64_t> widened(entries.begin(), entries.end());
  shard.take_packed(widened);
  shard.bundle_bits = std::bit_width(bundle_of(all));
  shard.pack(widened);
}

void KeyIndex::split() {
  const size_t bit = std::bit_floor(shards_.size());
  Shard& lower = *shards_[shards_.size() - bit];
  Shard& upper = *shards_.emplace_back(std::make_unique<Shard>());
  std::vector<uint64_t> entries;
  lower.take_loose(entries);
  pack(lower, std::exchange(entries, {}));
  lower.take_packed(entries);
  upper.depth = ++lower.depth;
  const auto moved =
      std::partition(entries.begin(), entries.end(), [&](uint64_t at) { return (at & bit) == 0; });
  pack(lower, {entries.begin(), moved});
  pack(upper, {moved, entries.end()});
}

void KeyIndex::add(uint64_t hash, uint64_t bundle) {
  Shard& shard = *shards_[place_of(hash)];
  shard.loose_low[shard.loose] = static_cast<uint32_t>(hash);
  shard.loose_high[shard.loose] = entry_of(hash, bundle) >> 32;
  if (++shard.loose == kMaxLoose) {
    std::vector<uint64_t> entries;
    shard.take_loose(entries);
    pack(shard, entries);
  }
  if (++size_ > shards_.size() * kKeysPerShard) split();
}

std::vector<uint64_t> KeyIndex::list(uint64_t part) const {
  std::vector<uint64_t> entries;
  for (size_t place = part; place < shards_.size(); place += size_t{1} << part_bits()) {
    const size_t first = entries.size();
    shards_[place]->list_loose(entries);
    shards_[place]->list_packed(entries);
    for (uint64_t& entry : std::span(entries).subspan(first)) entry |= place;
  }
  std::ranges::copy_if(excess_, std::back_inserter(entries),
                       [&](uint64_t entry) { return low_bits(entry, part_bits()) == part; });
  return entries;
}

KeyIndex::Found KeyIndex::find(uint64_t hash) const {
  Found bundles;
  const auto consider = [&](uint64_t entry) {
    if (entry_of(entry ^ hash, 0) == 0) bundles.push_back(bundle_of(entry));
  };
  const Shard& shard = *shards_[place_of(hash)];
  const auto low = static_cast<uint32_t>(hash);
  uint32_t alike = 0;  // No early exit, so that the compiler compares several at once.
  for (size_t i = 0; i < (shard.loose + 15U) / 16 * 16; ++i)
    alike += shard.loose_low[i] == low ? 1 : 0;
  for (size_t i = 0; alike != 0 && i < shard.loose; ++i)
    consider(uint64_t{shard.loose_high[i]} << 32 | shard.loose_low[i]);

  const size_t width = shard.width();
  const size_t kept_bits = shard.kept_bits();
  const uint64_t wanted = low >> shard.depth;
  const size_t first = shard.starts[slot_of(hash)];
  constexpr size_t kBlockBits = 64 * kBlockWords;
  const std::unique_ptr<Block>* block = shard.packed.data() + first * width / kBlockBits;
  size_t at = first * width % kBlockBits;
  for (size_t left = shard.starts[slot_of(hash) + 1] - first; left > 0; --left, at += width) {
    if (at >= kBlockBits) [[unlikely]] {
      at -= kBlockBits;
      ++block;
    }
    uint64_t kept = 0;  // An entry has at most 56 bits, so one load gets it.
    std::memcpy(&kept, reinterpret_cast<const uint8_t*>((*block)->data()) + at / 8, sizeof kept);
    kept >>= at % 8;
    if (low_bits(kept, kept_bits) == wanted) [[unlikely]]
      bundles.push_back(low_bits(kept, width) >> kept_bits);
  }
  std::ranges::for_each(excess_, consider);
  return bundles;
}

void KeyIndex::Lookahead::add(const KeyIndex& index, uint64_t hash) {
  slots_.emplace_back(&index.shards_[index.place_of(hash)], slot_of(hash));
}

void KeyIndex::Lookahead::run() {
  for (const auto& [shard, slot] : slots_) prefetch(shard);
  for (const auto& [shard, slot] : slots_) {
    prefetch(shard->get(), 2 * kCacheLineBytes);
    prefetch(&(*shard)->starts[slot]);
  }
  for (const auto& [owner, slot] : slots_) {
    const Shard& shard = **owner;
    if (shard.packed.empty()) continue;
    prefetch(shard.byte_with(shard.starts[slot] * shard.width()), 2 * kCacheLineBytes);
  }
  for (const auto& [owner, slot] : slots_) {
    const Shard& shard = **owner;
    for (size_t at = 15; at < kMaxLoose; at += 16)
      prefetch(&shard.loose_low[std::min<size_t>(at, shard.loose | 15)]);
    prefetch(&shard.loose_high[shard.loose]);
  }
  slots_.clear();
}

size_t KeyIndex::bytes() const {
  size_t words = excess_.size() + shards_.size();
  for (const auto& shard : shards_) words += shard->packed.size() * (kBlockWords + 1);
  return shards_.size() * sizeof(Shard) + words * sizeof(uint64_t);
}

KeyIndex::Loader::Loader(KeyIndex& index, uint64_t keys, uint64_t bundles, ForEach for_each)
    : index_(index), for_each_(keys < kDealtTogether ? in_turn : for_each) {
  while (keys > index.shards_.size() * kKeysPerShard) index.split();
  for (const auto& shard : index.shards_)
    shard->bundle_bits = std::bit_width(std::min(bundles, kBundles) - 1);
  counts_.resize(index.shards_.size());
  piles_.resize(counts_.size() / kShardsPerPile + 1);
  waiting_.resize(counts_.size() * kLoadedTogether);
}

void KeyIndex::Loader::add(uint64_t hash, uint64_t bundle) {
  piles_[index_.place_of(hash) / kShardsPerPile].push_back(entry_of(hash, bundle));
  if (++undealt_ == kDealtTogether) deal_out();
}

void KeyIndex::Loader::deal_out() {
  index_.size_ += std::exchange(undealt_, 0);
  for_each_(piles_.size(), [this](size_t pile) {
    for (const uint64_t entry : piles_[pile]) {
      const size_t place = index_.place_of(entry);
      const auto own = std::span(waiting_).subspan(place * kLoadedTogether, kLoadedTogether);
      prefetch(&own[(counts_[place] + 8) % kLoadedTogether]);
      own[counts_[place]] = entry;
      if (++counts_[place] < kLoadedTogether) continue;
      counts_[place] = 0;
      index_.pack(*index_.shards_[place], own);
    }
    piles_[pile].clear();
  });
}

void KeyIndex::Loader::finish() {
  deal_out();
  for (size_t place = 0; place < counts_.size(); ++place)
    index_.pack(*index_.shards_[place], {&waiting_[place * kLoadedTogether], counts_[place]});
}

}  // namespace tessera::results
