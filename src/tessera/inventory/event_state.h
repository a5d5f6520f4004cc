#pragma once

#include <absl/container/btree_map.h>

#include "tessera/base/codec.h"
#include "tessera/inventory/buyers.h"
#include "tessera/inventory/orders.h"
#include "tessera/inventory/record.h"
#include "tessera/inventory/stock.h"

namespace tessera::inventory {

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
  [[nodiscard]] const Blocks& blocks() const { return blocks_; }
  [[nodiscard]] bool paused() const { return paused_; }
  [[nodiscard]] api::SaleState sale_at(UnixMs time) const;
  [[nodiscard]] const Buyers& buyers() const { return buyers_; }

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

  // An image is the holds, orders and blocks; the rest follows from them. Equal states give equal
  // bytes.
  void write_image(Writer& image) const;
  // Into a fresh state.
  void read_image(Reader& image);
  // About what an image costs, counted in holds.
  [[nodiscard]] size_t image_weight() const;

 private:
  Slot add_hold(const record::Held& held, UnixMs deadline);
  [[nodiscard]] Slot live_slot(HoldNumber number) const;
  void end_hold(Slot slot, Fate fate, Buyer& buyer);
  void free_hold(Slot slot, Fate fate);

  bool paused_ = false;
  std::shared_ptr<const Layout> layout_;
  Stock stock_;
  Buyers buyers_;
  Holds holds_;
  Orders orders_;
  Blocks blocks_;
};

}  // namespace tessera::inventory
