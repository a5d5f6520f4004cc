#include "tessera/replication/replies/replier_choice.h"

#include "tessera/base/hooks.h"

namespace tessera::replies {
namespace {

constexpr Duration kReviewPeriod = 50ms;
// A replier whose replies keep being probed for reaches its peers but not the clients.
constexpr int32_t kProbesForAStrike = 4;
// A stall brings one burst of probes, for replies that have arrived meanwhile.
constexpr int kStrikesToBench = 3;
constexpr Duration kBenchTime = 5s;
// In entries: about the round trip by which news of a follower's apply trails the leader's own.
constexpr uint64_t kBacklogSlack = 12;

}  // namespace

ReplierChoice::ReplierChoice(peers::Context& context, const peers::Roster& roster)
    : context_(context), roster_(roster) {
  for (ReplicaId id = 0; id < context.size(); ++id) repliers_[id].probes = probes_against(id);
}

uint32_t ReplierChoice::probes_against(ReplicaId id) const {
  uint32_t probes = 0;
  for (ReplicaId witness = 0; witness < context_.size(); ++witness) {
    probes += roster_[witness].status.probes_against[id];
  }
  return probes;
}

void ReplierChoice::review() {
  if (context_.now < review_due_) return;
  review_due_ = context_.now + kReviewPeriod;
  // Negative when a witness has restarted.
  absl::InlinedVector<int32_t, kMaxReplicas> probes;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    probes.push_back(static_cast<int32_t>(probes_against(id) - repliers_[id].probes));
  }
  // A client that stalls probes for every replier's answers alike.
  auto sorted = probes;
  std::ranges::sort(sorted);
  const int32_t usual = sorted[sorted.size() / 2];
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    Replier& replier = repliers_[id];
    if (probes[id] >= 0 && probes[id] < kProbesForAStrike &&
        replier.bodies < 4 * kProbesForAStrike) {
      continue;
    }
    if (probes[id] < kProbesForAStrike + 2 * std::max(usual, 0) ||
        2 * static_cast<size_t>(probes[id]) < replier.bodies) {
      replier.strikes = std::max(replier.strikes - 1, 0);
    } else if (++replier.strikes >= kStrikesToBench) {
      TESSERA_MARK("replier benched");
      replier.strikes = kStrikesToBench + 1;  // So that its next try is a short one.
      replier.benched_until = context_.now + kBenchTime;
    }
    replier.probes = probes_against(id);
    replier.bodies = 0;
  }
}

// Queue length alone would still give a replica that is far behind one entry in a few.
ReplicaSet ReplierChoice::prompt(ReplicaSet choices) const {
  const auto backlog = [&](ReplicaId id) {
    return lead(context_.commit, roster_[id].status.applied);
  };
  uint64_t least = UINT64_MAX;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (contains(choices, id)) least = std::min(least, backlog(id));
  }
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (contains(choices, id) && backlog(id) - least > kBacklogSlack) choices &= ~only(id);
  }
  return choices;
}

ReplicaSet ReplierChoice::eligible() const {
  if (context_.settings.spread == Spread::kLeader) return only(context_.id);
  ReplicaSet trusted = roster_.repliers();
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (repliers_[id].benched_until > context_.now) trusted &= ~only(id);
  }
  if (trusted != 0) return trusted;
  return roster_.repliers() | only(context_.id);
}

ReplicaId ReplierChoice::choose(ReplicaSet stalling) {
  review();
  const ReplicaSet all = eligible();
  const ReplicaSet choices = prompt((all & ~stalling) != 0 ? all & ~stalling : all);
  ReplicaId best = kNoReplica;
  size_t shortest = context_.settings.reply_queue_bound;
  if (context_.settings.spread == Spread::kLeader) shortest *= context_.size();
  for (size_t step = 1; step <= context_.size(); ++step) {
    const auto id = static_cast<ReplicaId>((last_ + step) % context_.size());
    std::deque<Index>& queue = repliers_[id].queue;
    while (!queue.empty() && queue.front() <= roster_[id].status.replied) queue.pop_front();
    // The leader hears of its own replies half a round trip sooner, so it counts its queue longer.
    const size_t depth =
        queue.size() + (id == context_.id && choices != only(id) ? queue.size() / 4 : 0);
    if (contains(choices, id) && depth < shortest) {
      best = id;
      shortest = depth;
    }
  }
  return best;
}

void ReplierChoice::assign(ReplicaId replier, Index index, size_t bodies) {
  last_ = replier;
  repliers_[replier].queue.push_back(index);
  repliers_[replier].bodies += bodies;
}

}  // namespace tessera::replies
