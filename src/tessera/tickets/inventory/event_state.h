#pragma once

#include <absl/container/btree_map.h>

#include "tessera/base/codec.h"
#include "tessera/tickets/inventory/buyers.h"
#include "tessera/tickets/inventory/channels.h"
#include "tessera/tickets/inventory/order_edits.h"
#include "tessera/tickets/inventory/orders.h"
#include "tessera/tickets/inventory/record.h"
#include "tessera/tickets/inventory/stock.h"

namespace tessera::inventory {

// A live hold in an image, which lists them in any order.
struct SavedHold {
  HoldNumber hold = 0;
  api::BuyerId buyer = 0;
  api::Places places;
  UnixMs first_deadline = 0;
  uint64_t extended_ms = 0;
};

// One event's state in memory. Only records change it, so a replay cannot differ from the sale.
class EventState {
 public:
  // Keyed by each run's first seat.
  using Blocks = absl::btree_map<api::SeatNumber, api::BlockedRun>;

  explicit EventState(std::shared_ptr<const Layout> layout);

  [[nodiscard]] const Layout& layout() const { return *layout_; }
  [[nodiscard]] const Stock& stock() const { return stock_; }
  [[nodiscard]] const Holds& holds() const { return holds_; }
  [[nodiscard]] const Orders& orders() const { return orders_; }
  [[nodiscard]] const OrderEdits& edits() const { return seldom_->edits; }
  [[nodiscard]] const Blocks& blocks() const { return seldom_->blocks; }
  [[nodiscard]] bool paused() const { return paused_; }
  [[nodiscard]] const Channels& channels() const { return seldom_->channels; }
  [[nodiscard]] const auto& blocked_pools() const { return seldom_->blocked_pools; }
  [[nodiscard]] const auto& erased() const { return seldom_->erased; }
  // Those that an amendment has stated.
  [[nodiscard]] std::optional<uint8_t> decimals() const { return seldom_->decimals; }
  // Where the standing places of a hold, or of its order, go back to.
  [[nodiscard]] ChannelId origin_of(HoldNumber hold) const {
    return stock_.has_homes() ? channels().origin_of(hold) : kGeneralSale;
  }
  // A time of 0 stands for the event's own.
  [[nodiscard]] api::SaleState sale_at(UnixMs time, UnixMs opens_at = 0,
                                       UnixMs closes_at = 0) const;
  [[nodiscard]] const Buyers& buyers() const { return buyers_; }
  [[nodiscard]] bool passes_limit(api::BuyerId buyer, int64_t change) const {
    const uint32_t limit = newest_->terms.max_per_buyer;
    return limit != 0 && buyers_.get(buyer).places + change > limit;
  }

  // These, and the others for Ties, are in ties.cpp. The pointers are null for none.
  [[nodiscard]] const Series* series() const {
    return ties_ && ties_->series != nullptr && ties_->series->own != nullptr ? ties_->series
                                                                              : nullptr;
  }
  [[nodiscard]] bool has_ties() const { return ties_ != nullptr; }
  [[nodiscard]] bool cancelled() const { return ties_ && ties_->cancelled; }
  [[nodiscard]] uint32_t live_offers() const { return ties_ ? ties_->live_offers : 0; }
  // Whether its holds stand still, and what they have yet to get back for that. See freezing.cpp.
  [[nodiscard]] bool frozen() const { return ties_ && ties_->still_since; }
  [[nodiscard]] int64_t still_ms(UnixMs now) const;
  // As callers see it.
  [[nodiscard]] UnixMs deadline_at(const Hold& hold, UnixMs now) const {
    return holds_.deadline(hold) + still_ms(now);
  }
  // For the manifest.
  [[nodiscard]] std::vector<api::Channel> listed_channels() const;
  [[nodiscard]] bool passes_series_limit(api::BuyerId buyer, int64_t change) const;
  [[nodiscard]] Bond bond_of(HoldNumber hold) const {
    return ties_ ? ties_->bond_of(hold) : Bond::kNone;
  }
  [[nodiscard]] const Package* package_of(HoldNumber hold) const;
  [[nodiscard]] const api::Lineage& lineage_of(OrderNumber order) const;
  // Between the two, its buyers' places count in the series too.
  void join(Series& series);
  void leave_series();

  [[nodiscard]] const Revisions& revisions() const {
    return revision_ == 0 ? *seldom_->shared_revisions : seldom_->revisions;
  }
  // A copy for other threads.
  [[nodiscard]] std::shared_ptr<const Revisions> shared_revisions() const;
  [[nodiscard]] api::Revision revision() const { return revision_; }
  // How many of them changed terms or prices.
  [[nodiscard]] size_t amendments() const { return seldom_->amendments.size(); }
  [[nodiscard]] const Revision& newest() const { return *newest_; }
  [[nodiscard]] api::Revision revision_of(HoldNumber hold) const {
    return hold > newest_->holds_before ? revision_ : inventory::revision_of(hold, revisions());
  }
  // What the hold was granted on.
  [[nodiscard]] const Revision& terms_of(HoldNumber hold) const {
    return hold > newest_->holds_before ? *newest_ : amendment_at(revision_of(hold));
  }
  [[nodiscard]] api::Money price_of(const api::Places& places, HoldNumber hold) const {
    return layout_->price_of(places, terms_of(hold));
  }

  // No record stands for these two, so they come before any that depends on them.
  void begin_channels();
  void grow(std::shared_ptr<const Layout> layout);

  void apply(UnixMs time, const record::Held& held);
  void apply(UnixMs time, const record::Extended& extended);
  void apply(UnixMs time, const record::Released& released);
  void apply(UnixMs time, const record::Expired& expired);
  void apply(UnixMs time, const record::Sold& sold);
  void apply(UnixMs time, const record::Refunded& refunded);
  void apply(UnixMs time, const record::Blocked& blocked);
  void apply(UnixMs time, const record::Unblocked& unblocked);
  void apply(UnixMs time, const record::Paused& paused);
  void apply(UnixMs time, const record::Rewound& rewound);
  void apply(UnixMs time, const record::Returned& returned);
  void apply(UnixMs /*time*/, const record::Shown& /*shown*/) {}
  void apply(UnixMs time, const record::Reblocked& reblocked);
  void apply(UnixMs time, const record::Amended& amended);
  void apply(UnixMs time, const record::SetAside& set_aside);
  void apply(UnixMs time, const record::Opened& opened);
  void apply(UnixMs time, const record::Erased& erased);
  void apply(UnixMs time, const record::HeldTied& tied);
  void apply(UnixMs time, const record::SoldTied& tied);
  void apply(UnixMs time, const record::Repacked& repacked);
  void apply(UnixMs time, const record::RefundedTied& tied);
  void apply(UnixMs time, const record::Passed& passed);
  void apply(UnixMs time, const record::Cancelled& cancelled);  // In cancelling.cpp.
  void apply(UnixMs /*time*/, const record::ShownRefund& /*shown*/) {}
  void apply(UnixMs time, const record::Stilled& stilled);  // In freezing.cpp.

  // For ImageDraft: all that follows the holds and the orders.
  void write_image_end(Writer& image) const;
  // Into a fresh state.
  void read_image(Reader& image);
  // About what an image costs, counted in holds.
  [[nodiscard]] size_t image_weight() const;

 private:
  Slot add_hold(const record::Held& held, UnixMs deadline);
  void add_order(UnixMs time, const record::Sold& sold, Buyer& buyer);
  [[nodiscard]] Slot live_slot(HoldNumber number) const;
  void end_hold(Slot slot, Fate fate, Buyer& buyer);
  void free_hold(Slot slot, Fate fate);
  // The only way to change what counts against a buyer's limits.
  void count(Buyer& buyer, int64_t change) {
    buyer.places += change;
    if (ties_ && ties_->series != nullptr) [[unlikely]]
      ties_->series->count(buyer.id, change);
  }
  void count(Buyer& buyer, int sign, const api::Places& places) {
    count(buyer, sign * static_cast<int64_t>(count_of(places)));
  }
  Ties& ties();
  void shift_holds(int64_t ms);
  // Comes before each change of an order.
  void note_edit(UnixMs time, OrderNumber number, api::RecordKind kind);
  void untie(HoldNumber hold, Fate fate);

  // The last revision up to this one that has terms and prices of its own.
  [[nodiscard]] const Revision& amendment_at(api::Revision revision) const;
  void set_revisions(Revisions revisions);
  void revise(const api::Terms& terms, std::vector<api::Money> prices);

  bool paused_ = false;
  uint32_t revision_ = 0;
  const Revision* newest_ = nullptr;
  std::unique_ptr<Ties> ties_;  // Null until it has any.
  std::shared_ptr<const Layout> layout_;
  Stock stock_;
  Buyers buyers_;
  Holds holds_;
  Orders orders_;
  // Apart, since every request loads all of the above into the cache.
  struct Seldom {
    Channels channels;
    Blocks blocks;
    absl::btree_map<uint16_t, std::string> blocked_pools;  // With their reasons.
    absl::btree_set<OrderNumber> erased;
    Revisions revisions;  // Empty until the first amendment.
    std::vector<api::Revision> amendments;
    // The layout's until then. Afterwards it is made when somebody asks for it.
    std::shared_ptr<const Revisions> shared_revisions;
    std::optional<uint8_t> decimals;
    OrderEdits edits;
  };
  std::unique_ptr<Seldom> seldom_ = std::make_unique<Seldom>();
};

}  // namespace tessera::inventory
