#include "tessera/replication/pace/rhythm.h"

namespace tessera::pace {
namespace {

// Bounds the replay after a restart when the log fills slowly.
constexpr Duration kCheckpointPeriod = 10s;
// Keeps the log going round in a few files. A write cache below the file system absorbs blocks that
// are written again and again, but only if they all fit.
constexpr uint64_t kUsualCheckpointBytes = 192 * kMiB;
// Each checkpoint writes the busy events' pages again, so a rush may use more of the log.
constexpr Duration kLeastCheckpointGap = 3s;
// Bounds the results that the service holds in memory when requests are tiny.
constexpr uint64_t kCheckpointRequests = 1'000'000;

}  // namespace

// A rush finds the replicas in step, so they spread its first checkpoints over most of a period.
template <class Amount>
Amount Rhythm::own(Amount period) const {
  return period - period / (in_step_ ? static_cast<int>(context_.size()) + 1 : 16) * context_.id;
}

bool Rhythm::is_due(uint64_t used_bytes) {
  if (used_bytes < used_after_trim_ + kUsualCheckpointBytes / 8) lull_ended_ = context_.now;
  // Counted from a checkpoint that all began together, the gap would end for all together too.
  const Instant gap_ends =
      in_step_ ? lull_ended_ + own(kLeastCheckpointGap) : began_ + kLeastCheckpointGap;
  const uint64_t half = context_.settings.log_bytes / 2;
  const uint64_t enough = context_.now < gap_ends ? half : std::min(half, kUsualCheckpointBytes);
  return (used_bytes >= own(enough) && used_bytes >= used_after_trim_ + enough / 4) ||
         context_.counters.requests_applied >= requests_before_ + own(kCheckpointRequests) ||
         context_.now >= began_ + kCheckpointPeriod;
}

void Rhythm::on_began() {
  requests_before_ = context_.counters.requests_applied;
  in_step_ = context_.now >= began_ + kCheckpointPeriod;
  began_ = context_.now;
}

}  // namespace tessera::pace
