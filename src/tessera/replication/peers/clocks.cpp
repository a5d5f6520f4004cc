#include "tessera/replication/peers/clocks.h"

#include <algorithm>

namespace tessera::peers {
namespace {

// Clocks that are this close may set the reckoning.
constexpr UnixMs kAgreeMs = 1'000;

std::optional<UnixMs> median_of(std::span<const UnixMs> ascending, UnixMs most_apart) {
  if (ascending.empty() || ascending.back() - ascending.front() > most_apart) return std::nullopt;
  return ascending[(ascending.size() - 1) / 2];
}

UnixMs ms_between(UnixMs one, UnixMs other) { return std::max(one, other) - std::min(one, other); }

}  // namespace

void Clocks::add(UnixMs clock, std::optional<UnixMs> reckoned, bool borrowed, bool alive) {
  if (alive) live_clocks_.insert(std::ranges::upper_bound(live_clocks_, clock), clock);
  if (!reckoned || borrowed) latest_newcomer_ = std::max(latest_newcomer_, clock);
  clocks_.insert(std::ranges::upper_bound(clocks_, clock), clock);
  reckoned ? reckonings_.push_back(*reckoned) : unreckoned_.push_back(clock);
}

std::span<const UnixMs> Clocks::possible() const {
  if (clocks_.size() < quorum_) return {};
  return {&clocks_[clocks_.size() - quorum_], 2 * quorum_ - clocks_.size()};
}

std::optional<UnixMs> Clocks::agreed() const { return median_of(possible(), kAgreeMs); }

UnixMs Clocks::nearest(UnixMs time) const {
  return std::ranges::min(possible(), {}, [&](UnixMs clock) { return ms_between(clock, time); });
}

std::optional<UnixMs> Clocks::time() const {
  if (possible().empty() || reckonings_.empty()) return agreed();
  const UnixMs picked = nearest(own_reckoning_.value_or(std::ranges::max(reckonings_)));
  const auto agrees = [&](UnixMs clock) { return ms_between(clock, picked) <= kAgreeMs; };
  // A machine that was frozen, or counts badly, is wrong by its clock and its reckoning alike. So
  // every reckoning must pick that time, and most of a quorum must speak for it.
  const bool unopposed = std::ranges::all_of(reckonings_, [&](UnixMs reckoning) {
    return ms_between(reckoning, picked) < kMostClockGapMs && agrees(nearest(reckoning));
  });
  const size_t voices = reckonings_.size() + std::ranges::count_if(unreckoned_, agrees);
  return unopposed && 2 * voices > quorum_ ? picked : agreed();
}

std::optional<Reading> Clocks::reading() const {
  const std::optional<UnixMs> picked = time();
  if (!picked) return std::nullopt;
  // No clock is right that a quorum's are all before.
  const UnixMs bound = live_clocks_.size() < quorum_ ? latest_newcomer_ : live_clocks_[quorum_ - 1];
  const UnixMs rival = std::min(latest_newcomer_, bound);
  return Reading{*picked, rival > *picked + kAgreeMs ? rival - *picked : 0};
}

std::optional<Reading> Clocks::range() const {
  if (possible().empty()) return std::nullopt;
  const Reading all{possible().front(), possible().back() - possible().front()};
  return all.doubt_ms < kMostClockGapMs ? std::optional(all) : std::nullopt;
}

std::optional<UnixMs> Clocks::latest() const {
  return possible().empty() ? std::nullopt : std::optional(possible().back());
}

std::optional<UnixMs> Clocks::set_back_from(UnixMs log_time) const {
  for (const std::optional<UnixMs> clock : {latest(), time()}) {
    if (clock && *clock + kMostClockGapMs < log_time) return clock;
  }
  return std::nullopt;
}

}  // namespace tessera::peers
