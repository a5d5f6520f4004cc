#include "tessera/replies/replier_choice.h"

#include "tessera/base/hooks.h"

namespace tessera::replies {
namespace {

constexpr Duration kReviewPeriod = 20ms;
// A replier whose replies keep being probed for reaches its peers but not the clients.
constexpr int32_t kProbesToBench = 4;
constexpr Duration kBenchTime = 5s;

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
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    Replier& replier = repliers_[id];
    // Negative when a witness has restarted.
    const auto probes = static_cast<int32_t>(probes_against(id) - replier.probes);
    if (probes >= 0 && probes < kProbesToBench && replier.bodies < 4 * kProbesToBench) continue;
    if (probes >= kProbesToBench && 2 * static_cast<size_t>(probes) >= replier.bodies) {
      TESSERA_MARK("replier benched");
      replier.benched_until = context_.now + kBenchTime;
    }
    replier.probes = probes_against(id);
    replier.bodies = 0;
  }
}

ReplicaSet ReplierChoice::eligible() const {
  if (context_.settings.spread == Spread::kLeader) return only(context_.id);
  ReplicaSet trusted = roster_.healthy();
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (repliers_[id].benched_until > context_.now) trusted &= ~only(id);
  }
  if (trusted != 0) return trusted;
  return roster_.healthy() | only(context_.id);
}

ReplicaId ReplierChoice::choose() {
  review();
  const ReplicaSet choices = eligible();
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
