#include "tessera/replication/transfers/self_check.h"

namespace tessera::transfers {

void SelfCheck::begin() {
  if (!damage_.empty() || std::exchange(checking_, true)) return;
  context_.observer.note("its state may be damaged, so it checks its files");
  snapshots_.verify([this](std::string damage) {
    checking_ = false;
    needed_ = context_.now;
    damage_ = std::move(damage);
    context_.damaged = !damage_.empty();
    context_.observer.note(damage_.empty()
                               ? "its state is sound"
                               : damage_ + ". It will rejoin once all the others are ready");
  });
}

bool SelfCheck::others_are_well() const {
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (id == context_.id) continue;
    if (!roster_.alive(id) || roster_.readiness(id) < Readiness::kReady) return false;
    if (id < context_.id && roster_[id].status.damaged) return false;  // That one goes first.
  }
  return context_.leader != kNoReplica && context_.membership.since <= context_.commit &&
         context_.membership.is_quorum(context_.others());
}

void SelfCheck::poll() {
  if (damage_.empty()) return;
  if (!others_are_well()) needed_ = context_.now;
  // By then the others know of its damage, and it has missed any that left without knowing.
  if (context_.due(needed_ + 2 * (context_.id + 1) * context_.settings.election_timeout)) {
    context_.observer.must_rejoin(damage_);
  }
}

}  // namespace tessera::transfers
