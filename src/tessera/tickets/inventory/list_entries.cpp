#include "tessera/tickets/inventory/list_entries.h"

#include <absl/hash/hash.h>

#include "tessera/base/prefetch.h"

namespace tessera::inventory {

// Abseil's hash is seeded anew in each process, so buyers cannot be chosen to collide.
Entries::Sought::Sought(api::BuyerId buyer) {
  const uint64_t bits = absl::Hash<api::BuyerId>()(buyer);
  hash = static_cast<uint32_t>(bits);
  // Equal tables would all double at the same moment. For x from 0 to 1, x(x + 2)/3 gives the first
  // table twice the share of the last, which spreads their growth evenly.
  constexpr uint64_t kOne = uint64_t{1} << 16;
  const uint64_t x = bits >> 48;
  table = x * (x + 2 * kOne) * kTables / (3 * kOne * kOne);
}

template <class Test>
size_t Entries::Table::place_of(uint32_t hash, Test is_sought) const {
  const size_t mask = slots.size() - 1;
  size_t at = hash & mask;
  while (slots[at].number != kNone && (slots[at].hash != hash || !is_sought(slots[at].number)))
    at = (at + 1) & mask;
  return at;
}

void Entries::Table::grow() {
  for (const Slot slot : std::exchange(slots, std::vector<Slot>(2 * slots.size()))) {
    if (slot.number != kNone) slots[place_of(slot.hash, [](EntryNumber) { return false; })] = slot;
  }
}

size_t Entries::place_of(api::BuyerId buyer, Sought sought) const {
  const auto is_theirs = [&](EntryNumber number) { return entries_[number].buyer == buyer; };
  return by_buyer_[sought.table].place_of(sought.hash, is_theirs);
}

std::optional<EntryNumber> Entries::find(api::BuyerId buyer) const {
  const Sought sought(buyer);
  const EntryNumber number = by_buyer_[sought.table].slots[place_of(buyer, sought)].number;
  return number == kNone ? std::nullopt : std::optional(number);
}

EntryNumber Entries::enter(api::BuyerId buyer) {
  const Sought sought(buyer);
  Table& table = by_buyer_[sought.table];
  Slot& slot = table.slots[place_of(buyer, sought)];
  if (slot.number != kNone) return slot.number;
  slot = {sought.hash, entries_.size()};
  entries_.push_back({.buyer = buyer});
  if (4 * ++table.count > 3 * table.slots.size()) table.grow();
  return entries_.size() - 1;
}

void Entries::prefetch_find(api::BuyerId buyer) const {
  const Sought sought(buyer);
  const std::vector<Slot>& slots = by_buyer_[sought.table].slots;
  prefetch(&slots[sought.hash & (slots.size() - 1)], 2 * kCacheLineBytes);
}

}  // namespace tessera::inventory
