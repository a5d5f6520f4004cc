#include "tessera/tickets/balance/capacity.h"

#include <algorithm>
#include <cmath>

namespace tessera::balance {
namespace {

// A group is full once it has shed in this many more periods than not. The backlog that a stall
// leaves is shed in fewer.
constexpr int kPressureWhenFull = 6;
// The limit is a mean over so many periods, since a busy host makes it swing from second to second.
constexpr int kMostAveraged = 60;
// A change by this factor is no swing, and the mean begins anew.
constexpr double kBreak = 1.35;
// A limit may be off by this part, and by twice the standard error of its mean.
constexpr double kLeastDoubt = 0.03;
// A good spell that is shorter than this does not disprove it.
constexpr Duration kDisprovedAfter = 3s;
// A group that is spared never shows that it has recovered. So after this long its limit
// drifts to that of the others, until it is forgotten. If it is still slow, that
// costs a few calls, and it is measured again.
constexpr Duration kFadesAfter = 5min;
constexpr Duration kForgottenAfter = 20min;

// The capacity of a group that was thought to have `limit`, and has had room at `carried`.
double raised(double limit, double carried) {
  const double proved_wrong_by = std::max(carried - limit, 0.0);
  return std::max(limit, std::min(limit + 4 * proved_wrong_by, kHeadroom * carried));
}

double per_s(double work, Duration time) { return static_cast<double>(work / (time / 1.0s)); }

Gauge::Period sum_of(std::span<const Gauge::Period> periods) {
  Gauge::Period sum;
  for (const Gauge::Period& period : periods) {
    sum.length += period.length;
    sum.served += period.served;
    sum.processor += period.processor;
  }
  return sum;
}

}  // namespace

void Gauge::measure(double latest, double lately, bool shed) {
  if (lately > kBreak * limit_ || kBreak * lately < limit_ || shed != has_shed_) {
    limit_ = lately;
    averaged_ = 0;
    variance_ = 0;
  }
  averaged_ = std::min(averaged_ + 1, kMostAveraged);
  variance_ += ((latest - limit_) * (latest - limit_) - variance_) / averaged_;
  limit_ += (latest - limit_) / (averaged_ + 1);
  served_before_ = std::ranges::max(served_);
  has_shed_ = shed;
  age_ = {};
  carried_ = 0;
}

void Gauge::follow(const Period& period) {
  std::shift_left(recent_.begin(), recent_.end(), 1);
  recent_.back() = period;
  const Period sum = sum_of(recent_);
  std::shift_left(served_.begin(), served_.end(), 1);
  served_.back() = recent_.front().length > 0us ? per_s(sum.served, sum.length) : 0;
  age_ += period.length;
  if (age_ > kForgottenAfter) limit_ = 0;
  pressure_ = std::clamp(pressure_ + (period.shed ? 1 : -1), 0, kPressureWhenFull + 1);

  // Only between two sheddings is the group sure to have had all the work that it could take.
  const auto served_after = [&](auto shedding) {
    const Period since = sum_of({shedding + 1, recent_.end()});
    return per_s(since.served, since.length);
  };
  const auto first = std::ranges::find(recent_, true, &Period::shed);
  if (period.shed && pressure_ >= kPressureWhenFull) {
    const auto last = std::ranges::find(recent_.rbegin() + 1, recent_.rend(), true, &Period::shed);
    measure(served_after(last.base() - 1), served_after(first), /*shed=*/true);
  } else if (first == recent_.end() && recent_.front().length > 0us) {
    if (sum.processor * kHeadroom > sum.length) {
      const double most = per_s(sum.served, sum.processor);
      measure(most, most, /*shed=*/false);
    } else if (limit_ == 0 || age_ > kDisprovedAfter) {
      carried_ = std::max(carried_, per_s(sum.served, sum.length));
    }
  }
}

api::Capacity Gauge::read() const {
  if (limit_ == 0) return {.carried = static_cast<uint64_t>(carried_)};
  const double error = kLeastDoubt * limit_ + 2 * std::sqrt(variance_ / averaged_);
  // A limit is measured only while the group sheds, which on busy hosts is only in its bad spells.
  // So it may be as high as what the group served shortly before.
  const double doubt = std::max(std::min(error, limit_ / 2), served_before_ - limit_);
  return {.limit = static_cast<uint64_t>(limit_),
          .doubt = static_cast<uint64_t>(doubt),
          .has_shed = has_shed_,
          .age_s = static_cast<uint64_t>(age_ / 1s),
          .carried = static_cast<uint64_t>(carried_)};
}

std::vector<double> presume_capacities(std::span<const api::Capacity> known) {
  std::vector<double> limits;
  double most_carried = 1;
  for (const api::Capacity& group : known) {
    if (group.limit > 0) {
      limits.push_back(static_cast<double>(group.limit + group.doubt));
    } else {
      most_carried = std::max(most_carried, static_cast<double>(group.carried));
    }
  }
  std::ranges::sort(limits);
  const double usual = raised(limits.empty() ? 0 : limits[limits.size() / 2], most_carried);
  // Groups count as alike, unless one has shown that it is not.
  std::vector<double> capacities(known.size(), usual);
  for (size_t at = 0; at < known.size(); ++at) {
    const api::Capacity& group = known[at];
    if (group.limit == 0) continue;
    const auto limit = static_cast<double>(group.limit);
    const auto doubt = static_cast<double>(group.doubt);
    const auto carried = static_cast<double>(group.carried);
    const double most = raised(limit + doubt, carried);
    const double own =
        carried > limit + doubt ? most : std::max(std::min(usual, most), limit - doubt);
    const auto faded = static_cast<double>((static_cast<double>(group.age_s) * 1s - kFadesAfter) /
                                           (kForgottenAfter - kFadesAfter));
    capacities[at] = std::lerp(own, usual, std::clamp(faded, 0.0, 1.0));
  }
  return capacities;
}

}  // namespace tessera::balance
