#pragma once

#include "tessera/tools/workload/random.h"

namespace tessera::workload {

// Which events the traffic wants, and when. It speaks of slots: a slot holds one event at a time,
// and keeps its popularity when the event is replaced. It depends on the workload alone, so every
// process of a run has the same one.
class Popularity {
 public:
  explicit Popularity(const Workload& workload);

  uint32_t draw(Duration at, Random& random) const;
  // The slot's true share of the traffic.
  [[nodiscard]] double share(uint32_t slot, Duration at) const;
  // What the servers are told about the slot's event of this generation, if anything.
  [[nodiscard]] std::optional<double> forecast_share(uint32_t slot, uint32_t generation,
                                                     Duration at) const;
  // Hottest forecast first. Without forecasts the order tells nothing about demand.
  [[nodiscard]] std::vector<uint32_t> creation_order() const;

 private:
  struct Ranking {
    Duration from;
    std::vector<uint32_t> event_at_rank;
    std::vector<uint32_t> rank_of_event;
  };
  [[nodiscard]] const Ranking& ranking(Duration at) const;

  uint64_t seed_;
  Inventory inventory_;
  std::vector<double> share_at_rank_;
  Weighted rank_;
  std::vector<Ranking> rankings_;
};

}  // namespace tessera::workload
