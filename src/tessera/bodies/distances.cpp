#include "tessera/bodies/distances.h"

namespace tessera::bodies {
namespace {

constexpr Duration kGap = 200ms;
constexpr Duration kNear = 50ms;  // Repair's own estimates serve up to this.
constexpr Duration kFurthest = 1s;

}  // namespace

void Distances::poll() {
  if (context_.now < due_) return;
  due_ = context_.now + kGap;
  post_.to_peers(context_.others(), wire::RepairAsk{context_.now.time_since_epoch().count() | 1,
                                                    {wire::RepairWant{}}});
}

bool Distances::on_lack(ReplicaId from, const wire::RepairLack& lack) {
  if (lack.keys != std::vector{wire::BodyKey{}}) return false;
  const Duration now = context_.now.time_since_epoch();
  if (lack.asked_us <= 0 || Duration(lack.asked_us) > now) return true;
  const peers::Crowding& crowding = roster_.crowding();
  const Duration queues = crowding.queue(from) + crowding.queue_into(from);
  samples_[from] = {std::min(now - Duration(lack.asked_us) - queues, kFurthest), samples_[from][0]};
  return true;
}

Duration Distances::to(ReplicaId peer) const {
  const auto [last, before] = samples_[peer];
  const Duration least = std::min(last.value_or(0us), before.value_or(kFurthest));
  return least > kNear ? least : 0us;
}

Duration Distances::to_nearest(ReplicaSet peers) const {
  std::optional<Duration> nearest;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (contains(peers, id)) nearest = std::min(nearest.value_or(kFurthest), to(id));
  }
  return nearest.value_or(0us);
}

ReplicaSet Distances::near_among(ReplicaSet peers) const {
  const Duration limit = to_nearest(peers) * 3 / 2;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (to(id) > limit) peers &= ~only(id);
  }
  return peers;
}

}  // namespace tessera::bodies
