#pragma once

#include "tessera/inventory/event_state.h"
#include "tessera/inventory/hold_cipher.h"
#include "tessera/inventory/journal.h"
#include "tessera/inventory/numbering.h"

namespace tessera::inventory {

// An event's state, and its copy in the store: the manifest, an occasional image, and the journal.
// Saving happens as the sale goes, so a checkpoint only has to flush the journal's last page.
class Event {
 public:
  // Fresh. Follow with create or load.
  Event(store::Store& store, api::EventId id, std::shared_ptr<const Layout> layout);
  void create();
  void load(const store::View& view);

  [[nodiscard]] api::EventId id() const { return id_; }
  [[nodiscard]] const EventState& state() const { return state_; }
  [[nodiscard]] const Journal& journal() const { return journal_; }
  [[nodiscard]] store::Store& store() const { return store_; }
  [[nodiscard]] Checksum digest() const;
  [[nodiscard]] Checksum digest_of_seats() const;
  // Between what callers see and what the state counts. An ID that was leapt over gives 0.
  [[nodiscard]] const Numbering& numbering() const { return numbering_; }
  [[nodiscard]] HoldNumber hold_of(api::HoldId hold, const HoldCipher& cipher) const {
    return numbering_.count_of(Numbering::kHolds, cipher.number_of(id_, hold));
  }
  [[nodiscard]] api::HoldId id_of(HoldNumber hold, const HoldCipher& cipher) const {
    return cipher.id_of(id_, numbering_.number_of(Numbering::kHolds, hold));
  }
  // The same, but faster for holds that come in turn.
  [[nodiscard]] api::HoldId new_id_of(HoldNumber hold, const HoldCipher& cipher) {
    return cipher.id_of(id_, numbering_.number_of(Numbering::kHolds, hold), upcoming_ids_);
  }
  // 0 unless the event has the order.
  [[nodiscard]] OrderNumber order_of(api::OrderId order) const {
    const uint64_t count = numbering_.count_of(Numbering::kOrders, order);
    return state_.orders().has(count) ? count : 0;
  }
  [[nodiscard]] api::OrderId id_of(OrderNumber order) const {
    return numbering_.number_of(Numbering::kOrders, order);
  }
  // From here on it gives out none of the numbers that a restore may have lost.
  void leap(UnixMs now);

  // The only way to change the event's state.
  template <class Record>
  void commit(UnixMs time, const Record& record) {
    state_.apply(time, record);
    journal_.append(time, record);
    if (journal_.cursor() >= next_image_check_) consider_image();
  }
  void flush() { journal_.flush(); }

  // Expires the hold that is due first. False if none is due.
  bool expire_one(UnixMs now);
  // No hold falls due before this, even one that is made or extended later. Nothing if none is
  // live.
  [[nodiscard]] std::optional<UnixMs> next_expiry(UnixMs now) const;

 private:
  void consider_image();
  void save_image();

  api::EventId id_;
  store::Store& store_;
  api::Cursor image_cursor_ = 0;
  api::Cursor next_image_check_ = 0;
  EventState state_;
  Journal journal_;
  Numbering numbering_;
  HoldCipher::Upcoming upcoming_ids_;
};

}  // namespace tessera::inventory
