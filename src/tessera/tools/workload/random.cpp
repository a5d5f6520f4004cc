#include "tessera/tools/workload/random.h"

#include <numeric>

namespace tessera::workload {
namespace {

std::vector<double> weights_of(const std::vector<Pair>& pairs) {
  std::vector<double> weights;
  weights.reserve(pairs.size());
  for (const Pair pair : pairs) weights.push_back(pair.second);
  return weights;
}

}  // namespace

Weighted::Weighted(std::span<const double> weights) : cells_(weights.size()) {
  const double mean = std::accumulate(weights.begin(), weights.end(), 0.0) / weights.size();
  std::vector<double> height(weights.size());
  std::vector<uint32_t> low;
  std::vector<uint32_t> high;
  for (uint32_t i = 0; i < weights.size(); ++i) {
    cells_[i].alias = i;
    height[i] = mean > 0 ? weights[i] / mean : 1;
    (height[i] < 1 ? low : high).push_back(i);
  }
  while (!low.empty() && !high.empty()) {
    const uint32_t taker = low.back();
    const uint32_t giver = high.back();
    low.pop_back();
    cells_[taker] = {static_cast<uint32_t>(height[taker] * UINT32_MAX), giver};
    height[giver] -= 1 - height[taker];
    if (height[giver] < 1) {
      high.pop_back();
      low.push_back(giver);
    }
  }
}

WeightedValues::WeightedValues(const std::vector<Pair>& pairs) : index_(weights_of(pairs)) {
  for (const Pair pair : pairs) values_.push_back(static_cast<uint32_t>(pair.first));
}

std::vector<double> zipf_shares(size_t count, double exponent) {
  std::vector<double> shares(count);
  double total = 0;
  for (size_t rank = 0; rank < count; ++rank) {
    shares[rank] = std::pow(static_cast<double>(rank + 1), -exponent);
    total += shares[rank];
  }
  for (double& share : shares) share /= total;
  return shares;
}

}  // namespace tessera::workload
