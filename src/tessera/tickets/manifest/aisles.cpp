#include "tessera/tickets/manifest/aisles.h"

#include <algorithm>

#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

// Where a heading puts the aisle. A seat that is just "on the aisle" may have it on either hand.
enum class Side : uint8_t { kBefore, kAfter, kBetween, kEither };

Side side_in(std::string_view heading) {
  const std::vector<std::string> words = words_of(heading);
  const auto says = [&](std::string_view some) {
    return std::ranges::any_of(words, [&](const std::string& word) {
      return among(some, word) || (word.starts_with("aisle") && among(some, word.substr(5)));
    });
  };
  if (says("after follows following")) return Side::kAfter;
  if (says("before precedes preceding")) return Side::kBefore;
  return says("between break breaks gap") ? Side::kBetween : Side::kEither;
}

bool states_one(const Line::Rival& rival) {
  return rival.column == Column::kRun && !is_nothing(rival.cell) && !says_no(rival.cell);
}

}  // namespace

bool names_an_aisle(std::span<const std::string> words) {
  return std::ranges::any_of(words, [](const std::string& word) {
    return word.starts_with("aisle") || word.starts_with("gangway");
  });
}

bool is_beside(const Line::Rival& aisle, std::span<const std::string> seats) {
  if (seats.empty() || !states_one(aisle)) return true;
  const Side side = side_in(aisle.heading);
  if (side == Side::kEither) return true;
  // In a run, 1 may be the seat.
  if (says_yes(aisle.cell) && (aisle.cell != "1" || seats.size() == 1)) return true;
  return side != Side::kBetween && aisle.cell == (side == Side::kAfter ? seats.back() : seats[0]);
}

bool Aisles::come_before(const Line& line) {
  bool parts = std::exchange(follows_, false);
  bool is_on_one = false;
  std::string named;  // As the number of the aisle that leads to the seat.
  for (const Line::Rival& rival : line.rivals) {
    if (!states_one(rival)) continue;
    const Side side = side_in(rival.heading);
    parts |= side == Side::kBefore || side == Side::kBetween;
    follows_ |= side == Side::kAfter || side == Side::kBetween;
    if (side != Side::kEither) continue;
    is_on_one |= says_yes(rival.cell) && (rival.cell != "1" || has_flags_);
    named += folded(rival.cell) + '\n';
  }
  has_flags_ |= named.empty();
  const std::optional<Digest> before = std::exchange(
      beside_, named.empty() ? std::nullopt : std::optional(digest_of(bytes_of(named))));
  return parts || (before && beside_ && (is_on_one || before != beside_));
}

}  // namespace tessera::manifest
