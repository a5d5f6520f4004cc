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

}  // namespace

void Clocks::add(UnixMs clock, std::optional<UnixMs> reckoned) {
  clocks_.insert(std::ranges::upper_bound(clocks_, clock), clock);
  if (reckoned) reckonings_.insert(std::ranges::upper_bound(reckonings_, *reckoned), *reckoned);
}

std::span<const UnixMs> Clocks::possible() const {
  if (clocks_.size() < quorum_) return {};
  return {&clocks_[clocks_.size() - quorum_], 2 * quorum_ - clocks_.size()};
}

std::optional<UnixMs> Clocks::agreed() const { return median_of(possible(), kAgreeMs); }

std::optional<UnixMs> Clocks::reckoned() const {
  // A machine that was suspended, or counts badly, is wrong by its clock and its reckoning alike.
  if (possible().empty() || !median_of(reckonings_, kMostClockGapMs)) return agreed();
  const auto gap = [to = own_reckoning_.value_or(reckonings_.back())](UnixMs clock) {
    return std::max(clock, to) - std::min(clock, to);
  };
  const UnixMs nearest = std::ranges::min(possible(), {}, gap);
  return gap(nearest) < kMostClockGapMs ? std::optional(nearest) : agreed();
}

std::optional<UnixMs> Clocks::after(UnixMs log_time) const {
  if (const std::optional<UnixMs> time = reckoned()) return time;
  const std::span<const UnixMs> all = possible();
  const auto first = std::ranges::partition_point(
      all, [&](UnixMs clock) { return clock + kMostClockGapMs < log_time; });
  return median_of({first, all.end()}, kAgreeMs);
}

std::optional<UnixMs> Clocks::latest() const {
  return possible().empty() ? std::nullopt : std::optional(possible().back());
}

std::optional<UnixMs> Clocks::set_back_from(UnixMs log_time) const {
  const std::optional<UnixMs> clock = latest();
  return clock && *clock + kMostClockGapMs < log_time ? clock : std::nullopt;
}

}  // namespace tessera::peers
