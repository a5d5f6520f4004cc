#include "tessera/replication/replica/agreement.h"

namespace tessera::replica {
namespace {

// A peer that is further behind compares by itself, once it has got as far as a sample from here.
constexpr size_t kSamplesKept = 1024;

}  // namespace

void Agreement::on_status(ReplicaId from, const wire::Status& status,
                          const CheckpointMeta& history) {
  const bool in_memory = status.commit >= log_.base() && status.commit <= context_.commit;
  if (in_memory ? log_.chain_at(status.commit) != status.commit_chain
                : history.excludes(status.commit, status.commit_chain)) {
    context_.split = status.commit;
  }
  // A term has had two leaders. What the peer acknowledges or commits is not this log's entries.
  if (status.last_era != 0 && log_.has_rival(status.last_term, status.last_era)) {
    context_.split = log_.last();
  }
  Comparison& comparison = peers_[from];
  // Without a sample it has a new state, from its disk or from a snapshot.
  if (comparison.run != roster_[from].run || !status.state) comparison = {roster_[from].run};
  if (!status.state || comparison.waiting) return;
  comparison.waiting = {status.applied, *status.state};
  compare(comparison);
}

void Agreement::on_applied(Index index, Checksum state) {
  if (!samples_.empty() && samples_.back().index + 1 != index) samples_.clear();
  if (samples_.size() == kSamplesKept) samples_.pop_front();
  samples_.push_back({index, state});
  for (Comparison& comparison : peers_) compare(comparison);
}

std::optional<Checksum> Agreement::state_at(Index index) const {
  if (samples_.empty() || index < samples_.front().index || index > samples_.back().index) {
    return std::nullopt;
  }
  return samples_[lead(index, samples_.front().index)].state;
}

void Agreement::compare(Comparison& comparison) {
  if (!comparison.waiting || samples_.empty()) return;
  const Sample theirs = *comparison.waiting;
  if (theirs.index > samples_.back().index) return;
  comparison.waiting.reset();
  // Not every sample covers the whole state, so a later one that agrees excuses nothing.
  if (state_at(theirs.index).value_or(theirs.state) != theirs.state) {
    comparison.differed = theirs.index;
  }
}

std::optional<std::string> Agreement::reason_to_stop() const {
  if (context_.split) {
    return "two different entries were committed, or may have been, at index " +
           std::to_string(number(*context_.split)) +
           " or before it, so a machine was rolled back while the others that had its entries "
           "could not be reached";
  }
  int margin = 1;
  Index latest{};
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    const std::optional<Index>& differed = peers_[id].differed;
    if (id == context_.id || !roster_.heard_within(id, context_.settings.election_timeout))
      continue;
    margin += differed ? -1 : 1;
    latest = std::max(latest, differed.value_or(Index{}));
  }
  if (margin > 0) return std::nullopt;
  return "its state after entry " + std::to_string(number(latest)) +
         " differs from that of the other replicas, though their logs are the same";
}

}  // namespace tessera::replica
