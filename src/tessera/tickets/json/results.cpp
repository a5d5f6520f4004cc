#include "tessera/tickets/json/results.h"

#include <absl/strings/escaping.h>

#include <boost/json/monotonic_resource.hpp>
#include <boost/json/serialize.hpp>
#include <stdexcept>
#include <unordered_map>

#include "tessera/tickets/json/feed_receipt.h"
#include "tessera/tickets/json/manifest.h"
#include "tessera/tickets/json/waiting_list.h"

namespace tessera::json {
namespace {

constexpr size_t kFirstBlockBytes = 2 * kKiB;

constexpr std::array kSaleStates{"open", "not_open", "closed", "paused", "cancelled"};
constexpr std::array kChangeKinds{"held",     "extended", "released",  "expired", "sold",
                                  "refunded", "blocked",  "unblocked", "paused",  "resumed",
                                  "rewound",  "amended",  "erased",    "returned"};
constexpr std::array kRecordKinds{"purchased",   "refunded", "exchanged", "taken",
                                  "transferred", "received", "restored"};
constexpr std::array kSeatStates{"free", "held", "sold", "blocked"};
constexpr std::string_view kSeatLetters = "fhsb";
// The letters of the four seats in each value of a map's byte.
constexpr auto kLettersOfByte = [] {
  std::array<std::array<char, 4>, 256> letters{};
  for (size_t byte = 0; byte < letters.size(); ++byte) {
    for (size_t i = 0; i < 4; ++i) letters[byte][i] = kSeatLetters[byte >> 2 * i & 3];
  }
  return letters;
}();

void write_counts(Writer& out, const api::Counts& counts) {
  out["free"] = counts.free;
  out["held"] = counts.held;
  out["sold"] = counts.sold;
  out["blocked"] = counts.blocked;
}

template <class Named>
void put_counts(Writer& out, Name name, const std::vector<api::Counts>& all,
                const std::vector<Named>& named) {
  // The parts of a section have one name, and are shown as one.
  std::vector<std::pair<std::string_view, api::Counts>> sums;
  std::unordered_map<std::string_view, size_t> places;
  for (size_t at = 0; at < all.size(); ++at) {
    const auto [place, added] = places.try_emplace(named.at(at).name, sums.size());
    if (added) sums.emplace_back(place->first, api::Counts{});
    api::Counts& sum = sums[place->second].second;
    sum = {sum.free + all[at].free, sum.held + all[at].held, sum.sold + all[at].sold,
           sum.blocked + all[at].blocked};
  }
  out.objects(name, sums, [&](Writer& item, const auto& sum) {
    item["name"] = sum.first;
    write_counts(item, sum.second);
  });
}

// The event's labels, with the prices of one revision.
struct Labels {
  const api::SeatIndex& index;
  api::Revision revision;
};

void put_tier(Writer& out, uint16_t tier, Labels labels) {
  out["tier"] = labels.index.manifest().tiers[tier].name;
  out["price"] = labels.index.price_of(tier, labels.revision);
}

void write_label(Writer& item, const api::SeatLabel& label) {
  item["section"] = label.section;
  item["row"] = label.row;
  item["seat"] = label.seat;
}

void write_seat(Writer& item, api::SeatNumber seat, Labels labels) {
  write_label(item, labels.index.label_of(seat));
  put_tier(item, labels.index.tier_number_of(seat), labels);
}

void put_seats(Writer& out, const api::SeatRuns& seats, Labels labels) {
  if (api::count_of(seats) > api::kMaxSeats)
    throw std::out_of_range("more seats than an event can have");
  out.array("seats", [&] {
    for (const api::SeatRun run : seats) {
      for (uint32_t i = 0; i < run.count; ++i)
        out.element([&](Writer& item) { write_seat(item, run.first + i, labels); });
    }
  });
}

void put_standing(Writer& out, api::Standing standing, Labels labels) {
  if (standing.count == 0) return;
  const api::Pool& pool = labels.index.manifest().pools.at(standing.pool);
  out.object("standing", [&](Writer& item) {
    item["pool"] = pool.name;
    item["count"] = standing.count;
    put_tier(item, pool.tier, labels);
  });
}

void put_places(Writer& out, const api::Places& places, Labels labels) {
  put_seats(out, places.seats, labels);
  put_standing(out, places.standing, labels);
}

// A block can cover a whole stadium, so labels come only for as many seats as a hold can have.
void put_runs(Writer& out, const api::SeatRuns& seats, Labels labels) {
  out.objects("runs", seats, [](Writer& item, api::SeatRun run) {
    item["first"] = run.first;
    item["count"] = run.count;
  });
  if (api::count_of(seats) <= api::kMaxPlacesPerHold) put_seats(out, seats, labels);
}

void put_payload(Writer& out, ByteView payload) {
  if (payload.empty()) return;
  const std::string_view bytes = text_of(payload);
  if (utf8_prefix_size(bytes) == bytes.size()) out["payload"] = bytes;
  out["payload_base64"] = absl::Base64Escape({bytes.data(), bytes.size()});
}

class ResultWriter {
 public:
  ResultWriter(Stamp stamp, const api::SeatIndex* index, Neighbours* neighbours)
      : stamp_(stamp), index_(index), neighbours_(neighbours) {}

  void operator()(Writer& /*out*/, api::Status /*status*/) const {}

  void operator()(Writer& out, const api::Conflict& conflict) const {
    put_seats(out, conflict.seats, {index(), conflict.revision});
  }

  void operator()(Writer& out, const api::PartRefused& refused) const {
    out["part"] = event_text(refused.event);
    if (refused.status == api::Status::kConflict)
      put_seats(out, refused.conflict.seats, labels_of(refused.event, refused.conflict.revision));
  }

  void operator()(Writer& out, const api::Part& part) const {
    put_date(out, part.event);
    if (part.order != 0) out["order"] = order_text(part.order);
    if (count_of(part.places) > 0)
      put_places(out, part.places, labels_of(part.event, part.revision));
    out["total"] = part.total;
  }

  void operator()(Writer& out, const api::Unlisted& unlisted) const {
    write_unlisted(out, unlisted, index());
  }

  void operator()(Writer& out, const api::Held& held) const {
    out["hold"] = hold_letters(held.hold);
    put_places(out, held.places, {index(), held.revision});
    put_parts(out, held.parts);
    out["total"] = held.total;
    out["expires_at"] = time_letters(stamp_.time + held.expires_in_ms);
  }

  void operator()(Writer& out, const api::Extended& extended) const {
    out["expires_at"] = time_letters(stamp_.time + extended.expires_in_ms);
  }

  void operator()(Writer& out, const api::Purchased& purchased) const {
    out["order"] = order_text(purchased.order);
    put_parts(out, purchased.parts);
    out["total"] = purchased.total;
    if (purchased.refunded.places > 0)
      out.object("refunded", [&](Writer& inner) { (*this)(inner, purchased.refunded); });
  }

  void operator()(Writer& out, const api::OrderChanged& changed) const {
    out["charged"] = changed.charged;
    out["repaid"] = changed.repaid;
    out["difference"] = changed.difference();
    if (changed.taken.order != 0)
      out.object("taken", [&](Writer& inner) { write_order_ref(inner, changed.taken); });
    if (changed.passed != 0)
      out.object("passed", [&](Writer& inner) { write_order_ref(inner, {0, changed.passed}); });
  }

  void operator()(Writer& out, const api::OrderRefunded& refunded) const {
    out["order"] = order_text(refunded.order);
  }

  void operator()(Writer& out, const api::Refunded& refunded) const {
    out["places"] = refunded.places;
    out["amount"] = refunded.amount;
  }

  void operator()(Writer& out, const api::Availability& availability) const {
    const api::Manifest& manifest = index().manifest();
    out["sale"] = kSaleStates.at(static_cast<size_t>(availability.sale));
    out.object("terms", [&](Writer& inner) { write_terms(inner, manifest.terms); });
    out.object("total", [&](Writer& inner) { write_counts(inner, availability.total); });
    put_counts(out, "sections", availability.sections, manifest.sections);
    put_counts(out, "tiers", availability.tiers, manifest.tiers);
    put_counts(out, "pools", availability.pools, manifest.pools);
    out["revision"] = availability.revision;
    out.objects("channels", availability.channels,
                [](Writer& item, const api::ChannelStock& channel) {
                  item["name"] = channel.name;
                  item["sale"] = kSaleStates.at(static_cast<size_t>(channel.sale));
                  item["free"] = channel.free;
                });
    if (availability.dates.empty()) return;
    out.objects("dates", availability.dates, [this](Writer& item, const api::DateStock& date) {
      put_date(item, date.event);
      item["sale"] = kSaleStates.at(static_cast<size_t>(date.sale));
      write_counts(item, date.total);
    });
  }

  void operator()(Writer& out, const api::SeatMap& map) const {
    if (map.seat_count > 4 * map.states.size()) throw std::out_of_range("a seat map is cut short");
    out["cursor"] = std::to_string(map.cursor);
    out["revision"] = map.revision;
    std::string states(4 * map.states.size(), ' ');
    char* letters = states.data();
    for (const uint8_t byte : map.states)
      letters = std::copy_n(kLettersOfByte[byte].data(), 4, letters);
    out["states"] = std::string_view(states).substr(0, map.seat_count);
    put_counts(out, "pools", map.pools, index().manifest().pools);
  }

  // The index is that manifest, unpacked.
  void operator()(Writer& out, const api::PackedManifest& /*packed*/) const {
    out.object("manifest", [&](Writer& inner) { write_manifest(inner, index().manifest()); });
  }

  void operator()(Writer& out, const api::HoldInfo& hold) const { write_hold(out, hold, index()); }

  void operator()(Writer& out, const api::Order& order) const {
    write_order_ref(out, {0, order.id});
    out["buyer"] = std::to_string(order.buyer);
    const std::string reference = utf8_only(order.reference);
    out["reference"] = reference;
    if (reference != order.reference) out["reference_base64"] = absl::Base64Escape(order.reference);
    out["purchased_at"] = time_letters(order.time);
    put_places(out, order.places, {index(), order.revision});
    put_parts(out, order.lineage.parts);
    out["total"] = order.total;
    out.object("refunded", [&](Writer& refunded) {
      put_places(refunded, order.refunded, {index(), order.revision});
      refunded["total"] = order.refunded_total;
    });
    put_lineage(out, order.lineage, {index(), order.revision});
    put_payload(out, order.payload);
    if (order.payload_erased) out["erased"] = true;
  }

  void operator()(Writer& out, const api::BuyerInfo& buyer) const {
    out["places"] = buyer.places;
    out.objects("holds", buyer.holds, *this);
    out.texts("orders", buyer.orders, order_text);
  }

  void operator()(Writer& out, const api::OrderPage& page) const {
    out.objects("orders", page.orders, *this);
    if (!page.orders.empty()) out["next"] = order_text(page.orders.back().id);
    out["seen"] = std::to_string(page.seen);
  }

  void operator()(Writer& out, const api::FeedRecord& record) const {
    if (record.event != api::kCatalogue) write_event(out, record.event);
    out["id"] = std::to_string(record.id);
    out["previous"] = std::to_string(record.previous);
    out["kind"] = kRecordKinds.at(static_cast<size_t>(record.kind));
    if (record.kind == api::RecordKind::kRestored) return;
    out["time"] = time_letters(record.time);
    const api::SeatIndex& labels = neighbours_->labels(record.event, record.order.revision);
    const ResultWriter in_event(stamp_, &labels, neighbours_);
    out.object("order", [&](Writer& inner) { in_event(inner, record.order); });
  }

  void operator()(Writer& out, const api::FeedPage& page) const {
    if (neighbours_ == nullptr) throw std::invalid_argument("a feed needs its events' labels");
    out.objects("records", page.records, *this);
    out.texts("unread_groups", page.unread_groups);
    out["receipt"] = receipt_text(page.receipt);
  }

  void operator()(Writer& out, const api::ConsumerList& list) const {
    size_t place = 0;
    out.objects("consumers", list.consumers, [&](Writer& item, const api::Consumer& consumer) {
      item["name"] = consumer.name;
      if (list.lags.empty()) return;
      const api::Lag lag = list.lags.at(place++);
      item["unread_records"] = lag.records;
      if (lag.oldest != 0) item["oldest_unread"] = time_letters(lag.oldest);
    });
    out.texts("unread_groups", list.unread_groups);
  }

  void operator()(Writer& out, const api::FeedUnread& unread) const {
    out["consumer"] = unread.consumer;
  }

  void operator()(Writer& out, const api::ChangePage& page) const {
    api::Cursor cursor = page.next - page.changes.size();
    out.objects("changes", page.changes, [&](Writer& item, const api::Change& change) {
      write_change(item, change, ++cursor, index());
    });
    out["next"] = std::to_string(page.next);
  }

  void operator()(Writer& out, const api::BlockPage& page) const {
    out.objects("blocks", page.runs, [&](Writer& item, const api::BlockedRun& run) {
      put_runs(item, {run.seats}, {index(), page.revision});
      item["reason"] = run.reason;
    });
    out.objects("pools", page.pools, [&](Writer& item, const api::BlockedPool& blocked) {
      item["pool"] = index().manifest().pools.at(blocked.pool).name;
      item["reason"] = blocked.reason;
    });
    if (page.runs.empty()) return;
    const api::SeatRun last = page.runs.back().seats;
    out["next"] = std::to_string(last.first + last.count);
  }

  void operator()(Writer& out, const api::Amended& amended) const {
    out["revision"] = amended.revision;
    out["added_seats"] = amended.seats;
    out["added_standing"] = amended.standing;
  }

  void operator()(Writer& out, const api::Covered& covered) const {
    out["places"] = covered.places;
    out["taken"] = covered.taken;
  }

  void operator()(Writer& out, const api::EventEntry& entry) const {
    write_event(out, entry.event);
    out["name"] = entry.name;
    out["group"] = entry.group();
    out["expected_demand"] = entry.expected_demand;
    out["archived"] = entry.retired;
    if (api::is_series(entry.event)) out["is_series"] = true;
  }

  void operator()(Writer& out, const api::EventPage& page) const {
    out.objects("events", page.events, *this);
    if (!page.events.empty()) out["next"] = event_text(page.events.back().event);
  }

  void operator()(Writer& out, const api::Placement& placement) const {
    out["group"] = placement.group;
    out["pinned"] = placement.pinned;
    if (placement.bound_for) out["moving_to"] = *placement.bound_for;
    if (placement.problem != api::MoveProblem::kNone)
      out["problem"] = meaning_of(placement.problem);
  }

  void operator()(Writer& out, const api::SoldOut& sold_out) const {
    out["may_return"] = sold_out.may_return;
  }

  void operator()(Writer& out, const api::FreezeInfo& freeze) const {
    out["frozen"] = freeze.frozen;
  }

  void operator()(Writer& out, const api::SeatInfo& seat) const {
    write_label(out, index().label_of(seat.seat));
    out["state"] = kSeatStates.at(static_cast<size_t>(seat.state));
    if (seat.state == api::SeatState::kHeld) {
      out["buyer"] = std::to_string(seat.buyer);
      out["hold"] = hold_letters(seat.hold);
      out["in_package"] = seat.in_package;
      out["expires_at"] = time_letters(seat.deadline);
    } else if (seat.state == api::SeatState::kSold) {
      out["buyer"] = std::to_string(seat.buyer);
      out["order"] = order_text(seat.order);
      out["reference"] = seat.reference;
    }
  }

  void operator()(Writer& out, const api::ListInfo& list) const { write_list(out, list); }
  void operator()(Writer& out, const api::ListEntry& entry) const {
    write_entry(out, entry, index());
  }
  void operator()(Writer& out, const api::Offer& offer) const { write_offer(out, offer, index()); }

  void operator()(Writer& out, const api::EntryPage& page) const {
    out.objects("entries", page.entries, *this);
    out["next"] = std::to_string(page.next);
  }

  void operator()(Writer& out, const api::OfferPage& page) const {
    out.objects("offers", page.offers, *this);
    out["next"] = std::to_string(page.next);
  }

  // These stay inside the clients and the replicas.
  template <api::OneOf<api::Elsewhere, api::Located, api::GroupInfo, api::StepTaken> T>
  void operator()(Writer& /*out*/, const T& /*result*/) const {}

 private:
  [[nodiscard]] const api::SeatIndex& index() const {
    if (index_ == nullptr)
      throw std::runtime_error("the answer is not of the kind that was asked for");
    return *index_;
  }

  [[nodiscard]] Labels labels_of(api::EventId event, api::Revision revision) const {
    if (neighbours_ == nullptr) throw std::runtime_error("the answer has another event's places");
    return {neighbours_->labels(event, revision), revision};
  }
  void put_date(Writer& out, api::EventId date) const {
    out["event"] = event_text(date);
    if (neighbours_ == nullptr) return;
    const auto known = neighbours_->names.find(date);
    if (known != neighbours_->names.end()) out["name"] = known->second;
  }

  void write_order_ref(Writer& out, api::OrderRef ref) const {
    if (ref.event != 0) put_date(out, ref.event);
    out["order"] = order_text(ref.order);
    out["version"] = api::version_of(ref.order);
  }

  void put_lineage(Writer& out, const api::Lineage& lineage, Labels labels) const {
    if (lineage.package != 0) out["package"] = order_text(lineage.package);
    if (!lineage.package_reference.empty()) out["package_reference"] = lineage.package_reference;
    if (lineage.from.order != 0)
      out.object(lineage.received ? Name("passed_from") : Name("replaces"),
                 [&](Writer& inner) { write_order_ref(inner, lineage.from); });
    if (count_of(lineage.passed) == 0) return;
    out.object("passed", [&](Writer& passed) {
      put_places(passed, lineage.passed, labels);
      passed["total"] = lineage.passed_total;
    });
  }

  void put_parts(Writer& out, const std::vector<api::Part>& parts) const {
    if (!parts.empty()) out.objects("parts", parts, *this);
  }

  Stamp stamp_;
  const api::SeatIndex* index_;
  Neighbours* neighbours_;
};

}  // namespace

Object make_object() {
  Object object(
      boost::json::make_shared_resource<boost::json::monotonic_resource>(kFirstBlockBytes));
  object.reserve(8);
  return object;
}

void write_event(Writer& out, api::EventId event) {
  out["event"] = event_text(event);
  if (api::is_date(event)) out["series"] = event_text(api::tenant_of(event));
}

void write_stamp(Writer& out, Stamp stamp) {
  out["position"] = std::to_string(stamp.position);
  out["time"] = time_letters(stamp.time);
}

void write_result(Writer& out, const api::Result& result, Stamp stamp, const api::SeatIndex* index,
                  Neighbours* neighbours) {
  std::visit([&](const auto& held) { ResultWriter(stamp, index, neighbours)(out, held); }, result);
  write_stamp(out, stamp);
}

void write_hold(Writer& out, const api::HoldInfo& hold, const api::SeatIndex& index) {
  out["hold"] = hold_letters(hold.hold);
  out["buyer"] = std::to_string(hold.buyer);
  put_places(out, hold.places, {index, hold.revision});
  out["total"] = hold.total;
  out["expires_at"] = time_letters(hold.deadline);
}

void write_change(Writer& out, const api::Change& change, api::Cursor cursor,
                  const api::SeatIndex& index) {
  out["cursor"] = std::to_string(cursor);
  out["kind"] = kChangeKinds.at(static_cast<size_t>(change.kind));
  out["time"] = time_letters(change.time);
  put_runs(out, change.places.seats, {index, change.revision});
  put_standing(out, change.places.standing, {index, change.revision});
  if (change.kind == api::ChangeKind::kAmended) out["revision"] = change.revision;
  if (change.hold_number != 0) out["hold_number"] = std::to_string(change.hold_number);
  if (change.order != 0) out["order"] = order_text(change.order);
  if (change.deadline != 0) out["expires_at"] = time_letters(change.deadline);
  if (change.rewound_ms != 0)
    out.named(change.kind == api::ChangeKind::kReturned ? "returned_ms" : "rewound_ms") =
        change.rewound_ms;
}

std::string to_text(const Object& object) { return boost::json::serialize(object); }

}  // namespace tessera::json
