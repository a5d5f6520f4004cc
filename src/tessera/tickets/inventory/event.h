#pragma once

#include "tessera/base/prefetch.h"
#include "tessera/tickets/api/addition.h"
#include "tessera/tickets/inventory/event_state.h"
#include "tessera/tickets/inventory/hold_cipher.h"
#include "tessera/tickets/inventory/image_draft.h"
#include "tessera/tickets/inventory/journal.h"
#include "tessera/tickets/inventory/numbering.h"

namespace tessera::inventory {

class SeatOwners;
class WaitingList;

// How many of an event's records in the feed of orders a consumer has acknowledged.
struct Bookmark {
  api::Consumer consumer;
  uint64_t count = 0;
};

// An event's state, and its copy in the store: the manifest and what was added to it, an occasional
// image, and the journal. Saving happens as the sale goes, so a checkpoint only has to flush the
// journal's last page. Every request loads it, so it lies in as few cache lines as it can.
class alignas(kCacheLineBytes) Event {
 public:
  // Fresh. Follow with create or load.
  Event(state::Store& store, api::EventId id, std::shared_ptr<const Layout> layout);
  ~Event();
  void create();
  void load(const state::View& view);
  // Follows `load` at a start.
  void load_tail() { journal_.replay_tail(replayer()); }

  [[nodiscard]] api::EventId id() const { return id_; }
  [[nodiscard]] const EventState& state() const { return state_; }
  [[nodiscard]] const Journal& journal() const { return journal_; }
  [[nodiscard]] state::Store& store() const { return store_; }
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
  // From here on it gives out none of the numbers that a restore may have lost. `offset` sets
  // leaps of one time apart.
  void leap(UnixMs now, uint64_t offset = 0);
  // The same for revisions. Only a write begins one, so they need not leap before the first.
  void leap_revisions(UnixMs now);
  [[nodiscard]] const Numbering& revision_numbering() const { return venue_->revision_numbering; }
  // What callers see for one of the state's revisions, and for its newest.
  [[nodiscard]] api::Revision shown_revision(api::Revision count) const {
    // The first test spares an event that was never restored a cache miss.
    return numbering_.leaps().empty()
               ? count
               : revision_numbering().number_of(Numbering::kRevisions, count);
  }
  [[nodiscard]] api::Revision shown_revision() const { return shown_revision(state_.revision()); }

  // For OrderFeed. Bookmarks are not in the journal, since everyone may read that.
  [[nodiscard]] const std::vector<Bookmark>& bookmarks() const { return venue_->bookmarks; }
  void set_bookmarks(std::vector<Bookmark> bookmarks);
  [[nodiscard]] uint64_t edits_at_leap(size_t leap) const {
    return leap < venue_->edits_at_leaps.size() ? venue_->edits_at_leaps[leap] : 0;
  }

  // For Read: an encoded answer, and what it depends on. Replicas need not agree on it.
  struct LastAvailability {
    std::optional<std::tuple<api::Cursor, api::SaleState, api::Revision>> moment;
    Bytes result;
  };
  [[nodiscard]] LastAvailability& last_availability() const { return venue_->last_availability; }

  // Null unless it has one.
  [[nodiscard]] const WaitingList* list() const { return list_.get(); }
  [[nodiscard]] WaitingList* list() { return list_.get(); }
  // The same, but it makes an empty one, whose first record must follow.
  WaitingList& begin_list();
  // For Read. Replicas need not agree on it.
  [[nodiscard]] SeatOwners& seat_owners() const;

  // As in EventState.
  void join(Series& series) {
    state_.join(series);
    series.events[api::date_of(id_)] = this;
    series.near[api::date_of(id_) % series.near.size()] = this;
  }
  void leave(Series& series) {
    state_.leave_series();
    series.events.erase(api::date_of(id_));
    std::ranges::replace(series.near, this, nullptr);
  }

  // The only way to change the event's state.
  template <class Record>
  void commit(UnixMs time, const Record& record) {
    if (draft_ && !draft_->make_way_for(record)) finish_image();
    state_.apply(time, record);
    journal_.append(time, record);
    if (journal_.cursor() >= next_image_check_) consider_image();
  }
  // For a record that frees places of the hold or of its order. It also tells the feed of those
  // that do not go back to the general sale.
  template <class Record>
  void commit_freeing(UnixMs time, const Record& record, HoldNumber hold) {
    if (list_) [[unlikely]]
      tell_list(record.places);
    if (!state_.stock().has_homes()) return commit(time, record);
    const ChannelId origin = state_.channels().origin_of(hold);
    commit(time, record);
    show_withheld(time, record.places, origin);
  }
  void flush();
  void note() { journal_.note(); }
  // The store then has all of it, and a load has nothing to replay.
  void save_image();

  // What it was created with.
  [[nodiscard]] const Layout& first_layout() const { return *venue_->first_layout; }
  // Gives the manifest as it is now. That takes milliseconds, and any thread may do it later.
  [[nodiscard]] std::function<api::Manifest()> manifest() const;
  // The same, packed. The work is done once for each revision.
  [[nodiscard]] std::function<const Bytes&()> packed_manifest() const;
  [[nodiscard]] size_t additions() const { return venue_->additions.size(); }
  [[nodiscard]] bool has_room_for(const api::Addition& addition) const;
  // `manifest` has the addition already. A record of the new revision must follow.
  void grow(const api::Addition& addition, const api::Manifest& manifest);

  // Time has gone from one to the other, and the live holds keep what they had left.
  void move_holds(UnixMs from, UnixMs to, UnixMs now);
  // These two are in freezing.cpp. The second gives frozen holds the time that they have stood
  // still, which must come before any deadline is set.
  void set_frozen(bool frozen, UnixMs now);
  void catch_up(UnixMs now);
  // Expires the hold that is due first. False if none is due.
  bool expire_one(UnixMs now);
  // No hold falls due before this, even one that is made or extended later. Nothing if none is
  // live.
  [[nodiscard]] std::optional<UnixMs> next_expiry(UnixMs now) const;

 private:
  void show_withheld(UnixMs time, const api::Places& freed, ChannelId origin);
  void tell_list(const api::Places& freed);
  [[nodiscard]] RecordVisitor replayer();
  void consider_image();
  void begin_image();
  void finish_image();
  void save_leaps();

  api::EventId id_;
  state::Store& store_;
  std::unique_ptr<WaitingList> list_;
  std::unique_ptr<ImageDraft> draft_;
  api::Cursor image_cursor_ = 0;  // The draft's, if there is one.
  api::Cursor next_image_check_ = 0;
  EventState state_;
  Journal journal_;
  Numbering numbering_;
  HoldCipher::Upcoming upcoming_ids_;
  struct Packing;
  // Apart, since every request loads all of the above into the cache.
  struct Venue {
    std::shared_ptr<const Layout> first_layout;
    std::vector<Bytes> additions;  // Encoded.
    std::shared_ptr<Packing> packing;
    Numbering revision_numbering;
    std::vector<uint64_t> edits_at_leaps;  // Empty while all are 0.
    std::vector<Bookmark> bookmarks;
    LastAvailability last_availability;
    std::shared_ptr<SeatOwners> seat_owners;
  };
  std::unique_ptr<Venue> venue_;
};

}  // namespace tessera::inventory
