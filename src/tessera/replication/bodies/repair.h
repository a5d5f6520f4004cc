#pragma once

#include "tessera/replication/bodies/pool.h"
#include "tessera/replication/peers/post.h"

namespace tessera::bodies {

// Fetches the bytes that this replica missed: from followers, then the leader, then the client.
class Repair {
 public:
  Repair(peers::Context& context, const peers::Roster& roster, peers::Post& post, Pool& pool)
      : context_(context), roster_(roster), post_(post), pool_(pool) {}

  // Something shows that bytes of this body were lost.
  void lost(const BodyPtr& body) { list(body, context_.now, false); }
  // Bytes are missing, but may be on their way from the client.
  void overdue(const BodyPtr& body) { list(body, context_.now + grace_, true); }
  // The same, if they can be nowhere but in this replica's socket.
  void overtaken(const BodyPtr& body) { list(body, context_.now, true); }
  // The client's own datagram came, whether or not peers had been asked.
  void came_from_client(Body& body);
  // The client has sent these bytes again, and they are in the pool.
  void on_resent(const Body& body, size_t bytes);
  // One more body was named. Most need no repair, which lets the grace shrink.
  void count_named();

  void on_piece(ReplicaId from, const wire::RepairPiece& message, ByteView bytes);
  void on_lack(ReplicaId from, const wire::RepairLack& lack);
  // No answer can leave until the term has `committed` an entry, so on a full link extras wait.
  void poll(bool committed);

  // Whether any bytes are missing that an entry names, or that have been asked for.
  [[nodiscard]] bool awaited() const;
  // Whether more is missing than may be asked for at once.
  [[nodiscard]] bool starved() const { return starved_; }
  // The same of late, or more bodies than may be, however small.
  [[nodiscard]] bool starved_lately() const { return starved_ || context_.now < starved_until_; }

 private:
  // The requests that have yet to be answered.
  struct Load {
    std::array<size_t, kMaxReplicas> asks{};
    size_t bytes = 0;
    size_t log_bytes = 0;  // The part that the log waits for.
  };

  void list(const BodyPtr& body, Instant due, bool on_suspicion);
  [[nodiscard]] bool wants_extra(const Body& body) const;
  [[nodiscard]] bool satisfied(const Body& body) const;
  [[nodiscard]] wire::Ranges missing(const Body& body) const;
  [[nodiscard]] bool deaf(ReplicaId peer) const;
  [[nodiscard]] ReplicaSet sources(const Body& body) const;
  [[nodiscard]] size_t expected_bytes(const Body& body) const;
  void count(Load& load, const Body& body) const;
  [[nodiscard]] Load review();
  void ask(Body& body, Load& load, size_t budget);
  void ask_client(Body& body, Load& load);
  void flush(ReplicaId peer);
  void answered(Body& body, ReplicaId from);
  [[nodiscard]] Duration timeout() const { return 2 * roster_.round_trip() + 2ms; }
  [[nodiscard]] Duration timeout(ReplicaId peer) const;

  peers::Context& context_;
  const peers::Roster& roster_;
  peers::Post& post_;
  Pool& pool_;

  std::vector<BodyPtr> listed_;
  Instant next_due_ = kNever;
  std::array<wire::RepairAsk, kMaxReplicas> asks_;
  // When each peer was first asked since its last answer.
  std::array<std::optional<Instant>, kMaxReplicas> awaited_since_;
  std::array<size_t, kMaxReplicas> unanswered_{};
  bool starved_ = false;
  Instant starved_until_;
  bool cores_first_ = false;
  // How long to wait on suspicion. It settles where one body in a hundred is asked for needlessly.
  Duration grace_ = 1ms;
  uint32_t named_ = 0;
};

// Answers a peer's request from the pool.
void serve_repair(peers::Context& context, peers::Post& post, const Pool& pool, ReplicaId to,
                  const wire::RepairAsk& ask);
// Sends a whole body to peers that did not ask for it.
void forward_body(const peers::Context& context, peers::Post& post, const Body& body,
                  ReplicaSet to);

}  // namespace tessera::bodies
