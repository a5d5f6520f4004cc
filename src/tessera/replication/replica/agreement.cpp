#include "tessera/replication/replica/agreement.h"

#include <charconv>

namespace tessera::replica {
namespace {

// A peer that is further behind compares by itself, once it has got as far as a sample from here.
constexpr size_t kSamplesKept = 1024;
// Stored in the files of replicas that have stopped, so it must not change.
constexpr std::string_view kSplitAt =
    "two different entries were committed, or may have been, at index ";

}  // namespace

std::optional<Index> Agreement::find_split(const wire::Status& status,
                                           const CheckpointMeta& history) const {
  const bool in_memory = status.commit >= log_.base() && status.commit <= context_.commit;
  if (in_memory ? log_.chain_at(status.commit) != status.commit_chain
                : history.excludes(status.commit, status.commit_chain)) {
    return status.commit;
  }
  // It has committed more, and yet nothing of the term that is committed here.
  if (status.commit > context_.commit && status.last_term < log_.term_at(context_.commit)) {
    return context_.commit;
  }
  // A term has had two leaders. What the peer acknowledges or commits is not this log's entries.
  if (status.last_era != 0 && log_.has_rival(status.last_term, status.last_era)) {
    return log_.last();
  }
  return std::nullopt;
}

void Agreement::compare_state(ReplicaId from, const wire::Status& status) {
  Comparison& comparison = peers_[from];
  // Without a sample it has a new state, from its disk or from a snapshot.
  if (comparison.run != roster_[from].run || !status.state) comparison = {roster_[from].run};
  if (status.state && !comparison.waiting) comparison.waiting = {status.applied, *status.state};
  compare_all_of(from);
}

void Agreement::on_applied(Index index, Checksum state) {
  if (!samples_.empty() && samples_.back().index + 1 != index) {
    samples_.clear();
    for (Comparison& comparison : peers_) comparison = {comparison.run, comparison.waiting};
  }
  if (samples_.size() == kSamplesKept) samples_.pop_front();
  samples_.push_back({index, state});
  for (ReplicaId id = 0; id < context_.size(); ++id) compare_all_of(id);
}

std::optional<Checksum> Agreement::state_at(Index index) const {
  if (samples_.empty() || index < samples_.front().index || index > samples_.back().index) {
    return std::nullopt;
  }
  return samples_[lead(index, samples_.front().index)].state;
}

bool Agreement::compare(Comparison& comparison, const wire::Sample& theirs) {
  const std::optional<Checksum> own = state_at(theirs.index);
  // Not every sample covers the whole state, so a later one that agrees excuses nothing.
  if (own && own != theirs.state && !comparison.differed)
    comparison.differed = {theirs.index, *own};
  return own == theirs.state;
}

void Agreement::compare_all_of(ReplicaId id) {
  if (id == context_.id || samples_.empty()) return;
  Comparison& comparison = peers_[id];
  const std::optional<wire::Sample>& disputed = roster_[id].status.dispute.own;
  if (disputed && compare(comparison, *disputed)) comparison.backed = disputed;
  if (comparison.waiting && comparison.waiting->index <= samples_.back().index) {
    compare(comparison, *comparison.waiting);
    comparison.waiting.reset();
  }
}

void Agreement::poll() {
  dispute_ = {.camp = 1};
  size_t rivals = 0;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (id == context_.id || !roster_.heard_lately(id)) continue;
    const Comparison& comparison = peers_[id];
    const wire::Dispute& theirs = roster_[id].status.dispute;
    if (comparison.differed) {
      rivals = std::max<size_t>({rivals, theirs.camp, 1});
      if (!dispute_.own || comparison.differed->index < dispute_.own->index) {
        dispute_.own = comparison.differed;
      }
      continue;
    }
    if (theirs.own && theirs.own == comparison.backed) dispute_.backs |= only(id);
    if (contains(theirs.backs, context_.id)) ++dispute_.camp;
  }
  outvoted_ = rivals >= context_.membership.quorum() && rivals > dispute_.camp;
  dispute_.in_doubt = rivals >= dispute_.camp;
  if (std::exchange(context_.in_doubt, dispute_.in_doubt) == dispute_.in_doubt) return;
  context_.observer.note(dispute_.in_doubt
                             ? "its state differs from a peer's, so it answers nothing until "
                               "others have shown which is right"
                             : "its state is no longer in doubt");
}

std::optional<std::string> Agreement::reason_to_stop() const {
  if (context_.split) {
    return std::string(kSplitAt) + std::to_string(number(*context_.split)) +
           " or before it, so a machine was rolled back while the others that had its entries "
           "could not be reached";
  }
  if (!outvoted_ || !dispute_.own) return std::nullopt;
  return "its state after entry " + std::to_string(number(dispute_.own->index)) +
         " differs from that of the other replicas, though their logs are the same";
}

std::optional<Index> Agreement::split_in(std::string_view reason) {
  if (!reason.starts_with(kSplitAt)) return std::nullopt;
  uint64_t index = 0;
  std::from_chars(reason.data() + kSplitAt.size(), reason.data() + reason.size(), index);
  return Index{index};
}

}  // namespace tessera::replica
