#include "tessera/tickets/results/shelves.h"

#include <algorithm>

#include "tessera/base/prefetch.h"

namespace tessera::results {
namespace {

// A search looks at each.
constexpr size_t kMaxShelves = 64;

}  // namespace

void Shelf::add(const BundlePage& name, ByteView page) {
  if (name.page == 0) bundles_[{name.event, name.bundle}] = pages_.size();
  pages_.push_back({0, page});
  bundle_bytes_ += page.size();
}

void Shelf::add(const Caller& caller, uint64_t first, ByteView page) {
  if (unindexed_.empty() || unindexed_.back().first != caller) {
    unindexed_.emplace_back(caller, Pages{first, static_cast<uint32_t>(pages_.size())});
  }
  pages_.push_back({first, page});
  Pages& own = unindexed_.back().second;
  own.lowest = std::min(own.lowest, first);
  own.end = pages_.size();
}

void Shelf::index(const state::Batch& batch) {
  if (pages_.empty()) return;
  arena_ = batch.arena();
  pages_.shrink_to_fit();
  callers_.reserve(unindexed_.size());
  for (const auto& [caller, own] : std::exchange(unindexed_, {})) {
    std::ranges::sort(&pages_[own.begin], pages_.data() + own.end, std::greater(), &Page::first);
    callers_.emplace(caller, own);
  }
  bytes_ = batch.bytes() - bundle_bytes_ / 2 + pages_.size() * sizeof(Page) +
           callers_.capacity() * (sizeof(Caller) + sizeof(Pages));
}

void Shelf::prefetch(const Caller& caller) const { prefetch_key(callers_, caller); }

std::optional<Outcome> Shelf::find(const Caller& caller, uint64_t counter) const {
  const auto found = callers_.find(caller);
  if (found == callers_.end() || counter < found->second.lowest) return std::nullopt;
  if (dropped_.contains(caller.event)) return std::nullopt;
  const Page& page =
      *std::partition_point(&pages_[found->second.begin], pages_.data() + found->second.end,
                            [&](const Page& at) { return at.first > counter; });
  tessera::prefetch(page.bytes.data(), std::min(page.bytes.size(), kKiB));
  PageReader reader(page.bytes, page.first);
  std::optional<Outcome> outcome = reader.next();
  while (outcome && reader.counter() < counter) outcome = reader.next();
  return reader.counter() == counter ? outcome : std::nullopt;
}

std::optional<ByteView> Shelf::find(const BundlePage& name) const {
  const auto found = bundles_.find({name.event, name.bundle});
  if (found == bundles_.end() || dropped_.contains(name.event)) return std::nullopt;
  return pages_[found->second + name.page].bytes;
}

Shelves::Turn Shelves::turn(std::span<const uint64_t> dropped) {
  bytes_ += filling_->bytes();
  if (filling_->bytes() != 0) shelves_.push_front(filling_);
  filling_ = std::make_shared<Shelf>();
  for (const uint64_t event : dropped) filling_->drop_event(event);
  Turn turn{filling_, {}};
  for (; bytes_ > max_bytes_ || shelves_.size() > kMaxShelves; shelves_.pop_back()) {
    bytes_ -= turn.old.emplace_back(std::move(shelves_.back()))->bytes();
  }
  return turn;
}

void Shelves::drop_event(uint64_t event) {
  filling_->drop_event(event);
  for (const auto& shelf : shelves_) shelf->drop_event(event);
}

std::optional<Outcome> Shelves::find(const Caller& caller, uint64_t counter) const {
  for (const auto& shelf : shelves_) shelf->prefetch(caller);
  for (const auto& shelf : shelves_) {
    if (std::optional<Outcome> outcome = shelf->find(caller, counter)) return outcome;
  }
  return std::nullopt;
}

std::optional<ByteView> Shelves::find(const BundlePage& name) const {
  for (const auto& shelf : shelves_) {
    if (std::optional<ByteView> page = shelf->find(name)) return page;
  }
  return std::nullopt;
}

}  // namespace tessera::results
