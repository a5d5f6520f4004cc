#include "tessera/replication/replica/recovery.h"

#include "tessera/compat/wire/lines.h"

namespace tessera::replica {

Recovery::Recovery(CheckpointMeta checkpoint)
    : checkpoint_(std::move(checkpoint)),
      start_(checkpoint_),
      reaches_back_(checkpoint_.index == Index{}),
      follows_(reaches_back_) {}

bool Recovery::add(RecordKind kind, Index index, ByteView record) {
  if (kind == RecordKind::kPayload) return true;
  if (kind == RecordKind::kVote) {
    const auto vote = wire::decode_vote(record);
    vote_ = vote.value_or(vote_);
    all_stays_.insert(vote_.stays.begin(), vote_.stays.end());
    solid_ = std::max(solid_, index);
    return vote.has_value();
  }
  if (kind == RecordKind::kRestart && !record.empty()) {
    const auto point = decode_meta(record);
    if (!point || point->index != index || point->membership.size() != start_.membership.size()) {
      return false;
    }
    if (index > start_.index) start_ = *point;
    solid_ = std::max(solid_, index);
  }
  Term term = start_.term;
  Chain chain = start_.chain;
  if (kind == RecordKind::kEntry) {
    ByteView rest = record;
    const auto stored = wire::take_stored_entry(rest);
    if (!stored || !rest.empty() || !stored->entry.valid(checkpoint_.membership.size()))
      return false;
    term = stored->entry.term;
    chain = stored->entry.chain;
  } else if (kind != RecordKind::kRestart) {
    return false;
  }

  if (index <= start_.index) {
    add_covered(kind, index, record);
    entries_.clear();
    reaches_back_ = true;
    follows_ = index == start_.index && term == start_.term && chain == start_.chain;
    gap_ = false;
  } else if (const uint64_t before = lead(index, start_.index) - 1;
             kind == RecordKind::kRestart || !reaches_back_ || before > entries_.size()) {
    gap_ = true;
  } else {
    entries_.resize(before);
    entries_.push_back(copy_of(record));
  }
  return true;
}

// In format 3, release 0.3.0 drops all stays, while peers may remember this replica's. Those of
// others stay forgotten, since their owners may have lost them for good.
wire::VoteRecord Recovery::vote(ReplicaId id, Incarnation incarnation) const {
  wire::VoteRecord record = vote_;
  for (const wire::Stay& stay : all_stays_) {
    const auto supersedes = [&](const wire::Stay& kept) {
      return kept.id == id && kept.incarnation == stay.incarnation;
    };
    const bool own = stay.id == id && wire::lines::owner_of(stay) == incarnation;
    if (own && std::ranges::none_of(record.stays, supersedes)) record.stays.push_back(stay);
  }
  return record;
}

void Recovery::add_covered(RecordKind kind, Index index, ByteView record) {
  if (kind == RecordKind::kRestart || index > last_covered_ + 1) covered_.clear();
  covered_.resize(covered_.size() - std::min(covered_.size(), lead(last_covered_ + 1, index)));
  if (kind == RecordKind::kEntry) covered_.push_back(copy_of(record));
  last_covered_ = index;
}

bool Recovery::finish() {
  if (!follows_) {
    entries_.clear();
    covered_.clear();
  }
  return !gap_;
}

bool Recovery::lose_state(std::string damage) {
  damage_ = std::move(damage);
  checkpoint_ = {.membership = founding_membership(start_.membership.size())};
  covered_.clear();
  if (start_.index > Index{}) return true;
  if (solid_ == Index{} || entries_.empty()) return false;
  // There has been no checkpoint. A log's first entry changes no member.
  ByteView record = entries_.front();
  const wire::Entry first = wire::take_checked_entry(record).value().entry;
  start_ = {Index{1}, first.term, first.time, start_.membership, first.chain};
  start_.format = std::max(kOldestFormat, first.format());
  entries_.pop_front();
  return true;
}

}  // namespace tessera::replica
