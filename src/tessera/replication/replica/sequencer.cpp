#include "tessera/replication/replica/sequencer.h"

#include "tessera/base/hooks.h"
#include "tessera/replication/bodies/repair.h"

namespace tessera::replica {
namespace {

// An entry takes no further body past this, which bounds its log record. In a small log it takes
// less, or a few entries would span segments, and each segment costs a sync.
constexpr size_t kEntryBytes = kMiB;

bool has_only_reads(const bodies::Body& body) {
  wire::CoreReader reader(body.content.core(), body.ref.origin.from_operator);
  for (Request request; reader.next(request);) {
    if (request.kind != RequestKind::kRead) return false;
  }
  return true;
}

}  // namespace

Sequencer::Sequencer(peers::Context& context, peers::Roster& roster, peers::Post& post,
                     bodies::Pool& pool, bool heir)
    : context_(context),
      roster_(roster),
      post_(post),
      pool_(pool),
      repliers_(context, roster),
      window_(context, roster),
      lags_(context, roster),
      lead_(context, roster, pool, lags_, heir),
      issued_{.term = context.term, .grant = roster.grant().grant} {}

void Sequencer::issue_grant(const consensus::Leader& leader, size_t clients) {
  lags_.watch();
  const ReplicaSet open = roster_.open() | only(context_.id);
  const bool news = open != issued_.grant.open || leader.under_way() != issued_.under_way;
  if ((context_.now < next_grant_ && !news) || !roster_.quorum_alive()) return;
  if (context_.now >= next_grant_) {
    next_grant_ = context_.now + pace::kPeriod;
    const Duration oldest = context_.now - std::min(pool_.oldest_unordered(), context_.now);
    // The pause of a hand-over is no overload.
    if (leader.takes_entries()) {
      window_.review(oldest, leader.commit_time(), clients, issued_.grant);
    }
  }
  ++issued_.serial;
  issued_.under_way = leader.under_way();
  issued_.busy = window_.rate().sends_per_s > context_.settings.bodies_per_s / 3.0;
  issued_.grant.open = open;
  issued_.grant.failing = roster_.failing();
  lags_.review(window_.rate().bytes_per_s, window_.room(), issued_.grant);
  roster_.take(issued_);
}

void Sequencer::cut_entry(consensus::Leader& leader, ReplicaId replier, uint64_t& room) {
  wire::Entry entry{.replier = replier};
  const size_t most = consensus::bodies_per_entry(post_);
  const uint64_t enough =
      std::min({kEntryBytes, context_.settings.log_bytes / 64, leader.quorum_room(), room});
  // A step shows in what reads return. So a reader that goes on until nothing is new would never
  // end, if each read were one.
  bool keeps_time = context_.wants_steps;
  for (size_t bytes = 0; entry.bodies.size() < most && bytes < enough;) {
    const bodies::BodyPtr body = pool_.take_to_order();
    if (!body) break;
    entry.bodies.push_back(body->ref);
    keeps_time = keeps_time && has_only_reads(*body);
    bytes += body->ref.shape.size() + sizeof *body;  // Memory can be what the quorum lacks.
    room -= std::min<uint64_t>(room, body->ref.shape.size());
    window_.on_ordered(*body);
    lead_.on_ordered(*body);
    if (context_.settings.spread == Spread::kLeader) {
      bodies::forward_body(context_, post_, *body, context_.others());
    }
  }
  const size_t count = entry.bodies.size();
  const Index index = leader.propose(std::move(entry), keeps_time);
  repliers_.assign(replier, index, count);
  window_.on_entry(index);
}

void Sequencer::note_clocks() {
  if (!roster_.clocks().latest() || std::exchange(clocks_noted_, true)) return;
  TESSERA_MARK("clocks cannot be told apart");
  context_.observer.note(
      "ordering nothing: the clocks of the replicas that are up disagree, and nothing shows "
      "which is right; set them, or start another replica");
}

void Sequencer::poll(consensus::Leader& leader, size_t clients,
                     const std::function<uint64_t()>& room) {
  issue_grant(leader, clients);
  lead_.poll(leader, window_.light(), !pool_.next_to_order() || room() > 0);
  if (issued_.busy && between_entries()) context_.wake_at(next_cut_);
  if (!leader.takes_entries() || (context_.in_doubt && roster_.repliers() == 0)) return;
  if (leader.stalled()) return TESSERA_MARK("ordering waits for a commit");
  if (leader.lacks_a_state()) return;
  // Time passes for the service only while a request could be ordered too.
  if (context_.awaits_time && !between_entries() && roster_.quorum_alive() && room() > 0)
    leader.tell_time();
  if (!pool_.next_to_order() || !context_.due(next_cut_)) return;
  // Until the time is known, an entry would get an old one, and revive expired holds.
  if (!leader.time()) return note_clocks();
  clocks_noted_ = false;
  // The next leader would have to sync these entries before it could even ask for votes.
  if (!roster_.quorum_awake()) return;
  // Payloads reach the log only later in the turn, so `room` has yet to count them.
  for (uint64_t left = room();
       pool_.next_to_order() && left > 0 && room() > 0 && leader.quorum_room() > 0;) {
    // Without room the others could not take on the replies of those that stall.
    ReplicaId replier = repliers_.choose(window_.room() > 0 ? lags_.stalled_lately() : 0);
    if (replier == kNoReplica) replier = repliers_.choose();
    if (replier == kNoReplica) return TESSERA_MARK("all reply queues full");
    cut_entry(leader, replier, left);
    next_cut_ = context_.now + window_.entry_gap(leader.commit_time());
    if (issued_.busy) context_.wake_at(next_cut_);
  }
}

}  // namespace tessera::replica
