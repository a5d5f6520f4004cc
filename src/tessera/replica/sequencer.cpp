#include "tessera/replica/sequencer.h"

#include "tessera/base/hooks.h"
#include "tessera/bodies/repair.h"

namespace tessera::replica {
namespace {

// An entry takes no further body past this, which bounds its log record.
constexpr size_t kEntryBytes = kMiB;
// Under pressure, fewer entries mean fewer syncs and statuses, and a parity that is worth its
// bytes.
constexpr int kPressedGaps = 6;

}  // namespace

void Sequencer::cut_entry(consensus::Leader& leader, ReplicaId replier) {
  wire::Entry entry{.replier = replier};
  const size_t most = consensus::bodies_per_entry(post_);
  const uint64_t enough = std::min<uint64_t>(kEntryBytes, leader.quorum_room());
  for (size_t bytes = 0; entry.bodies.size() < most && bytes < enough;) {
    const bodies::BodyPtr body = pool_.take_to_order();
    if (!body) break;
    entry.bodies.push_back(body->ref);
    bytes += body->ref.shape.size() + sizeof *body;  // Memory can be what the quorum lacks.
    fitness_.on_ordered(*body);
    if (context_.settings.spread == Spread::kLeader) {
      bodies::forward_body(post_, *body, context_.others());
    }
  }
  const size_t count = entry.bodies.size();
  repliers_.assign(replier, leader.propose(std::move(entry)), count);
}

void Sequencer::poll(consensus::Leader& leader, const std::function<bool()>& room) {
  fitness_.poll(leader, !pool_.next_to_order() || room());
  if (!leader.takes_entries() || !pool_.next_to_order() || !context_.due(next_cut_)) return;
  // Until a quorum's clocks are heard, an entry would get an old time, and revive expired holds.
  if (!roster_.median_clock()) return;
  // The next leader would have to sync these entries before it could even ask for votes.
  if (!roster_.quorum_alive()) return;
  while (pool_.next_to_order() && room() && leader.quorum_room() > 0) {
    const ReplicaId replier = repliers_.choose();
    if (replier == kNoReplica) return TESSERA_MARK("all reply queues full");
    cut_entry(leader, replier);
    next_cut_ =
        context_.now + context_.settings.entry_gap * (post_.pressure().high() ? kPressedGaps : 1);
  }
}

}  // namespace tessera::replica
