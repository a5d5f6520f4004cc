#include "tessera/tickets/inventory/buyers.h"

namespace tessera::inventory {

Buyer& Buyers::enter(api::BuyerId id) {
  if (2 * count_ >= table_.size()) grow();
  Buyer& buyer = at(id);
  if (buyer.has_nothing()) {
    buyer.id = id;
    ++count_;
  }
  return buyer;
}

void Buyers::remove(Buyer& buyer) {
  // Moves back each later buyer whose probe passes through the hole.
  size_t hole = &buyer - table_.data();
  for (size_t at = (hole + 1) & mask_; !table_[at].has_nothing(); at = (at + 1) & mask_) {
    if (((at - home_of(table_[at].id)) & mask_) < ((at - hole) & mask_)) continue;
    table_[hole] = table_[at];
    hole = at;
  }
  table_[hole] = {};
  --count_;
}

void Buyers::grow() {
  const std::vector<Buyer> old = std::exchange(table_, std::vector<Buyer>(2 * table_.size()));
  mask_ = table_.size() - 1;
  for (const Buyer& buyer : old) {
    if (!buyer.has_nothing()) at(buyer.id) = buyer;
  }
}

}  // namespace tessera::inventory
