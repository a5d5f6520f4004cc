// What it takes to write a result: labels, names and time.
#include <set>

#include "tessera/tickets/json/results.h"

namespace tessera::json {
namespace {

// Writing an item takes on the order of a microsecond.
constexpr size_t kManyItems = 1000;

template <class T>
size_t count_items(const T& part) {
  const auto sum = [](const auto& items) {
    size_t count = items.size();
    for (const auto& item : items) count += count_items(item);
    return count;
  };
  if constexpr (api::OneOf<T, api::Conflict>) return api::count_of(part.seats);
  if constexpr (api::OneOf<T, api::BlockedRun>) return part.seats.count;
  if constexpr (api::OneOf<T, api::HoldInfo, api::Change, api::Part, api::Offer>)
    return api::count_of(part.places);
  if constexpr (api::OneOf<T, api::Order>) {
    return api::count_of(part.places) + part.payload.size() / 128 + part.lineage.parts.size();
  }
  if constexpr (api::OneOf<T, api::Availability>) return part.sections.size() + part.dates.size();
  if constexpr (api::OneOf<T, api::SeatMap>) return part.seat_count / 256;
  if constexpr (api::OneOf<T, api::PackedManifest>) return kManyItems + 1 + part.bytes.size() / 64;
  if constexpr (api::OneOf<T, api::Held>) return sum(part.parts);
  if constexpr (api::OneOf<T, api::BuyerInfo>) return sum(part.holds);
  if constexpr (api::OneOf<T, api::OrderPage>) return sum(part.orders);
  if constexpr (api::OneOf<T, api::FeedRecord>) return count_items(part.order);
  if constexpr (api::OneOf<T, api::FeedPage>) return sum(part.records);
  if constexpr (api::OneOf<T, api::ChangePage>) return sum(part.changes);
  if constexpr (api::OneOf<T, api::ListEntry>) return part.hold ? count_items(*part.hold) : 0;
  if constexpr (api::OneOf<T, api::EntryPage>) return sum(part.entries);
  if constexpr (api::OneOf<T, api::OfferPage>) return sum(part.offers);
  if constexpr (api::OneOf<T, api::BlockPage>) return sum(part.runs);
  return 0;
}

}  // namespace

bool has_labels(const api::Result& result) {
  return std::visit(
      []<class T>(const T&) {
        return !api::OneOf<T, api::Status, api::Extended, api::Purchased, api::Refunded,
                           api::OrderRefunded, api::OrderChanged, api::Amended, api::Covered,
                           api::EventEntry, api::EventPage, api::Placement, api::FeedPage,
                           api::ConsumerList, api::FeedUnread, api::SoldOut, api::FreezeInfo,
                           api::ListInfo>;
      },
      result);
}

std::vector<std::pair<api::EventId, api::Revision>> neighbours_in(const api::Result& result) {
  std::vector<std::pair<api::EventId, api::Revision>> needed;
  if (const auto* held = std::get_if<api::Held>(&result)) {
    for (const api::Part& part : held->parts) needed.emplace_back(part.event, part.revision);
  }
  if (const auto* refused = std::get_if<api::PartRefused>(&result);
      refused != nullptr && refused->status == api::Status::kConflict) {
    needed.emplace_back(refused->event, refused->conflict.revision);
  }
  if (const auto* page = std::get_if<api::FeedPage>(&result)) {
    for (const api::FeedRecord& record : page->records) {
      if (record.kind == api::RecordKind::kRestored) continue;
      if (needed.empty() || needed.back().first != record.event)
        needed.emplace_back(record.event, 0);
      needed.back().second = std::max(needed.back().second, record.order.revision);
    }
  }
  return needed;
}

std::vector<api::EventId> dates_in(const api::Result& result) {
  std::set<api::EventId> dates;
  const auto add = [&](const auto& items) {
    for (const auto& item : items) dates.insert(item.event);
  };
  if (const auto* stock = std::get_if<api::Availability>(&result)) add(stock->dates);
  if (const auto* held = std::get_if<api::Held>(&result)) add(held->parts);
  if (const auto* purchased = std::get_if<api::Purchased>(&result)) add(purchased->parts);
  if (const auto* order = std::get_if<api::Order>(&result)) {
    add(order->lineage.parts);
    if (api::is_date(order->lineage.from.event)) dates.insert(order->lineage.from.event);
  }
  return {dates.begin(), dates.end()};
}

api::ListEvents listing_of(const std::vector<api::EventId>& dates) {
  static_assert(api::kMaxDates <= api::kMaxItemsPerPage);
  const uint64_t span = api::serial_of(dates.back()) - api::serial_of(dates.front()) + 1;
  return {.after = dates.front() - 1,
          .limit = static_cast<uint32_t>(std::min<uint64_t>(span, api::kMaxDates))};
}

size_t items_in(const api::Result& result) {
  return std::visit([](const auto& held) { return count_items(held); }, result);
}

bool is_large(const api::Result& result) { return items_in(result) > kManyItems; }

}  // namespace tessera::json
