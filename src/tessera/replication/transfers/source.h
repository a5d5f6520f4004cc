#pragma once

#include <set>

#include "tessera/replication/consensus/log.h"
#include "tessera/replication/peers/post.h"
#include "tessera/replication/transfers/self_check.h"
#include "tessera/replication/transfers/spill.h"

namespace tessera::transfers {

// The giving side of transfers. It only answers, so a receiver that vanishes costs it nothing but
// an open snapshot, which lapses.
class Source {
 public:
  Source(peers::Context& context, peers::Post& post, const consensus::RaftLog& log,
         Snapshots& snapshots, const SelfCheck& self_check, Spill& spill)
      : context_(context),
        post_(post),
        log_(log),
        snapshots_(snapshots),
        self_check_(self_check),
        spill_(spill) {}

  void on_ask(ReplicaId from, const wire::ChunkAsk& ask);
  void poll();

 private:
  // One for each peer at most.
  struct Lease {
    uint64_t round = 0;
    uint64_t id = 0;
    std::optional<Snapshot> snapshot;  // Empty while it is being opened.
    Instant used;
  };

  void serve(ReplicaId to, const wire::ChunkAsk& ask, const wire::EntriesChunk& chunk);
  void serve(ReplicaId to, const wire::ChunkAsk& ask, const wire::ListingChunk& chunk);
  void serve(ReplicaId to, const wire::ChunkAsk& ask, const wire::FileChunk& chunk);
  void send(ReplicaId to, const wire::ChunkAsk& ask, ByteView bytes);
  void refuse(ReplicaId to, const wire::ChunkAsk& ask);
  // False if the request is to be dropped.
  bool begin_read(ReplicaId to, const wire::ChunkAsk& ask);
  void end_lease(ReplicaId peer);

  peers::Context& context_;
  peers::Post& post_;
  const consensus::RaftLog& log_;
  Snapshots& snapshots_;
  const SelfCheck& self_check_;
  Spill& spill_;
  std::array<std::optional<Lease>, kMaxPeerSlots> leases_;
  uint64_t last_snapshot_id_ = 0;
  std::set<std::pair<ReplicaId, uint64_t>> reads_;  // The transfers that wait for the disk.
  Bytes scratch_;
};

}  // namespace tessera::transfers
