#include "tessera/tickets/api/past_prices.h"

#include <limits>
#include <span>
#include <stdexcept>

#include "tessera/tickets/api/limits.h"

namespace tessera::api {
namespace {

// No price is this high. It begins the row of leaps, in which pairs follow: a place, and the
// revision that is there.
constexpr Money kLeapsMark = std::numeric_limits<Money>::max();

struct Parts {
  size_t rows = 0;  // Of prices.
  std::span<const Money> leaps;
};

Parts parts_of(const PastPrices& past) {
  if (past.empty() || past.back().empty() || past.back().front() != kLeapsMark)
    return {past.size()};
  return {past.size() - 1, std::span(past.back()).subspan(1)};
}

}  // namespace

bool may_omit_prices(size_t revisions, size_t tiers) {
  return revisions > most_amendments(tiers) + kMaxChannels;  // Each channel could still be ended.
}

void omit_repeats(PastPrices& past, size_t tiers) {
  if (!may_omit_prices(past.size(), tiers)) return;
  for (size_t place = 1, kept = 0; place < past.size(); ++place) {
    if (past[place] == past[kept]) past[place].clear();
    if (!past[place].empty()) kept = place;
  }
}

void note_leaps(PastPrices& past, const std::function<Revision(size_t place)>& revision_at) {
  std::vector<Money> row{kLeapsMark};
  for (size_t place = 1; place <= past.size(); ++place) {
    if (revision_at(place) == revision_at(place - 1) + 1) continue;
    row.insert(row.end(), {place, revision_at(place)});
  }
  if (row.size() > 1) past.push_back(std::move(row));
}

Revision revision_after(const PastPrices& past) {
  const auto [rows, leaps] = parts_of(past);
  return leaps.size() < 2 ? rows : leaps.back() + (rows - leaps[leaps.size() - 2]);
}

const std::vector<Money>& prices_at(const PastPrices& past, Revision revision) {
  const auto [rows, leaps] = parts_of(past);
  size_t place = revision;
  for (size_t at = 0; at + 1 < leaps.size() && leaps[at + 1] <= revision; at += 2)
    place = leaps[at] + (revision - leaps[at + 1]);
  if (place >= rows) throw std::out_of_range("the event has had no such revision");
  while (place > 0 && past[place].empty()) --place;
  return past[place];
}

}  // namespace tessera::api
