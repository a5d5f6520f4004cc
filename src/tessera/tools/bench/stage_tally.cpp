#include "tessera/tools/bench/stage_tally.h"

#include "tessera/tools/bench/counting.h"
#include "tessera/tools/bench/histogram.h"

namespace tessera::bench {

void StageTally::add(Duration wait, const Stages& stages) {
  const size_t bucket = CoarseHistogram::bucket_of(wait);
  if (bucket >= rows.size()) rows.resize(bucket + 1);
  Row& row = rows[bucket];
  ++row.count;
  for (size_t stage = 0; stage < stages.us.size(); ++stage) {
    row.sums_us[stage] += stages.us[stage];
    wait -= Duration(stages.us[stage]);
  }
  row.sums_us.back() += std::max(wait, 0us).count();
}

void StageTally::merge(const StageTally& other) {
  rows.resize(std::max(rows.size(), other.rows.size()));
  for (size_t i = 0; i < other.rows.size(); ++i) add_fields(rows[i], other.rows[i]);
}

StageTally::ByStage<double> StageTally::means_ms(double from, double to) const {
  double total = 0;
  for (const Row& row : rows) total += row.count;
  ByStage<double> means{};
  double seen = 0;
  for (const Row& row : rows) {
    const double taken = std::min(seen + row.count, to * total) - std::max(seen, from * total);
    seen += row.count;
    if (taken <= 0) continue;
    for (size_t stage = 0; stage < means.size(); ++stage) {
      means[stage] += row.sums_us[stage] / 1e3 / row.count * taken / ((to - from) * total);
    }
  }
  return means;
}

}  // namespace tessera::bench
