#include "tessera/replication/transfers/self_check.h"

namespace tessera::transfers {
namespace {

// In election timeouts: an election, and then the longest turn of a replica that is to rejoin.
constexpr int kPatienceToBeSpared = 6 + 2 * kMaxReplicas;
// The same: a peer that has the state may lag for a moment after an election.
constexpr int kPatienceForASource = 8;

}  // namespace

void SelfCheck::on_damaged_start(std::string damage) {
  damage_ = std::move(damage);
  context_.damaged = true;
  state_lost_ = context_.hollow;
  needed_ = hopeful_ = context_.now;
  if (state_lost_) wait_to_be_spared();
}

void SelfCheck::wait_to_be_spared() {
  context_.no_snapshot_until =
      context_.now + kPatienceToBeSpared * context_.settings.election_timeout;
}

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

bool SelfCheck::has_a_source() const {
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    const wire::Status& peer = roster_[id].status;
    if (id != context_.id && roster_.heard_lately(id) && !peer.lags() && !peer.damaged &&
        peer.applied >= roster_[context_.id].status.base) {
      return true;
    }
  }
  return false;
}

bool SelfCheck::stranded() const {
  return state_lost_ &&
         context_.now > hopeful_ + kPatienceForASource * context_.settings.election_timeout;
}

bool SelfCheck::others_are_well() const {
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (id == context_.id) continue;
    if (!roster_.alive(id) || roster_.readiness(id) < Readiness::kReady) return false;
    if (id < context_.id && roster_[id].status.damaged) return false;  // That one goes first.
  }
  return has_a_source() && context_.leader != kNoReplica &&
         context_.membership.since <= context_.commit &&
         context_.membership.is_quorum(context_.others());
}

void SelfCheck::poll() {
  // Its wait begins once there are peers to judge by, or it would give up the state it put aside.
  if (state_lost_ && context_.damaged && !roster_.quorum_alive() && !has_a_source())
    wait_to_be_spared();
  if (state_lost_ && context_.now >= context_.no_snapshot_until) context_.damaged = false;
  if (state_lost_ && !context_.hollow) {
    context_.damaged = state_lost_ = false;
    damage_.clear();
  }
  if (state_lost_ && (has_a_source() || !roster_.quorum_alive())) hopeful_ = context_.now;
  if (!context_.damaged) return;
  if (!others_are_well()) needed_ = context_.now;
  // By then the others know of its damage, and it has missed any that left without knowing.
  if (context_.due(needed_ + 2 * (context_.id + 1) * context_.settings.election_timeout)) {
    context_.observer.must_rejoin(damage_);
  }
}

}  // namespace tessera::transfers
