#include "tessera/tickets/json/results.h"

#include <absl/strings/escaping.h>

#include <boost/json/monotonic_resource.hpp>
#include <boost/json/serialize.hpp>
#include <stdexcept>
#include <unordered_map>

#include "tessera/tickets/api/command.h"
#include "tessera/tickets/json/build.h"
#include "tessera/tickets/json/manifest.h"

namespace tessera::json {
namespace {

constexpr size_t kFirstBlockBytes = 2 * kKiB;
// Writing an item takes on the order of a microsecond.
constexpr size_t kManyItems = 1000;

constexpr std::array kSaleStates{"open", "not_open", "closed", "paused"};
constexpr std::array kChangeKinds{"held",     "extended", "released",  "expired", "sold",
                                  "refunded", "blocked",  "unblocked", "paused",  "resumed",
                                  "rewound",  "amended",  "erased",    "returned"};
constexpr std::string_view kSeatLetters = "fhsb";
// The letters of the four seats in each value of a map's byte.
constexpr auto kLettersOfByte = [] {
  std::array<std::array<char, 4>, 256> letters{};
  for (size_t byte = 0; byte < letters.size(); ++byte) {
    for (size_t i = 0; i < 4; ++i) letters[byte][i] = kSeatLetters[byte >> 2 * i & 3];
  }
  return letters;
}();

void write_counts(Object& out, const api::Counts& counts) {
  out["free"] = counts.free;
  out["held"] = counts.held;
  out["sold"] = counts.sold;
  out["blocked"] = counts.blocked;
}

template <class Named>
void put_counts(Object& out, std::string_view name, const std::vector<api::Counts>& all,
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
  put_objects(out, name, sums, [&](Object& item, const auto& sum) {
    item["name"] = utf8_only(sum.first);
    write_counts(item, sum.second);
  });
}

// The event's labels, with the prices of one revision.
struct Labels {
  const api::SeatIndex& index;
  api::Revision revision;
};

void put_tier(Object& out, uint16_t tier, Labels labels) {
  out["tier"] = utf8_only(labels.index.manifest().tiers[tier].name);
  out["price"] = labels.index.price_of(tier, labels.revision);
}

void put_seats(Object& out, const api::SeatRuns& seats, Labels labels) {
  put_objects(out, "seats", api::numbers_of(seats), [&](Object& item, api::SeatNumber seat) {
    const api::SeatLabel label = labels.index.label_of(seat);
    item.reserve(5);
    item["section"] = utf8_only(label.section);
    item["row"] = utf8_only(label.row);
    item["seat"] = utf8_only(label.seat);
    put_tier(item, labels.index.tier_number_of(seat), labels);
  });
}

void put_standing(Object& out, api::Standing standing, Labels labels) {
  if (standing.count == 0) return;
  const api::Pool& pool = labels.index.manifest().pools.at(standing.pool);
  Object& item = out["standing"].emplace_object();
  item["pool"] = utf8_only(pool.name);
  item["count"] = standing.count;
  put_tier(item, pool.tier, labels);
}

void put_places(Object& out, const api::Places& places, Labels labels) {
  put_seats(out, places.seats, labels);
  put_standing(out, places.standing, labels);
}

// A block can cover a whole stadium, so labels come only for as many seats as a hold can have.
void put_runs(Object& out, const api::SeatRuns& seats, Labels labels) {
  put_objects(out, "runs", seats, [](Object& item, api::SeatRun run) {
    item["first"] = run.first;
    item["count"] = run.count;
  });
  if (api::count_of(seats) <= api::kMaxPlacesPerHold) put_seats(out, seats, labels);
}

void put_payload(Object& out, ByteView payload) {
  if (payload.empty()) return;
  const std::string_view bytes = text_of(payload);
  if (utf8_prefix_size(bytes) == bytes.size()) out["payload"] = bytes;
  out["payload_base64"] = absl::Base64Escape({bytes.data(), bytes.size()});
}

class ResultWriter {
 public:
  ResultWriter(Stamp stamp, const api::SeatIndex* index) : stamp_(stamp), index_(index) {}

  void operator()(Object& /*out*/, api::Status /*status*/) const {}

  void operator()(Object& out, const api::Conflict& conflict) const {
    put_seats(out, conflict.seats, {index(), conflict.revision});
  }

  void operator()(Object& out, const api::Unlisted& unlisted) const {
    write_unlisted(out, unlisted, index());
  }

  void operator()(Object& out, const api::Held& held) const {
    out["hold"] = hold_text(held.hold);
    put_places(out, held.places, {index(), held.revision});
    out["total"] = held.total;
    out["expires_at"] = time_text(stamp_.time + held.expires_in_ms);
  }

  void operator()(Object& out, const api::Extended& extended) const {
    out["expires_at"] = time_text(stamp_.time + extended.expires_in_ms);
  }

  void operator()(Object& out, const api::Purchased& purchased) const {
    out["order"] = order_text(purchased.order);
    out["total"] = purchased.total;
    if (purchased.refunded.places > 0)
      (*this)(out["refunded"].emplace_object(), purchased.refunded);
  }

  void operator()(Object& out, const api::OrderRefunded& refunded) const {
    out["order"] = order_text(refunded.order);
  }

  void operator()(Object& out, const api::Refunded& refunded) const {
    out["places"] = refunded.places;
    out["amount"] = refunded.amount;
  }

  void operator()(Object& out, const api::Availability& availability) const {
    const api::Manifest& manifest = index().manifest();
    out["sale"] = kSaleStates.at(static_cast<size_t>(availability.sale));
    write_terms(out["terms"].emplace_object(), manifest.terms);
    write_counts(out["total"].emplace_object(), availability.total);
    put_counts(out, "sections", availability.sections, manifest.sections);
    put_counts(out, "tiers", availability.tiers, manifest.tiers);
    put_counts(out, "pools", availability.pools, manifest.pools);
    out["revision"] = availability.revision;
    put_objects(out, "channels", availability.channels,
                [](Object& item, const api::ChannelStock& channel) {
                  item["name"] = utf8_only(channel.name);
                  item["sale"] = kSaleStates.at(static_cast<size_t>(channel.sale));
                  item["free"] = channel.free;
                });
  }

  void operator()(Object& out, const api::SeatMap& map) const {
    if (map.seat_count > 4 * map.states.size()) throw std::out_of_range("a seat map is cut short");
    out["cursor"] = std::to_string(map.cursor);
    out["revision"] = map.revision;
    boost::json::string& states = out["states"].emplace_string();
    states.resize(4 * map.states.size());
    char* letters = states.data();
    for (const uint8_t byte : map.states)
      letters = std::copy_n(kLettersOfByte[byte].data(), 4, letters);
    states.resize(map.seat_count);
    put_counts(out, "pools", map.pools, index().manifest().pools);
  }

  // The index is that manifest, unpacked.
  void operator()(Object& out, const api::PackedManifest& /*packed*/) const {
    write_manifest(out["manifest"].emplace_object(), index().manifest());
  }

  void operator()(Object& out, const api::HoldInfo& hold) const {
    out["hold"] = hold_text(hold.hold);
    out["buyer"] = std::to_string(hold.buyer);
    put_places(out, hold.places, {index(), hold.revision});
    out["total"] = hold.total;
    out["expires_at"] = time_text(hold.deadline);
  }

  void operator()(Object& out, const api::Order& order) const {
    out["order"] = order_text(order.id);
    out["buyer"] = std::to_string(order.buyer);
    const std::string reference = utf8_only(order.reference);
    out["reference"] = reference;
    if (reference != order.reference) out["reference_base64"] = absl::Base64Escape(order.reference);
    out["purchased_at"] = time_text(order.time);
    put_places(out, order.places, {index(), order.revision});
    out["total"] = order.total;
    Object& refunded = out["refunded"].emplace_object();
    put_places(refunded, order.refunded, {index(), order.revision});
    refunded["total"] = order.refunded_total;
    put_payload(out, order.payload);
    if (order.payload_erased) out["erased"] = true;
  }

  void operator()(Object& out, const api::BuyerInfo& buyer) const {
    out["places"] = buyer.places;
    put_objects(out, "holds", buyer.holds, *this);
    Array& orders = out["orders"].emplace_array();
    for (const api::OrderId order : buyer.orders) orders.emplace_back(order_text(order));
  }

  void operator()(Object& out, const api::OrderPage& page) const {
    put_objects(out, "orders", page.orders, *this);
    if (!page.orders.empty()) out["next"] = order_text(page.orders.back().id);
    out["seen"] = std::to_string(page.seen);
  }

  void operator()(Object& out, const api::ChangePage& page) const {
    api::Cursor cursor = page.next - page.changes.size();
    put_objects(out, "changes", page.changes, [&](Object& item, const api::Change& change) {
      write_change(item, change, ++cursor, index());
    });
    out["next"] = std::to_string(page.next);
  }

  void operator()(Object& out, const api::BlockPage& page) const {
    put_objects(out, "blocks", page.runs, [&](Object& item, const api::BlockedRun& run) {
      put_runs(item, {run.seats}, {index(), page.revision});
      item["reason"] = utf8_only(run.reason);
    });
    put_objects(out, "pools", page.pools, [&](Object& item, const api::BlockedPool& blocked) {
      item["pool"] = utf8_only(index().manifest().pools.at(blocked.pool).name);
      item["reason"] = utf8_only(blocked.reason);
    });
    if (page.runs.empty()) return;
    const api::SeatRun last = page.runs.back().seats;
    out["next"] = std::to_string(last.first + last.count);
  }

  void operator()(Object& out, const api::Amended& amended) const {
    out["revision"] = amended.revision;
    out["added_seats"] = amended.seats;
    out["added_standing"] = amended.standing;
  }

  void operator()(Object& out, const api::Covered& covered) const {
    out["places"] = covered.places;
    out["taken"] = covered.taken;
  }

  void operator()(Object& out, const api::EventEntry& entry) const {
    out["event"] = event_text(entry.event);
    out["name"] = utf8_only(entry.name);
    out["group"] = entry.group();
    out["expected_demand"] = entry.expected_demand;
    out["archived"] = entry.retired;
  }

  void operator()(Object& out, const api::EventPage& page) const {
    put_objects(out, "events", page.events, *this);
    if (!page.events.empty()) out["next"] = event_text(page.events.back().event);
  }

  void operator()(Object& out, const api::Placement& placement) const {
    out["group"] = placement.group;
    out["pinned"] = placement.pinned;
    if (placement.bound_for) out["moving_to"] = *placement.bound_for;
    if (placement.problem != api::MoveProblem::kNone)
      out["problem"] = meaning_of(placement.problem);
  }

  // These stay inside the clients and the replicas.
  template <api::OneOf<api::Elsewhere, api::Located, api::GroupInfo, api::StepTaken> T>
  void operator()(Object& /*out*/, const T& /*result*/) const {}

 private:
  [[nodiscard]] const api::SeatIndex& index() const {
    if (index_ == nullptr)
      throw std::runtime_error("the answer is not of the kind that was asked for");
    return *index_;
  }

  Stamp stamp_;
  const api::SeatIndex* index_;
};

template <class T>
size_t count_items(const T& part) {
  const auto sum = [](const auto& items) {
    size_t count = items.size();
    for (const auto& item : items) count += count_items(item);
    return count;
  };
  if constexpr (api::OneOf<T, api::Conflict>) return api::count_of(part.seats);
  if constexpr (api::OneOf<T, api::BlockedRun>) return part.seats.count;
  if constexpr (api::OneOf<T, api::HoldInfo, api::Change>) return api::count_of(part.places);
  if constexpr (api::OneOf<T, api::Order>) {
    return api::count_of(part.places) + part.payload.size() / 128;
  }
  if constexpr (api::OneOf<T, api::Availability>) return part.sections.size();
  if constexpr (api::OneOf<T, api::SeatMap>) return part.seat_count / 256;
  if constexpr (api::OneOf<T, api::PackedManifest>) return kManyItems + 1 + part.bytes.size() / 64;
  if constexpr (api::OneOf<T, api::BuyerInfo>) return sum(part.holds);
  if constexpr (api::OneOf<T, api::OrderPage>) return sum(part.orders);
  if constexpr (api::OneOf<T, api::ChangePage>) return sum(part.changes);
  if constexpr (api::OneOf<T, api::BlockPage>) return sum(part.runs);
  return 0;
}

}  // namespace

Object make_object() {
  Object object(
      boost::json::make_shared_resource<boost::json::monotonic_resource>(kFirstBlockBytes));
  object.reserve(8);
  return object;
}

void write_stamp(Object& out, Stamp stamp) {
  out["position"] = std::to_string(stamp.position);
  out["time"] = time_text(stamp.time);
}

void write_result(Object& out, const api::Result& result, Stamp stamp,
                  const api::SeatIndex* index) {
  std::visit([&](const auto& held) { ResultWriter(stamp, index)(out, held); }, result);
  write_stamp(out, stamp);
}

void write_change(Object& out, const api::Change& change, api::Cursor cursor,
                  const api::SeatIndex& index) {
  out["cursor"] = std::to_string(cursor);
  out["kind"] = kChangeKinds.at(static_cast<size_t>(change.kind));
  out["time"] = time_text(change.time);
  put_runs(out, change.places.seats, {index, change.revision});
  put_standing(out, change.places.standing, {index, change.revision});
  if (change.kind == api::ChangeKind::kAmended) out["revision"] = change.revision;
  if (change.hold_number != 0) out["hold_number"] = std::to_string(change.hold_number);
  if (change.order != 0) out["order"] = order_text(change.order);
  if (change.deadline != 0) out["expires_at"] = time_text(change.deadline);
  if (change.rewound_ms != 0)
    out[change.kind == api::ChangeKind::kReturned ? "returned_ms" : "rewound_ms"] =
        change.rewound_ms;
}

bool has_labels(const api::Result& result) {
  return std::visit(
      []<class T>(const T&) {
        return !api::OneOf<T, api::Status, api::Extended, api::Purchased, api::Refunded,
                           api::OrderRefunded, api::Amended, api::Covered, api::EventEntry,
                           api::EventPage, api::Placement>;
      },
      result);
}

size_t items_in(const api::Result& result) {
  return std::visit([](const auto& held) { return count_items(held); }, result);
}

bool is_large(const api::Result& result) { return items_in(result) > kManyItems; }

std::string to_text(const Object& object) { return boost::json::serialize(object); }

}  // namespace tessera::json
