#include "tessera/replica/lookout.h"

namespace tessera::replica {
namespace {

// Half of the slowest link that a failover allows for. Less fills no queue.
constexpr uint64_t kLeastBytesPerMs = 1250;

}  // namespace

ReplicaSet Lookout::poll() {
  // After a pause of this process, statuses may still wait to be read. So it takes two turns.
  const ReplicaSet before = silent_;
  bool any_heard = false;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    const Instant heard = roster_[id].heard;
    if (id == context_.id || heard == Instant::min()) continue;
    if (heard != heard_[id].first) heard_[id] = {heard, bytes_};
    if (roster_.heard_within(id, 2 * context_.settings.heartbeat)) {
      any_heard = true;
      silent_ &= ~only(id);
    } else if (bytes_ - heard_[id].second > kLeastBytesPerMs * ((context_.now - heard) / 1ms)) {
      silent_ |= only(id);
    }
  }
  const ReplicaSet stalled = silent_ & before;
  hears_only_clients_ = stalled != 0 && !any_heard;
  // Their statuses may only be queued on the way here.
  if (roster_.crowding().own_queue() > 0us) return 0;
  // Clients would stop at a leader's door, and start slowly with its successor.
  return stalled & ~std::exchange(reported_, stalled) & ~only(context_.leader);
}

}  // namespace tessera::replica
