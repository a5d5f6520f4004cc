#pragma once

#include <vector>

#include "tessera/base/time.h"
#include "tessera/replication/wire/stages.h"

namespace tessera::bench {

// Where the time of answered requests went, kept by their whole wait.
struct StageTally {
  // One for each stage, and last what they leave over: the generator's own lateness, and retries.
  template <class T>
  using ByStage = std::array<T, kStageNames.size() + 1>;
  struct Row {
    uint64_t count = 0;
    ByStage<uint64_t> sums_us{};
  };

  std::vector<Row> rows;

  void add(Duration wait, const Stages& stages);
  void merge(const StageTally& other);
  // Of the requests between these quantiles of the whole wait.
  [[nodiscard]] ByStage<double> means_ms(double from, double to) const;
};

}  // namespace tessera::bench
