#include "tessera/tools/workload/popularity.h"

#include <algorithm>
#include <numeric>

namespace tessera::workload {

Popularity::Popularity(const Workload& workload)
    : inventory_(workload.inventory),
      share_at_rank_(zipf_shares(inventory_.events, workload.traffic.event_zipf)),
      rank_(share_at_rank_) {
  Random random(workload.seed);
  seed_ = random.next();
  std::vector<Duration> starts = workload.traffic.rerank_at;
  starts.insert(starts.begin(), Duration::min());
  for (const Duration from : starts) {
    std::vector<uint32_t> events(inventory_.events);
    std::iota(events.begin(), events.end(), 0);
    // Not std::shuffle, whose result differs between standard libraries.
    for (size_t i = events.size(); i > 1; --i) std::swap(events[i - 1], events[random.below(i)]);
    std::vector<uint32_t> ranks(events.size());
    for (uint32_t rank = 0; rank < events.size(); ++rank) ranks[events[rank]] = rank;
    rankings_.push_back({from, std::move(events), std::move(ranks)});
  }
}

const Popularity::Ranking& Popularity::ranking(Duration at) const {
  return *std::prev(std::ranges::upper_bound(rankings_, at, {}, &Ranking::from));
}

uint32_t Popularity::draw(Duration at, Random& random) const {
  const auto copy = static_cast<uint32_t>(random.below(inventory_.copies));
  return copy * inventory_.events + ranking(at).event_at_rank[rank_.draw(random)];
}

double Popularity::share(uint32_t slot, Duration at) const {
  return share_at_rank_[ranking(at).rank_of_event[slot % inventory_.events]] / inventory_.copies;
}

std::optional<double> Popularity::forecast_share(uint32_t slot, uint32_t generation,
                                                 Duration at) const {
  if (!inventory_.forecast_error) return std::nullopt;
  Random random(seed_, uint64_t{generation} << 32 | slot);
  return share(slot, at) * (1 + *inventory_.forecast_error * (2 * random.unit() - 1));
}

std::vector<uint32_t> Popularity::creation_order() const {
  std::vector<uint32_t> slots(inventory_.all_events());
  std::iota(slots.begin(), slots.end(), 0);
  std::ranges::stable_sort(slots, std::greater{},
                           [&](uint32_t slot) { return forecast_share(slot, 0, {}).value_or(0); });
  return slots;
}

}  // namespace tessera::workload
