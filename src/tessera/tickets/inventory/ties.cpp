#include "tessera/tickets/inventory/ties.h"

#include "tessera/tickets/inventory/event_state.h"
#include "tessera/tickets/inventory/runs.h"
#include "tessera/tickets/inventory/tables.h"

namespace tessera::inventory {
namespace {

template <class Map>
void write_map(Writer& image, const Map& map) {
  std::vector<std::pair<typename Map::key_type, const typename Map::mapped_type*>> sorted;
  sorted.reserve(map.size());
  for (const auto& [key, value] : map) sorted.emplace_back(key, &value);
  std::ranges::sort(sorted);
  image.put(map.size());
  for (const auto& [key, value] : sorted) image.put(key, *value);
}

template <class Map>
void read_map(Reader& image, Map& map) {
  for (auto left = read_stored<size_t>(image, "an event's ties"); left > 0; --left) {
    const auto key = read_stored<typename Map::key_type>(image, "an event's ties");
    map.emplace(key, read_stored<typename Map::mapped_type>(image, "an event's ties"));
  }
}

template <class Map>
const typename Map::mapped_type* entry_in(const Map& map, uint64_t key) {
  const auto found = map.find(key);
  return found == map.end() ? nullptr : &found->second;
}

}  // namespace

void Ties::set_bond(HoldNumber hold, Bond bond) {
  const unsigned change = static_cast<unsigned>(bond) ^ static_cast<unsigned>(bond_of(hold));
  if (change == 0) return;
  live_offers += int{bond == Bond::kOffer} - int{bond_of(hold) == Bond::kOffer};
  if (bonds.size() <= hold / 4) bonds.resize(hold / 4 + 1);
  bonds[hold / 4] ^= change << (hold % 4 * 2);
}

void Ties::write_image(Writer& image) const {
  write_map(image, packages);
  write_map(image, lineages);
  image.put(bonds, listed_channels, cancelled, still_since);
}

void Ties::read_image(Reader& image) {
  read_map(image, packages);
  read_map(image, lineages);
  expect_intact(image.get(bonds, listed_channels, cancelled, still_since), "an event's ties");
  for (HoldNumber hold = 0; hold < 4 * bonds.size(); ++hold)
    live_offers += bond_of(hold) == Bond::kOffer ? 1 : 0;
}

Ties& EventState::ties() {
  if (!ties_) ties_ = std::make_unique<Ties>();
  return *ties_;
}

const Package* EventState::package_of(HoldNumber hold) const {
  return ties_ ? entry_in(ties_->packages, hold) : nullptr;
}

const api::Lineage& EventState::lineage_of(OrderNumber order) const {
  static const api::Lineage kNone;
  const api::Lineage* lineage = ties_ ? entry_in(ties_->lineages, order) : nullptr;
  return lineage != nullptr ? *lineage : kNone;
}

void EventState::join(Series& series) {
  ties().series = &series;
  buyers_.for_each([&](const Buyer& buyer) { series.count(buyer.id, buyer.places); });
}

void EventState::leave_series() {
  Series* series = std::exchange(ties().series, nullptr);
  buyers_.for_each([&](const Buyer& buyer) { series->count(buyer.id, -int64_t{buyer.places}); });
}

bool EventState::passes_series_limit(api::BuyerId buyer, int64_t change) const {
  const Series* all = series();
  if (all == nullptr) return false;
  const uint32_t limit = all->own->newest().terms.max_per_buyer;
  return limit != 0 && all->places_of(buyer) + change > limit;
}

void EventState::untie(HoldNumber hold, Fate fate) {
  ties_->set_bond(hold, Bond::kNone);
  if (fate != Fate::kPurchased) ties_->packages.erase(hold);
}

void EventState::apply(UnixMs time, const record::HeldTied& tied) {
  add_hold(tied.held, time + tied.for_ms);
  ties().set_bond(tied.held.hold, tied.bond);
  // If the event is frozen, its holds have just caught up, or there were none.
  if (frozen()) ties_->still_since = time;
  if (tied.package) ties_->packages.emplace(tied.held.hold, *tied.package);
}

void EventState::apply(UnixMs time, const record::SoldTied& tied) {
  apply(time, tied.sold);
  if (series() != nullptr) ++ties_->series->tied_sales;
  if (tied.lineage != api::Lineage{}) ties().lineages.emplace(tied.sold.order, tied.lineage);
  if (tied.part_orders.empty()) return;
  Package& package = ties().packages.at(tied.sold.hold);
  for (size_t at = 0; at < tied.part_orders.size(); ++at)
    package.parts.at(at).order = tied.part_orders[at];
}

void EventState::apply(UnixMs time, const record::Repacked& repacked) {
  note_edit(time, repacked.order,
            repacked.added ? api::RecordKind::kExchanged : api::RecordKind::kRefunded);
  Package& package = ties().packages.at(orders_[repacked.order].hold);
  package.refunded.places += repacked.refunded.places;
  package.refunded.amount += repacked.refunded.amount;
  if (repacked.added) package.parts.push_back(*repacked.added);
  package.places += repacked.added_places;
}

std::vector<api::Channel> EventState::listed_channels() const {
  if (ties_ && ties_->listed_channels) return *ties_->listed_channels;
  return channels().describe(stock_, layout_->seat_count);
}

void EventState::apply(UnixMs time, const record::RefundedTied& tied) {
  note_edit(time, tied.order, tied.kind);
  if (tied.channel != kGeneralSale) {
    if (!ties().listed_channels) ties_->listed_channels = listed_channels();
    for (const api::SeatRun run : tied.places.seats) stock_.set_channel(run, tied.channel);
  }
  apply(time, record::Refunded{tied.order, tied.places});
}

void EventState::apply(UnixMs time, const record::Passed& passed) {
  if (!passed.after_refund) note_edit(time, passed.from, api::RecordKind::kTransferred);
  const api::Places& places = passed.sold.places;
  Order& old = orders_[passed.from];
  old.gone = joined(std::move(old.gone), places);
  count(buyers_.at(old.buyer), -1, places);
  api::Places& all_passed = ties().lineages[passed.from].passed;
  all_passed = joined(std::move(all_passed), places);

  Buyer& buyer = buyers_.enter(passed.buyer);
  count(buyer, +1, places);
  add_order(time, passed.sold, buyer);
  ties_->lineages[passed.sold.order] = passed.lineage;
}

}  // namespace tessera::inventory
