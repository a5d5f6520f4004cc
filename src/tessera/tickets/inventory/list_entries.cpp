#include "tessera/tickets/inventory/list_entries.h"

#include "tessera/base/prefetch.h"

namespace tessera::inventory {

// Abseil's hash is seeded anew in each process, so buyers cannot be chosen to collide.
Entries::Sought::Sought(api::BuyerId wanted, const Entries& all) : buyer(wanted), entries(all) {
  const uint64_t bits = absl::Hash<api::BuyerId>()(buyer);
  hash = static_cast<uint32_t>(bits);
  // Equal tables would all double at the same moment. For x from 0 to 1, x(x + 2)/3 gives the first
  // table twice the share of the last, which spreads their growth evenly.
  constexpr uint64_t kOne = uint64_t{1} << 16;
  const uint64_t x = bits >> 48;
  table = x * (x + 2 * kOne) * kTables / (3 * kOne * kOne);
}

std::optional<EntryNumber> Entries::find(api::BuyerId buyer) const {
  const Sought sought(buyer, *this);
  const auto& table = by_buyer_[sought.table];
  const auto found = table.find(sought);
  return found == table.end() ? std::nullopt : std::optional(found->number);
}

EntryNumber Entries::enter(api::BuyerId buyer) {
  const Sought sought(buyer, *this);
  const auto add = [&](const auto& place) {
    place(Indexed{sought.hash, entries_.size()});
    entries_.push_back({.buyer = buyer});
  };
  return by_buyer_[sought.table].lazy_emplace(sought, add)->number;
}

void Entries::prefetch_find(api::BuyerId buyer) const {
  const Sought sought(buyer, *this);
  prefetch_key(by_buyer_[sought.table], sought);
}

}  // namespace tessera::inventory
