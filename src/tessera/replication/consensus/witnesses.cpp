#include "tessera/replication/consensus/witnesses.h"

#include "tessera/base/hooks.h"
#include "tessera/compat/wire/lines.h"

namespace tessera::consensus {
namespace {

Reach reach_of(const wire::Testimony& testimony) { return {testimony.last_term, testimony.last}; }

// The least value that `count` of them do not exceed. Any that many witnesses will do.
template <class T>
std::optional<T> bound_of(size_t count, std::vector<T> values) {
  if (values.size() < count) return std::nullopt;
  std::ranges::sort(values);
  return values[count - 1];
}

}  // namespace

// The best of these logs has every change of members that has been committed.
auto Witnesses::best_log() const {
  return std::ranges::max_element(witnesses_, {},
                                  [](const auto& one) { return reach_of(one.second.latest); });
}

void Witnesses::hear(const wire::PeerHeader& from, wire::Testimony testimony, Reach own,
                     const Membership& members) {
  const Witness first{from.term, testimony.backed, testimony.voted_for};
  Witness& witness = witnesses_.try_emplace({from.from, from.incarnation}, first).first->second;
  if (wire::lines::line_of(witness.latest.stay) != wire::lines::line_of(testimony.stay))
    witness = first;  // Another copy.
  witness.latest = std::move(testimony);
  if (witness.latest.term_synced) note_settled(witness, from.term);

  const auto best = best_log();
  // A learner whose disk is gone may have had the only copy of a change, which would then keep
  // the disk in its place from counting for good. To forget its word is as safe as to miss it.
  if (const auto [id, incarnation] = best->first;
      id == from.from && incarnation != from.incarnation &&
      !best->second.latest.members.votes(id, incarnation)) {
    witnesses_.erase(best);
  }
  judge(own, members);
}

void Witnesses::dismiss(const std::function<bool(const wire::Stay&)>& such, Reach own,
                        const Membership& members) {
  const auto dismissed = [&](const auto& one) { return such(one.second.latest.stay); };
  if (std::erase_if(witnesses_, dismissed) > 0) judge(own, members);
}

// Of its logs in later terms the shortest will do, and a longer one may never be seen again.
void Witnesses::note_settled(Witness& witness, Term term) const {
  const auto counts = [this](Term settled) { return verdict_ && settled > verdict_->begun; };
  const Reach reach = reach_of(witness.latest);
  if (counts(witness.settled_term) && !(counts(term) && reach < witness.settled)) return;
  witness.settled_term = term;
  witness.settled = reach;
}

void Witnesses::judge(Reach own, const Membership& own_members) {
  const auto best = best_log();
  const bool better = best != witnesses_.end() && reach_of(best->second.latest) > own;
  const Membership& members = better ? best->second.latest.members : own_members;
  std::map<ReplicaId, const Witness*> voters;
  heard_ = 0;
  for (const auto& [who, witness] : witnesses_) {
    if (!members.votes(who.first, who.second)) continue;
    voters[who.first] = &witness;
    heard_ |= only(who.first);
  }
  // Never fewer, though the rest answer from new disks: those may have been the other holders.
  const size_t needed = members.size() - members.quorum() + 1;
  std::vector<Term> first_terms;
  first_terms.reserve(voters.size());
  for (const auto& [id, witness] : voters) first_terms.push_back(witness->first_term);
  verdict_.reset();
  const std::optional<Term> begun = bound_of(needed, std::move(first_terms));
  if (!begun) return;

  // Nobody stands without the word of a leader or a quorum in the term before.
  ReplicaSet backed = 0;
  ReplicaSet leaders = 0;
  ReplicaSet not_ahead = 0;
  std::vector<Reach> logs;
  for (const auto& [id, witness] : voters) {
    if (witness->first_term == *begun) {
      backed |= witness->first_backed;
      if (witness->first_vote < members.size()) leaders |= only(witness->first_vote);
    }
    if (witness->first_term <= *begun) not_ahead |= only(id);
    if (witness->settled_term > *begun || TESSERA_PLANTED("late_word_counts")) {
      logs.push_back(witness->settled);
    }
  }
  // Only a leader knows its heir. So one that is no witness, such as this replica, may have any.
  for (ReplicaId id = 0; id < kMaxReplicas; ++id) {
    if (contains(leaders & ~not_ahead, id)) backed |= ~only(id);
  }
  const bool doubtful = (backed & first_replicas(members.size()) & ~not_ahead & ~only(self_)) != 0;
  if (doubtful) TESSERA_MARK("an unheard peer may be standing");
  verdict_ = {*begun, doubtful ? next(*begun) : *begun, bound_of(needed, std::move(logs))};
}

}  // namespace tessera::consensus
