#pragma once

#include <deque>
#include <set>

#include "tessera/replication/ports/log.h"
#include "tessera/replication/ports/observer.h"
#include "tessera/replication/wire/entry.h"

namespace tessera::replica {

// Collects what a replica finds on its disk at start.
class Recovery {
 public:
  // `checkpoint` is the service's. Without one it is index 0 and a founding_membership.
  explicit Recovery(CheckpointMeta checkpoint);

  // Takes the log's records, oldest first. False means that the log is damaged.
  [[nodiscard]] bool add(RecordKind kind, Index index, ByteView record);
  // Call last. False means that entries are missing between the checkpoint and the log.
  [[nodiscard]] bool finish();

  // After that, if the checkpoint's state is damaged. The replica then begins hollow, and its
  // service must be empty. False if the log has no committed point to go on from.
  [[nodiscard]] bool lose_state(std::string damage);
  // Instead of that, if the replica is to make do with the damaged state.
  void note_damage(std::string damage) { damage_ = std::move(damage); }
  [[nodiscard]] const std::string& damage() const { return damage_; }

  [[nodiscard]] const CheckpointMeta& checkpoint() const { return checkpoint_; }
  // Where the log goes on from: the checkpoint, or a later point if the replica is hollow.
  [[nodiscard]] const CheckpointMeta& start() const { return start_; }
  // For the replica whose log this is.
  [[nodiscard]] wire::VoteRecord vote(ReplicaId id, Incarnation incarnation) const;
  [[nodiscard]] const wire::VoteRecord& last_vote() const { return vote_; }
  void set_proof(Proof proof) { proof_ = proof; }
  [[nodiscard]] Proof proof() const { return proof_; }
  [[nodiscard]] Index solid() const { return solid_; }
  // False if the checkpoint got ahead of the log, which must then start again from it.
  [[nodiscard]] bool log_follows_checkpoint() const { return follows_; }
  // The records of the entries after the start.
  std::deque<Bytes>& entries() { return entries_; }
  // Those of the entries that lead up to the checkpoint's own, which is the last. They are of use
  // only to a peer that has fallen behind.
  std::deque<Bytes>& covered() { return covered_; }

 private:
  void add_covered(RecordKind kind, Index index, ByteView record);

  CheckpointMeta checkpoint_;
  CheckpointMeta start_;
  std::string damage_;
  wire::VoteRecord vote_;
  std::set<wire::Stay, std::greater<>> all_stays_;  // Of every vote record, the latest first.
  Proof proof_ = Proof::kNone;
  Index solid_{};
  std::deque<Bytes> entries_;
  std::deque<Bytes> covered_;
  Index last_covered_{};
  // The log is trimmed only to just before the checkpoint's own entry, so a log that starts later
  // shows that the checkpoint is older than it was.
  bool reaches_back_;
  bool follows_;
  bool gap_ = false;
};

}  // namespace tessera::replica
