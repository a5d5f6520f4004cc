#include "tessera/replication/replica/door.h"

#include "tessera/base/hooks.h"

namespace tessera::replica {
namespace {

// After a flood the door stays shut for this long, so that it does not swing.
constexpr Duration kRest = 400ms;
// For all clients together, while the group answers nothing: a tenth of a second on the slowest
// link that a failover allows for.
constexpr size_t kReserveBytes = 256 * kKiB;

}  // namespace

size_t Door::clients() const {
  size_t count = intake_.direct_clients() + intake_.relayed_clients();
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (id != context_.id && roster_.alive(id)) count += roster_[id].status.relayed_clients;
  }
  return std::max<size_t>(count, 1);
}

bool Door::in_the_way() const {
  // Without peers to time, a restarted replica could not tell that the waiting clients flood it.
  if (restarted_ || catch_up_.far_behind() || context_.now < roster_.paths().last_flooded() + kRest)
    return true;
  // Its peers' statuses may be stuck behind bodies.
  if (!context_.leads() && !roster_.others_heard()) return true;
  if (open_) return false;
  return (repair_.starved() || context_.catching_up) && roster_.paths().queued_lately();
}

void Door::write_feedback() {
  wire::Feedback& feedback = post_.feedback();
  feedback.leader = context_.leader;
  feedback.live = roster_.grant_is_live();
  feedback.grant = roster_.grant().grant;
  // The leader knows best, since only those that it hears can be of use.
  if (!feedback.live) feedback.grant.open = roster_.open();
  if (!open_) feedback.grant.open &= ~only(context_.id);
  if (feedback.live) feedback.grant.open |= only(context_.leader);
  feedback.reserve_bytes = std::max<size_t>(kReserveBytes / clients(), 1);
  // A probe goes to one replica, so it costs less than half a body. One that is sent while the last
  // still queues is no use.
  const Duration shared = Duration(1s) * clients() / (2 * context_.settings.bodies_per_s);
  feedback.probe_gap_ms =
      std::min<Duration>(std::max(shared, roster_.paths().intake_wait()), 1s) / 1ms;
}

void Door::poll() {
  restarted_ &= context_.leader == kNoReplica || !roster_.quorum_alive();
  open_ = !in_the_way();
  intake_.set_shut(!contains(post_.feedback().grant.open, context_.id));

  const ReplicaSet before = post_.feedback().grant.open;
  write_feedback();
  const ReplicaSet shut = before & ~post_.feedback().grant.open & context_.everyone();
  if (!contains(shut, context_.id) && (shut == 0 || !context_.leads())) return;
  // A client's next answer might come only after it has added to that queue.
  if (!contains(shut, context_.id)) TESSERA_MARK("door shut for a stalled peer");
  for (const auto& [run, origin] : intake_.heard_since(context_.now - kRest / 2)) {
    post_.to_client(origin, run, wire::BodiesPending{});
  }
}

}  // namespace tessera::replica
