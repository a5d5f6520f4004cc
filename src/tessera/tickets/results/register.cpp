#include "tessera/tickets/results/register.h"

#include "tessera/tickets/results/tables.h"

namespace tessera::results {
namespace {

// At most, on average. An entry takes 8 bytes.
constexpr uint64_t kEntriesPerPage = 1024;

// The lowest bits of a number, in reverse. An index keeps keys together whose lowest bits are
// alike, so their pages and blocks are neighbours, and halving a filter joins neighbours.
uint64_t reversed(uint64_t number, uint8_t bits) {
  uint32_t low = __builtin_bswap32(static_cast<uint32_t>(number));
  low = (low & 0x0f0f0f0f) << 4 | (low >> 4 & 0x0f0f0f0f);
  low = (low & 0x33333333) << 2 | (low >> 2 & 0x33333333);
  low = (low & 0x55555555) << 1 | (low >> 1 & 0x55555555);
  return uint64_t{low} >> (32 - bits);
}

// The keys of one block share their lowest bits, so the others are spread over all the words.
BloomBlock bits_of(uint64_t hash) {
  const uint64_t spread = KeyIndex::entry_of(hash, 0) * 0x9e3779b97f4a7c15;
  return BloomBlock::of((spread ^ spread >> 32) * 0xd6e8feb86659fd93 >> 24);
}

uint8_t bits_for(uint64_t count, uint64_t together, uint8_t least) {
  return std::clamp<uint8_t>(std::bit_width((count - 1) / together), least, 32);
}

template <class T>
ByteView raw(std::span<T> items) {
  return {reinterpret_cast<const uint8_t*>(items.data()), items.size_bytes()};
}

[[noreturn]] void incomplete() { throw state::Damaged("a register of keys is incomplete"); }

}  // namespace

state::Key Register::key_in(state::Table table) const {
  return state::Key::of_event(event_, table).add(number_);
}

std::vector<std::shared_ptr<const Register>> Register::load(const state::View& view,
                                                            uint64_t event) {
  std::vector<std::shared_ptr<Register>> all;
  view.scan(state::Key::of_event(event, kRegisters), {}, [&](ByteView number, ByteView header) {
    if (state::number_in(number) != all.size()) incomplete();
    all.push_back(std::make_shared<Register>(event, all.size(), decode_saved<Header>(header)));
    return true;
  });
  for (const std::shared_ptr<Register>& one : all) one->load_filter(view);
  return {all.begin(), all.end()};
}

void Register::load_filter(const state::View& view) {
  filter_.resize(size_t{1} << header_.block_bits);
  const uint64_t stored = uint64_t{1} << header_.stored_block_bits;
  uint64_t at = 0;
  view.scan(key_in(kRegisterFilters), {}, [&](ByteView /*part*/, ByteView piece) {
    if (piece.size() != sizeof(BloomBlock) * stored >> header_.part_bits) incomplete();
    for (BloomBlock block; !piece.empty(); piece = piece.subspan(sizeof block)) {
      std::memcpy(block.words.data(), piece.data(), sizeof block);
      filter_[at++ >> (header_.stored_block_bits - header_.block_bits)].add(block);
    }
    return at < stored;
  });
  if (at < stored) incomplete();
}

void Register::prefetch(uint64_t hash) const {
  tessera::prefetch(&filter_[reversed(hash, header_.block_bits)]);
}

bool Register::may_have(uint64_t hash) const {
  return filter_[reversed(hash, header_.block_bits)].has(bits_of(hash));
}

void Register::find(const state::View& view, uint64_t hash, KeyIndex::Found& bundles) const {
  const auto page = view.get(key_in(kRegisterPages).add(reversed(hash, header_.page_bits)));
  if (!page) incomplete();
  uint64_t entry = 0;
  for (size_t at = 0; at + sizeof entry <= page->size(); at += sizeof entry) {
    std::memcpy(&entry, &(*page)[at], sizeof entry);
    if (KeyIndex::entry_of(entry ^ hash, 0) == 0) bundles.push_back(KeyIndex::bundle_of(entry));
  }
}

std::shared_ptr<const Register> Register::halved(state::Batch& batch) const {
  auto half = std::make_shared<Register>(event_, number_, header_);
  half->filter_.resize(size_t{1} << --half->header_.block_bits);
  for (size_t at = 0; at < filter_.size(); ++at) half->filter_[at / 2].add(filter_[at]);
  batch.put(key_in(kRegisters), encode(half->header_));
  return half;
}

RegisterWriter::RegisterWriter(uint64_t event, uint64_t number, uint64_t covered,
                               std::shared_ptr<const KeyIndex> index)
    : index_(std::move(index)), keys_left_(index_->size()) {
  const uint8_t part_bits = index_->part_bits();
  const uint8_t block_bits = bits_for(keys_left_, BloomBlock::kFingerprints, part_bits);
  made_ = std::make_shared<Register>(
      event, number,
      Register::Header{keys_left_, covered, part_bits,
                       bits_for(keys_left_, kEntriesPerPage, part_bits), block_bits, block_bits});
}

bool RegisterWriter::halve_filter() {
  Register::Header& header = made_->header_;
  if (header.block_bits == header.part_bits) return false;
  header.stored_block_bits = --header.block_bits;
  return true;
}

size_t RegisterWriter::write_part(state::Batch& batch) {
  const Register::Header& header = made_->header_;
  const uint64_t part = next_part_++;
  const std::vector<uint64_t> entries = index_->list(reversed(part, header.part_bits));

  std::vector<BloomBlock>& filter = made_->filter_;
  const size_t blocks = size_t{1} << (header.block_bits - header.part_bits);
  filter.reserve(blocks << header.part_bits);
  filter.resize(filter.size() + blocks);
  std::vector<std::vector<uint64_t>> pages(size_t{1} << (header.page_bits - header.part_bits));
  for (const uint64_t entry : entries) {
    filter[reversed(entry, header.block_bits)].add(bits_of(entry));
    pages[reversed(entry, header.page_bits) & (pages.size() - 1)].push_back(entry);
  }
  batch.put(made_->key_in(kRegisterFilters).add(part), raw(std::span(filter).last(blocks)));
  for (size_t at = 0; at < pages.size(); ++at) {
    batch.put(made_->key_in(kRegisterPages).add(part * pages.size() + at),
              raw(std::span(pages[at])));
  }
  return entries.size();
}

std::shared_ptr<const Register> RegisterWriter::write(int64_t& quota, state::Batch& batch) {
  while (next_part_ >> header().part_bits == 0) {
    if (quota <= 0) return nullptr;
    const size_t keys = write_part(batch);
    quota -= static_cast<int64_t>(keys);
    keys_left_ -= keys;
  }
  batch.put(made_->key_in(kRegisters), encode(header()));
  return made_;
}

}  // namespace tessera::results
