// A plain model of one event's sale. It is written from docs/inventory.md and shares no logic with
// the inventory, so that a mistake in either shows as a disagreement.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <queue>

#include "tessera/tickets/api/seen.h"
#include "tessera/tools/check/line.h"
#include "tessera/tools/check/venue.h"
#include "tessera/tools/check/verdict.h"

namespace tessera::check {

// What the model needs beside the command.
struct Circumstances {
  UnixMs now = 0;
  Checksum payload;
  // What a granted hold is to be called. Real IDs are enciphered, so the model learns them.
  std::optional<api::HoldId> new_hold;
  // What a new order was called, if a loss may have made the numbers leap. Otherwise 0.
  api::OrderId new_order = 0;
  // The call's own result, if its group may have been in a format before 6. Otherwise empty.
  ByteView older_answer;

  [[nodiscard]] bool older_format_gave(const api::Result& result) const {
    return !older_answer.empty() && std::ranges::equal(older_answer, encode(result));
  }
};

// Where an event's numbers go on from after a restore or a loss, as docs/backup.md has it.
constexpr uint64_t leap_at(UnixMs time) {
  constexpr UnixMs kStartOf2020 = 1'577'836'800'000;
  return (time - std::min(time, kStartOf2020)) * 4096;
}

// Results are as the record keeps them: an order's payload is its payload_token().
class Sale {
 public:
  // The live events of a series, itself included. All must have been taken to a command's time.
  using Kin = absl::flat_hash_map<api::EventId, Sale*>;

  // The manifest must be valid. The feed is large, so it is kept only for a record that reads it.
  // Its holds, orders, changes and later revisions are numbered from `base` + 1.
  // The disclosure must outlive it.
  Sale(api::EventId id, const Kin& kin, const api::Manifest& manifest, Bytes packed_manifest,
       bool keep_feed, uint64_t base, const Disclosure& disclosure);

  // Takes any command but CreateEvent and the catalogue's. Of Archive it gives only the answer.
  api::Result apply(const api::Command& command, const Circumstances& circumstances);

  // Comes first, once it is among its kin.
  void begin(UnixMs now);
  // Log time goes on until then, and holds expire. The caller runs the list's rounds.
  void pass_time(UnixMs now);
  // Log time goes there from the present, and no hold ages.
  void skip_time(UnixMs to);
  // The list's round of this millisecond. Returns how many entries it took, which is at most
  // `most`.
  uint32_t run_round(uint32_t most);
  // The next time at which a hold expires or the sale opens, or kNoTime.
  UnixMs next_change();
  static constexpr UnixMs kNoTime = UINT64_MAX;
  bool has_holds() { return next_deadline() != kNoTime; }

  // Those that are live and have a part here, before it is archived.
  void release_packages();

  // The ID itself, unless it was given out before. An answer with it then does not match.
  [[nodiscard]] api::HoldId unissued(api::HoldId hold) const {
    while (hold_numbers_.contains(hold.value)) ++hold.value;
    return hold;
  }
  [[nodiscard]] bool has_list() const { return list_.has_value(); }
  // Buyers up to `last_bot` are counted apart.
  [[nodiscard]] ListTotals list_totals(api::BuyerId last_bot) const;
  [[nodiscard]] uint64_t places_sold() const { return venue_.totals().total.sold; }
  [[nodiscard]] uint64_t holds_thawed() const { return holds_thawed_; }
  [[nodiscard]] uint64_t orders() const { return orders_.size(); }
  [[nodiscard]] uint64_t orders_read_back() const;

 private:
  // Its times are less still_ms_, so that a standstill changes no hold. info_of() shows it.
  struct Hold {
    api::HoldInfo info;
    UnixMs created = 0;
    api::Status status = api::Status::kOk;  // While live, and then why it is not.
    api::OrderId order = 0;
    uint32_t buyers_previous = 0;
    ChannelNumber channel = 0;
    bool for_exchange = false;
    bool is_offer = false;
  };
  struct Order {
    api::Order info;
    api::OrderId buyers_previous = 0;
    ChannelNumber channel = 0;
    bool read_back = false;
    uint32_t hold = 0;
  };
  struct Buyer {
    uint32_t places = 0;
    uint32_t newest_hold = 0;
    api::OrderId newest_order = 0;
  };
  struct Channel {
    ChannelNumber number = 0;
    UnixMs opens_at = 0;
    UnixMs closes_at = 0;
    std::map<uint16_t, uint32_t> shares;
  };
  struct Edition {
    api::Terms terms;
    std::vector<api::Money> prices;
    std::optional<uint8_t> decimals;
  };
  struct Package {
    std::vector<api::Part> parts;
    std::vector<uint32_t> holds;  // Each part's number in its date.
    uint32_t places = 0;
    uint32_t refunded = 0;
  };
  // What it was created with.
  struct Seating {
    Digest labels;
    std::vector<std::string> tiers;
    size_t sections = 0;
    uint32_t seats = 0;
    bool operator==(const Seating&) const = default;
  };
  struct List {
    Line line;
    uint32_t max_offers = 0;
    uint32_t live_offers = 0;
    std::deque<Line::Entry> offers;  // The entries as they were when they got them.
  };
  using Deadline = std::pair<UnixMs, uint32_t>;  // And the hold's number.

  // In sale.cpp.
  api::Result run(const api::HoldSeats& command);
  api::Result run(const api::HoldBest& command);
  api::Result run(const api::HoldStanding& command);
  api::Result run(const api::Extend& command);
  api::Result run(const api::Release& command);
  api::Result run(const api::Purchase& command);
  api::Result run(const api::Refund& command);
  // In sale_clock.cpp.
  api::Result run(const api::FreezeHolds& command);
  api::Result run(const api::ThawHolds& command);
  api::Result run(const api::ReadFreeze& command);
  api::Result set_frozen(bool frozen);
  [[nodiscard]] bool is_frozen() const;
  // Tells the feed of the time for which the holds have been frozen.
  void catch_up(bool always_tells = false);
  UnixMs next_deadline();
  [[nodiscard]] api::HoldInfo info_of(const Hold& hold) const;
  // In sale_list.cpp.
  api::Result run(const api::SetList& command);
  api::Result run(const api::JoinList& command);
  api::Result run(const api::LeaveList& command);
  api::Result run(const api::ReadListEntry& command);
  api::Result run(const api::ReadList& command);
  api::Result run(const api::ReadOffers& command);
  api::Result run(const api::ExportList& command);
  void draw_if_due();
  [[nodiscard]] bool has_places_for(const api::Wanted& wanted) const;
  // It must have them.
  [[nodiscard]] api::Places places_for(const api::Wanted& wanted) const;
  // Whether it awaits any of the places, which are free.
  [[nodiscard]] bool awaits(const api::Wanted& wanted, const api::Places& places) const;
  bool fits(const Line::Entry& entry);
  // Whether a waiting entry wants or awaits any of them.
  bool is_wanted(const api::Places& places);
  void offer(Line::Entry& entry);
  [[nodiscard]] api::ListEntry entry_of(const Line::Entry& entry) const;
  // In sale_series.cpp.
  api::Result run(const api::HoldPackage& command);
  // Both are null unless it is live.
  [[nodiscard]] Sale* relative(api::EventId event) const;
  [[nodiscard]] Sale* series() const;
  [[nodiscard]] uint32_t places_in_series(api::BuyerId buyer) const;
  [[nodiscard]] bool is_too_much_for_series(api::BuyerId buyer, int64_t more) const;
  // Both give a refusal, or a Held with only its places.
  [[nodiscard]] api::Result choose_same_seats(const api::HoldPackage& command,
                                              const api::Best& best) const;
  api::Result try_part(api::BuyerId buyer, const api::Wish& wish);
  api::Held grant_package(api::BuyerId buyer, const std::vector<api::Wish>& wishes);
  // Of a live hold, if it is a package.
  void for_each_part(uint32_t hold, const std::function<void(Sale&, uint32_t)>& visit) const;
  void sell_parts(uint32_t hold, api::Order& order);
  [[nodiscard]] api::Refunded refund_parts(const api::Order& order) const;
  void note_in_package(api::OrderId id, api::Refunded refunded, api::ChangeKind kind);
  // In sale_changes.cpp.
  api::Result run(const api::ChangeOrder& asked);
  // This one or a live date, or else null.
  Sale* event_named(api::EventId event);
  // Comes first for each hold.
  api::Status note_replaced(api::BuyerId buyer, api::OrderRef replaces);
  [[nodiscard]] bool is_too_much(api::BuyerId buyer, int64_t more) const;
  [[nodiscard]] api::Status may_have(api::BuyerId buyer, int64_t more) const;
  api::Status may_take(const api::ChangeOrder& command, const api::Order& order);
  api::OrderChanged change(const api::ChangeOrder& command);
  api::OrderId pass_on(Order& old, const api::ChangeOrder& command);
  // In sale_corrections.cpp.
  api::Result run(const api::Amend& command);
  api::Result run(const api::AddSeats& command);
  api::Result run(const api::SetAside& command);
  api::Result run(const api::OpenChannel& command);
  api::Result run(const api::ErasePayload& command);
  api::Result run(const api::Block& command);
  api::Result run(const api::Unblock& command);
  api::Result run(const api::Pause& command);
  api::Result run(const api::Resume& command);
  api::Result run(const api::CancelEvent& command);
  api::Result run(const api::Archive& command);
  // In sale_reads.cpp.
  api::Result run(const api::ReadAvailability& command);
  api::Result run(const api::ReadSeatMap& command);
  api::Result run(const api::ReadManifest& command);
  api::Result run(const api::ReadHold& command);
  api::Result run(const api::ReadOrder& command);
  api::Result run(const api::FindOrder& command);
  api::Result run(const api::ReadBuyer& command);
  api::Result run(const api::ReadChanges& command);
  api::Result run(const api::ExportOrders& command);
  api::Result run(const api::ReadBlocks& command);
  api::Result run(const api::ReadSeat& command);
  // Of the series' hold, if this hold is a part of one. Otherwise 0.
  [[nodiscard]] uint32_t package_with(uint32_t part) const;

  // Between a count and the number that callers see. What is below the first counts as 0.
  [[nodiscard]] uint64_t shown(uint64_t count) const { return count == 0 ? 0 : base_ + count; }
  [[nodiscard]] uint64_t counted(uint64_t number) const { return number - std::min(number, base_); }
  // Orders' numbers ascend, but may have leapt.
  [[nodiscard]] size_t orders_through(api::OrderId id) const;
  [[nodiscard]] bool has_order(api::OrderId id) const {
    return orders_through(id) > 0 && order_at(id).info.id == id;
  }
  [[nodiscard]] api::OrderId next_order() const;

  [[nodiscard]] api::Result sold_out(uint32_t held) const;
  void end_hold(Hold& hold, api::Status why);
  [[nodiscard]] api::Result receipt_of(api::OrderId id) const;
  // An empty name finds the general sale. Null if there is none.
  [[nodiscard]] const Channel* channel_named(const std::string& name) const;
  [[nodiscard]] api::SaleState sale_state(const Channel& channel) const;
  [[nodiscard]] api::Status may_hold(const api::Places& places, const Channel* channel) const;
  api::Result grant(api::BuyerId buyer, const api::Places& places, const Channel& channel);
  // These five only do what has been decided.
  api::Held enter_hold(api::BuyerId buyer, const api::Places& places, const Channel& channel,
                       uint64_t hold_ms);
  void extend(uint32_t number, UnixMs deadline);
  void release(uint32_t number, const api::Places& freed);
  api::Order& sell(uint32_t number, const std::string& reference, Checksum payload);
  api::Refunded refund(Order& whole, const api::Places& freed, ChannelNumber to = 0);
  Order& order_at(api::OrderId id) { return orders_[orders_through(id) - 1]; }
  [[nodiscard]] const Order& order_at(api::OrderId id) const {
    return orders_[orders_through(id) - 1];
  }
  static api::Places kept_of(const api::Order& order);
  [[nodiscard]] uint32_t number_of(api::HoldId hold) const;
  [[nodiscard]] api::Status status_of(uint32_t hold_number) const;
  // Notes the change, which has the places.
  void give_back(api::BuyerId buyer, ChannelNumber channel, api::SeatState from,
                 const api::Change& change);
  [[nodiscard]] api::SeatRuns seats_where(
      const api::SeatRuns& runs, const std::function<bool(const Venue::Seat&)>& test) const;
  [[nodiscard]] api::SeatRuns all_seats() const {
    return {{0, static_cast<uint32_t>(venue_.seats().size())}};
  }
  [[nodiscard]] api::Revision revision() const { return shown(editions_.size() - 1); }
  [[nodiscard]] api::Money price_of(const api::Places& places, api::Revision at) const {
    return venue_.price(places, editions_[counted(at)].prices);
  }

  struct Selection {
    api::Status status = api::Status::kOk;
    api::SeatRuns named;
    api::SeatRuns in_areas;
    api::SeatRuns all;
  };
  Selection select(const api::SeatRuns& seats, const std::vector<api::Area>& areas,
                   std::vector<uint16_t> pools);
  [[nodiscard]] api::Covered cover(const api::SeatRuns& seats) const;
  // Its places, without the prices, terms and channels of the moment.
  api::Manifest& places();
  api::Manifest manifest();
  [[nodiscard]] bool may_revise(size_t times, size_t tiers) const;
  void revise(Edition edition);
  // Runs `change`, and notes what the general sale sees of it.
  void show(const std::function<void()>& change);
  void reblock(const api::SeatRuns& seats, const std::vector<uint16_t>& pools, bool blocked);
  void set_aside(const api::Channel& added);
  api::Result set_paused(bool paused);
  void note(api::Change change);

  api::EventId id_;
  const Kin& kin_;
  Seating seating_;
  bool only_trying_ = false;
  std::optional<std::pair<const Sale*, int64_t>> replaced_;  // Where, and how many places.
  // Once a refund has changed them.
  std::optional<std::vector<api::Channel>> channels_at_revision_;
  absl::flat_hash_map<uint32_t, Package> packages_;  // By their holds' numbers.
  uint64_t base_;
  Venue venue_;
  std::vector<Edition> editions_;  // By revision.
  size_t amendments_ = 0;          // The editions that differ from the one before.
  std::map<std::string, Channel> channels_;
  ChannelNumber channels_made_ = 0;
  std::optional<api::Manifest> places_;  // Unpacked when it is first needed.
  size_t added_bytes_ = 0;
  Bytes packed_manifest_;
  bool keep_feed_;
  Circumstances at_;
  bool paused_ = false;
  bool cancelled_ = false;
  bool frozen_ = false;    // A date goes by its series'.
  uint64_t still_ms_ = 0;  // All the time that aged no hold. It wraps for steps back.
  int64_t untold_ms_ = 0;  // The frozen part of that, since the holds last caught up.
  uint64_t holds_thawed_ = 0;
  const Disclosure& disclosure_;
  std::optional<List> list_;
  std::deque<Hold> holds_;  // By number less one, as are orders.
  std::deque<Order> orders_;
  absl::flat_hash_map<uint64_t, uint32_t> hold_numbers_;
  absl::flat_hash_map<std::string, api::OrderId> references_;
  absl::flat_hash_map<api::BuyerId, Buyer> buyers_;
  std::priority_queue<Deadline, std::vector<Deadline>, std::greater<>> deadlines_;
  std::vector<std::string> block_reasons_;  // One for each Block command.
  std::vector<uint32_t> block_of_seat_;     // Means something while the seat is blocked.
  std::map<uint16_t, std::string> pool_reasons_;
  api::Cursor cursor_ = 0;
  std::deque<api::Change> feed_;  // The newest kFeedRetention.
};

}  // namespace tessera::check
