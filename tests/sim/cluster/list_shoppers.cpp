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

// A bot tries to keep places from those who want several. It gives them up one at a time, and asks
// for each again under one of its names: directly, or by joining the list for a single place.
constexpr uint64_t kBotNames = 3;

api::Command give_up_one(api::HoldId hold, const api::Places& places) {
  if (places.seats.empty()) return api::Release{hold, api::Places{{}, {places.standing.pool, 1}}};
  return api::Release{hold, api::Places{{{places.seats.front().first, 1}}}};
}

std::optional<api::Command> next_of_bot(const api::Command& command, const api::Result& result,
                                        Random& random) {
  const auto* held = std::get_if<api::Held>(&result);
  const auto is_bots = [](const auto& one) {
    if constexpr (requires { one.buyer; }) return one.buyer > kFans;
    return false;
  };
  if (held != nullptr && std::visit(is_bots, command)) return give_up_one(held->hold, held->places);
  const auto* release = std::get_if<api::Release>(&command);
  if (release == nullptr || !release->part || status_of(result) != api::Status::kOk)
    return std::nullopt;
  const api::BuyerId name = kFans + random.between(1, kBotNames);
  const auto& [seats, standing] = *release->part;
  if (random.chance(0.5))
    return api::JoinList{name, seats.empty() ? api::Wanted{{}, standing} : api::Wanted{{1}}};
  if (seats.empty()) return api::HoldStanding{name, standing};
  return api::HoldSeats{name, seats};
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

std::vector<api::Command> ListShoppers::learn(const api::Command& command,
                                              const api::Result& result, Random& random) {
  has_list_ |= std::holds_alternative<api::ListInfo>(result);
  std::vector<api::Command> next;
  if (auto of_bot = next_of_bot(command, result, random)) next.push_back(std::move(*of_bot));
  if (const auto* bought = std::get_if<api::Purchased>(&result); bought && random.chance(0.3))
    next.emplace_back(api::Refund{bought->order});
  const auto* page = std::get_if<api::OfferPage>(&result);
  if (page == nullptr) return next;
  for (const api::Offer& offer : page->offers) {
    if (offer.hold_number <= cursor_) continue;
    cursor_ = offer.hold_number;
    const uint64_t choice = offer.buyer > kFans ? 8 : random.below(10);
    if (choice < 5) next.emplace_back(api::Purchase{offer.hold});
    if (choice == 5) next.emplace_back(api::Release{offer.hold});
    if (choice == 6) next.emplace_back(api::LeaveList{offer.buyer});
    if (choice == 7) next.emplace_back(api::Extend{offer.hold, random.between(1, 5000)});
    if (choice == 8 && offer.state == api::EntryState::kOffered)
      next.push_back(give_up_one(offer.hold, offer.places));
  }
  return next;
}

}  // namespace tessera::sim
