#pragma once

#include "tessera/replication/consensus/log.h"
#include "tessera/replication/peers/roster.h"
#include "tessera/replication/ports/spill_file.h"

namespace tessera::transfers {

// The entries that have left memory while a peer still needs them, on the disk. They end where the
// log in memory begins. So a restart or a snapshot may take far longer than memory lasts.
//
// One replica spills for each peer, so that no quorum waits for the added writes: the source of its
// snapshot, or else the next follower after it.
class Spill {
 public:
  Spill(peers::Context& context, const peers::Roster& roster, const consensus::RaftLog& log,
        SpillFile* file)
      : context_(context), roster_(roster), log_(log), file_(file) {}

  void poll();
  // Between these, the peer is fetching a snapshot from this replica.
  void on_copy_begun(ReplicaId peer);
  void on_copy_ended(ReplicaId peer) { copying_after_[peer].reset(); }

  // Whether the log's oldest entry should come here before it is forgotten.
  [[nodiscard]] bool wants_oldest() const;
  // Whether that had better wait for the disk.
  [[nodiscard]] bool busy() const;
  void take_oldest();

  // It holds the entries after this one, up to the log's base.
  [[nodiscard]] Index base() const {
    return last_ == log_.base() ? last_ - records_.size() : log_.base();
  }
  // The term and chain of the entry before one that it or the log holds, encoded.
  [[nodiscard]] Bytes link_before(Index index) const;
  [[nodiscard]] size_t size_of(Index index) const { return at(index).size; }
  // Gives the records from `first` up to `end`, or nothing if the disk has lost them.
  void read(Index first, Index end, std::function<void(ByteView)> done);
  [[nodiscard]] uint64_t bytes() const {
    return records_.empty() ? 0 : end_ - records_.front().offset;
  }

 private:
  struct Record {
    uint64_t offset;
    uint64_t size;
    Checksum checksum;
    Term term_before;
    Chain chain_before;
  };

  struct Sighting {
    Index commit{};
    Instant time = Instant::min();
  };

  [[nodiscard]] const Record& at(Index index) const { return records_.at(lead(index, base()) - 1); }
  // The peer needs the entries after this one. Empty if they are gone.
  [[nodiscard]] std::optional<Index> need_of(ReplicaId peer) const;
  [[nodiscard]] bool is_next_after(ReplicaId peer, Index need) const;
  [[nodiscard]] bool fetches(ReplicaId peer) const;
  // Whether it has taken no entries for so long that it must do with a snapshot.
  bool has_left(ReplicaId peer);
  void flush();
  void release_through(Index index);

  peers::Context& context_;
  const peers::Roster& roster_;
  const consensus::RaftLog& log_;
  SpillFile* file_;

  Instant next_poll_;
  std::array<std::optional<Index>, kMaxPeerSlots> copying_after_;  // The log's base as each began.
  std::array<Sighting, kMaxPeerSlots> last_moved_;
  ReplicaSet served_ = 0;
  bool fetched_ = false;       // One of them is catching up.
  std::optional<Index> need_;  // The least of theirs.
  std::deque<Record> records_;
  Index last_{};
  uint64_t end_ = 0;  // In the file, once `unflushed_` is there.
  Bytes unflushed_;
  uint64_t unwritten_bytes_ = 0;
};

}  // namespace tessera::transfers
