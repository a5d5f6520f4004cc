#include "tickets/inventory/shopper.h"

namespace tessera::inventory {

using namespace api;

Shopper::Shopper(uint64_t seed, UnixMs now) : random_(seed) {
  for (uint32_t tier = below(3); tier < 3; ++tier) {
    manifest_.tiers.push_back({std::to_string(tier), below(1000)});
  }
  const auto any_tier = [&] { return static_cast<uint16_t>(below(manifest_.tiers.size())); };
  // Rows on either side of a word's 64 bits, and of two words'.
  constexpr std::array<uint32_t, 10> kLengths = {1, 2, 3, 12, 25, 63, 64, 65, 128, 150};
  const uint32_t most_rows = one_in(2) ? 2 : 8;
  for (uint32_t sections = 1 + below(4); sections > 0; --sections) {
    Section& section = manifest_.sections.emplace_back(Section{std::to_string(sections)});
    for (uint32_t rows = 1 + below(most_rows); rows > 0; --rows) {
      Row& row = section.rows.emplace_back(Row{std::to_string(rows % 2), any_tier()});
      row.seats.resize(kLengths[below(kLengths.size())]);
      for (std::string& label : row.seats) label = std::to_string(seat_count_++);
    }
  }
  for (uint32_t pools = below(3); pools > 0; --pools) {
    manifest_.pools.push_back({std::to_string(pools), any_tier(), 1 + below(40)});
  }
  Terms& terms = manifest_.terms;
  terms = {.max_per_buyer = one_in(2) ? 0 : 4 + below(80), .hold_ms = 1 + below(150)};
  if (one_in(2)) terms.max_hold_ms = terms.hold_ms * (1 + below(10));
  if (one_in(2)) terms.opens_at = now + below(100);
  if (one_in(4)) terms.closes_at = now + 10'000;
}

SeatRuns Shopper::seats() {
  SeatRuns runs;
  for (uint32_t count = one_in(50) ? 0 : 1 + below(3) / 2 * below(4); count > 0; --count) {
    runs.push_back({below(seat_count_ + 1), one_in(30) ? below(280) : 1 + below(3)});
  }
  return runs;
}

Standing Shopper::standing() {
  return {index(manifest_.pools.size()), static_cast<uint16_t>(one_in(50) ? 255 : below(5))};
}

Held Shopper::recent_hold() {
  return holds_[holds_.size() - 1 - below(std::min<size_t>(holds_.size(), one_in(10) ? 9999 : 12))];
}

std::optional<Places> Shopper::part_of(const Places& whole) {
  if (one_in(2)) return std::nullopt;
  if (one_in(10)) return Places{seats(), standing()};
  Places part{{}, {whole.standing.pool, static_cast<uint16_t>(below(whole.standing.count + 1))}};
  for (const SeatNumber seat : numbers_of(whole.seats)) {
    if (!one_in(3)) part.seats.insert(part.seats.begin(), {seat, 1});
  }
  return part;
}

std::string Shopper::reference() {
  return one_in(5) ? "" : std::string(below(2) * 30, 'r') + std::to_string(below(300));
}

Command Shopper::hold() {
  const BuyerId buyer = below(30);
  const Standing extra = one_in(5) ? standing() : Standing{};
  if (one_in(10)) return HoldStanding{buyer, standing()};
  if (one_in(3)) return HoldSeats{buyer, seats(), extra};
  HoldBest best{.buyer = buyer, .allow_split = one_in(3), .standing = extra};
  best.count = one_in(8) ? below(kMaxParty + 2) : 1 + below(4);
  if (one_in(3)) best.section = index(manifest_.sections.size());
  if (one_in(3)) best.tier = index(manifest_.tiers.size());
  return best;
}

Command Shopper::read() {
  const std::array<Command, 10> reads = {
      ReadAvailability{},
      ReadSeatMap{},
      ReadHold{recent_hold().hold},
      ReadOrder{below(orders_.size() + 1)},
      FindOrder{reference()},
      ReadBuyer{below(31)},
      ReadChanges{below(cursor_ + 50), one_in(9) ? below(2000) : below(20)},
      ReadChanges{cursor_},
      ExportOrders{below(orders_.size() + 1), one_in(9) ? 999 : below(9), one_in(2)},
      ReadBlocks{below(seat_count_)}};
  return reads[below(reads.size())];
}

Command Shopper::next() {
  const uint32_t draw = below(100);
  if (draw < 42) return hold();
  if (draw < 62) return read();
  const Held held = recent_hold();
  if (draw < 74) return Release{held.hold, part_of(held.places)};
  if (draw < 81) return Extend{held.hold, below(3 * manifest_.terms.hold_ms)};
  if (draw < 85) return Purchase{held.hold, reference()};
  const OrderId order = below(orders_.size());
  if (draw < 93) return Refund{order, part_of(orders_[order])};
  if (draw < 95) return Block{seats(), reference()};
  const SeatRuns& blocked = blocks_[below(blocks_.size())];
  if (draw < 98) return Unblock{part_of({blocked}).value_or(Places{blocked}).seats};
  return one_in(12) ? Command{Pause{}} : Command{Resume{}};
}

void Shopper::learn(const Command& command, const Result& result) {
  if (const auto* held = std::get_if<Held>(&result)) holds_.push_back(*held);
  if (const auto* map = std::get_if<SeatMap>(&result)) cursor_ = map->cursor;
  if (status_of(result) != Status::kOk) return;
  if (const auto* block = std::get_if<Block>(&command)) blocks_.push_back(block->seats);
  const auto* purchase = std::get_if<Purchase>(&command);
  if (purchase == nullptr || std::get<Purchased>(result).order < orders_.size()) return;
  for (const Held& held : holds_) {
    if (held.hold == purchase->hold) orders_.push_back(held.places);
  }
}

}  // namespace tessera::inventory
