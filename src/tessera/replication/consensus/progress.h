#pragma once

#include "tessera/replication/consensus/parts.h"

namespace tessera::consensus {

// Streams one term's entries to the followers, pipelined, and keeps them hearing from the leader.
class Streams {
 public:
  explicit Streams(Parts& parts);

  void on_status(ReplicaId from, const wire::Status& status);
  // Sends the entries after `index` unasked, and goes on even if the follower is still catching up
  // by its statuses until then.
  void send_after(ReplicaId id, Index index, Instant until);
  void poll();

 private:
  struct Stream {
    Index next{};
    Index anchor{};  // What the follower has, or is taken to have. It bounds what is in flight.
    Index rewound_to{};
    Instant rewound;
    Instant heartbeat_due;
    Instant tail_due = kNever;  // For an early heartbeat, if no more entries follow.
    Instant unasked_until;
    // The most that this incarnation has acknowledged in this term.
    Incarnation incarnation = Incarnation::kNone;
    Index acknowledged{};
  };

  [[nodiscard]] Index limit(ReplicaId id) const;
  void send_entries(ReplicaId id);
  void send_heartbeat(ReplicaId id);

  Parts& parts_;
  std::array<Stream, kMaxReplicas> streams_;
};

struct Appended {
  wire::Append append;
  size_t room_left = 0;
};
// The entries from `first` to `last`, or as many as fit one datagram.
Appended append_of(const RaftLog& log, Index first, Index last, const peers::Post& post);

// The most bodies that an entry can name and still fit one datagram.
size_t bodies_per_entry(const peers::Post& post);

}  // namespace tessera::consensus
