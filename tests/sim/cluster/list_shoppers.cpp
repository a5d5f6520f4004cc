#include "sim/cluster/list_shoppers.h"

namespace tessera::sim {
namespace {

// They want more places than an event has. The first 60 also ask for direct holds.
constexpr uint64_t kFans = 150;

api::Wanted draw_wanted(Random& random) {
  const auto party = static_cast<uint16_t>(random.between(1, 8));
  if (random.chance(0.2)) return {.standing = {0, party}};
  api::Best best{.count = party, .allow_split = random.chance(0.2)};
  if (random.chance(0.6)) best.section = random.skewed(0, 2);
  return {best};
}

}  // namespace

api::Command ListShoppers::next_command(Random& random) {
  const api::BuyerId buyer = random.between(1, kFans);
  const uint64_t kind = random.below(100);
  if (kind < (has_list_ ? 2 : 50)) return api::SetList{random.one_of<uint32_t>({0, 0, 1, 4, 20})};
  if (kind < 54) return api::JoinList{buyer, draw_wanted(random)};
  if (kind < 60) return api::LeaveList{buyer};
  if (kind < 66) return api::ReadListEntry{buyer};
  if (kind < 82) return api::ReadOffers{cursor_};
  if (kind < 84) return api::ReadList{};
  if (kind < 85) return api::ExportList{static_cast<uint32_t>(random.below(kFans)), 20};
  if (kind < 88) return api::ReadSeat{static_cast<api::SeatNumber>(random.below(220))};
  if (kind < 90) return api::FreezeHolds{};
  if (kind < 94) return api::ThawHolds{};
  if (kind < 95) return api::ReadFreeze{};
  if (kind < 96) return api::Pause{};
  return api::Resume{};
}

std::vector<api::Command> ListShoppers::learn(const api::Result& result, Random& random) {
  has_list_ |= std::holds_alternative<api::ListInfo>(result);
  std::vector<api::Command> next;
  if (const auto* bought = std::get_if<api::Purchased>(&result); bought && random.chance(0.3))
    next.emplace_back(api::Refund{bought->order});
  const auto* page = std::get_if<api::OfferPage>(&result);
  if (page == nullptr) return next;
  for (const api::Offer& offer : page->offers) {
    if (offer.hold_number <= cursor_) continue;
    cursor_ = offer.hold_number;
    const uint64_t choice = random.below(10);
    if (choice < 5) next.emplace_back(api::Purchase{offer.hold});
    if (choice == 5) next.emplace_back(api::Release{offer.hold});
    if (choice == 6) next.emplace_back(api::LeaveList{offer.buyer});
    if (choice == 7) next.emplace_back(api::Extend{offer.hold, random.between(1, 5000)});
  }
  return next;
}

}  // namespace tessera::sim
