#pragma once

#include <deque>

#include "tessera/replication/bodies/pool.h"
#include "tessera/replication/consensus/commit_watch.h"
#include "tessera/replication/consensus/holding.h"
#include "tessera/replication/ports/log.h"

namespace tessera::consensus {

// When this replica saw an entry pass each stage, or kNever.
struct EntryTimes {
  Instant named = kNever;
  Instant appended = kNever;
  Instant log_synced = kNever;
  Instant synced = kNever;
  Instant committed = kNever;
};

// An entry and the bodies that it pins. It never changes, so the apply thread may read it.
struct HeldEntry : wire::Entry {
  Index index{};
  std::vector<bodies::BodyPtr> held;
  bool live = false;  // It came from the leader, not from the disk or a transfer.

  mutable EntryTimes times;  // For the replica's thread only.

  [[nodiscard]] bool has_cores() const;
  [[nodiscard]] size_t memory_bytes() const;
  [[nodiscard]] uint64_t body_bytes() const;  // Cores and extras.
  // Frees the extras, but for those of bodies that a later entry names again.
  void drop_extras() const;
};
using EntryPtr = std::shared_ptr<const HeldEntry>;

// The memory that entries may take at any pace. While the quorum needs a hollow replica they may
// take as much again, at a rate that falls with the square of what is left.
inline uint64_t unpaced_memory(const Settings& settings) {
  return std::max(settings.log_bytes, 3 * settings.retained_bytes);
}

// The Raft log and vote: in memory from `base`, and on their way to the disk.
class RaftLog {
 public:
  RaftLog(peers::Context& context, bodies::Pool& pool, Log& disk, const CheckpointMeta& checkpoint);

  [[nodiscard]] Index base() const { return base_; }
  [[nodiscard]] Index last() const { return base_ + entries_.size(); }
  [[nodiscard]] Index synced() const { return synced_; }
  // How long the entries of the last sync waited for it, at most.
  [[nodiscard]] Duration sync_time() const { return sync_time_; }
  // How long the oldest entry that is not synced has waited so far.
  [[nodiscard]] Duration unsynced_for() const {
    return unsynced_.empty() ? 0us : context_.now - unsynced_.front().since;
  }
  // From base() to last().
  [[nodiscard]] Term term_at(Index index) const {
    return index == base_ ? base_term_ : at(index)->term;
  }
  [[nodiscard]] const EntryPtr& at(Index index) const {
    return entries_.at(lead(index, base_) - 1);
  }
  [[nodiscard]] Chain chain_at(Index index) const {
    return index == base_ ? base_chain_ : at(index)->chain;
  }
  [[nodiscard]] bool has(Index index, Term term, Chain chain) const {
    return index >= base_ && index <= last() && term_at(index) == term && chain_at(index) == chain;
  }
  // Whether this log ends with another leader's entries of that term.
  [[nodiscard]] bool has_rival(Term term, uint64_t era) const {
    return term == term_at(last()) && !have_one_leader(era, chain_at(last()).era);
  }
  // Whether it does, or another entry than this is committed here. Either takes a rollback, and
  // those entries may have been answered.
  [[nodiscard]] bool contradicts(Index index, Term term, Chain chain) const {
    if (has_rival(term, chain.era)) return true;
    return index >= base_ && index <= context_.commit && !has(index, term, chain);
  }
  // The same for a whole entry, which may also record an election that this replica disputes.
  [[nodiscard]] bool contradicts(Index index, const wire::Entry& entry) const;
  // The same for the history of a snapshot.
  [[nodiscard]] bool contradicts(const CheckpointMeta& history) const;
  [[nodiscard]] Reach end() const { return {term_at(last()), last()}; }
  // Whether the entry itself is here. The one at the base may have been skipped.
  [[nodiscard]] bool holds(Index index, Term term) const {
    return index > base_ && index <= last() && term_at(index) == term;
  }
  [[nodiscard]] UnixMs time_at(Index index) const {
    return index == base_ ? base_time_ : at(index)->time;
  }
  [[nodiscard]] UnixMs last_time() const { return time_at(last()); }
  // Zero if that entry is not here.
  [[nodiscard]] uint32_t last_doubt_ms() const {
    return entries_.empty() ? 0 : entries_.back()->doubt_ms;
  }
  // No group goes on in an older format than the previous release's.
  [[nodiscard]] uint8_t format_at(Index index) const {
    return std::max(kOldestFormat, index == base_ ? base_format_ : at(index)->format());
  }
  // What a log needs in order to go on from here. From base() to last().
  [[nodiscard]] CheckpointMeta point_at(Index index) const;
  [[nodiscard]] size_t memory_bytes() const { return memory_bytes_; }
  // How many bodies this run has logged in entries that it then gave up uncommitted.
  [[nodiscard]] uint64_t bodies_truncated() const { return bodies_truncated_; }

  // Pins an entry's bodies. The result goes to append or to release.
  EntryPtr hold(wire::Entry entry, Index index, bool live);
  EntryPtr hold(wire::StoredEntry stored, Index index);
  void release(const HeldEntry& entry);

  // Replaces any entries from its index on. Its cores are here.
  void append(const EntryPtr& entry);
  // The same for an entry that the disk holds already.
  void load(const EntryPtr& entry);
  // Gives an empty log the entries that end with its checkpoint's. The first becomes the base.
  void load_covered(std::deque<EntryPtr> entries);
  // Takes the newest vote record, once the entries are loaded.
  void load_vote(const wire::VoteRecord& record, Index solid);
  // Goes on from a durable checkpoint. Later entries stay if they follow it.
  void restart(const CheckpointMeta& checkpoint, bool force);
  // Whether the log agrees with the committed one up to this point of it.
  [[nodiscard]] bool reaches(const CheckpointMeta& point) const {
    return point.index <= context_.commit || has(point.index, point.term, point.chain);
  }
  // Goes on from a solid point. If it does not reach it, it leaves a hole behind.
  void skip_to(const CheckpointMeta& point);
  // Drops the oldest entry, which a checkpoint covers, from memory.
  void forget_oldest();

  // The commit is solid up to here, which may be past this replica's own.
  void raise_solid(Index index);
  // The furthest that a replica is known to have come, in this run or an earlier one.
  [[nodiscard]] const wire::Receipt& receipt(ReplicaId id) const { return vote_.receipts[id]; }
  void raise_receipt(ReplicaId id, const wire::Receipt& receipt);
  // Records the solid commit, the commit and the receipts, if they have moved. Each entry takes
  // them along.
  void save_solid();
  // Does so soon after the last entry too. After a power cut, only that shows what was answered.
  void poll(const peers::Roster& roster);
  // Whether the last entry was followed by an outage, for the next leader to flag.
  [[nodiscard]] const CommitWatch& watch() const { return watch_; }
  void save_vote(const wire::StoredVote& vote);
  [[nodiscard]] bool vote_synced() const { return vote_write_ <= synced_write_; }
  // The latest stay that is known of each incarnation, and the same as the disk has them.
  [[nodiscard]] const std::vector<wire::Stay>& stays() const { return vote_.stays; }
  [[nodiscard]] const std::vector<wire::Stay>& synced_stays() const {
    return replaced_stays_.empty() ? stays() : replaced_stays_.front().second;
  }
  void save_stays(std::vector<wire::Stay> stays);
  // The last `mark_wait` of the time that it took was the mark's.
  void on_synced(WriteId write, Duration mark_wait = {});

 private:
  struct Unsynced {
    WriteId write;
    Index index;
    Instant since;
  };

  [[nodiscard]] Holding holding() const { return {context_.id, end(), vote_.receipts}; }
  [[nodiscard]] bool disputes(Term term, const std::vector<Ballot>& ballots) const;
  void note_giving_up();
  void truncate_from(Index index);
  void push(const EntryPtr& entry);
  WriteId begin_at(const CheckpointMeta& point, ByteView record);
  [[nodiscard]] bool has_news() const { return context_.solid > solid_saved_ || new_receipts_; }
  WriteId write_vote();
  void publish();

  peers::Context& context_;
  bodies::Pool& pool_;
  Log& disk_;

  Index base_;
  Term base_term_;
  UnixMs base_time_;
  Chain base_chain_;
  uint8_t base_format_;
  std::deque<EntryPtr> entries_;
  std::deque<Membership> memberships_;  // The one in force at the base, and each since.
  size_t memory_bytes_ = 0;
  uint64_t bodies_truncated_ = 0;

  std::deque<Unsynced> unsynced_;
  Index synced_;
  Duration sync_time_{};
  wire::VoteRecord vote_;
  std::deque<std::pair<WriteId, std::vector<wire::Stay>>> replaced_stays_;  // By unsynced writes.
  // The best log that this run has given up. The election that dropped it may only be seen later.
  Holding given_up_;
  bool new_receipts_ = false;
  Index solid_known_{};
  Index solid_saved_{};
  Instant solid_due_;
  WriteId vote_write_ = 0;
  WriteId synced_write_ = 0;
  CommitWatch watch_{context_.now};
  UnixMs watched_time_ = 0;
};

// Calls `take` with each part of the entry's record, in order. `head` is scratch space.
template <class Take>
void for_each_record_part(const HeldEntry& entry, Bytes& head, Take take) {
  head.clear();
  Writer(head).put(wire::kEntryRecordStart, static_cast<const wire::Entry&>(entry));
  take(ByteView(head));
  for (const bodies::BodyPtr& body : entry.held) take(body->content.core());
}

}  // namespace tessera::consensus
