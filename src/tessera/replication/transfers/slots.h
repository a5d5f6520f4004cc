#pragma once

#include <array>
#include <deque>

#include "tessera/replication/peers/post.h"

namespace tessera::transfers {

// A transfer's pace is judged over this time, which spans several round trips of the longest path.
constexpr Duration kLapTime = 1s;

// The receive slots. Each fetches one chunk, and belongs to a term, a run of its sender, and a
// transfer number. Chunks are taken in the order asked. Nothing here ever waits for a slot.
class Slots {
 public:
  struct Fetched {
    wire::Chunk chunk;
    Bytes bytes;
  };

  Slots(peers::Context& context, const peers::Roster& roster, peers::Post& post)
      : context_(context), roster_(roster), post_(post), next_transfer_(context.random() >> 16) {}

  [[nodiscard]] size_t used() const { return slots_.size(); }
  [[nodiscard]] bool has_free() const;
  // How much to ask for in a chunk. It is less on a slow link.
  [[nodiscard]] size_t chunk_bytes() const;
  // The same for a snapshot's next chunk, or zero if that has to wait.
  [[nodiscard]] size_t file_chunk_bytes() const;
  // Where a source should cut off a chunk whose entries are far larger than expected.
  [[nodiscard]] uint32_t enough_bytes() const {
    return static_cast<uint32_t>(std::min(4 * most_bytes_, wire::kMaxAskedBytes));
  }
  // The slots hold too little of a round trip to keep up with the group, so chunks may be twice as
  // large. The link still bounds them.
  void widen();
  void reset_width() { most_bytes_ = context_.settings.transfer_chunk_bytes; }
  [[nodiscard]] std::vector<ReplicaId> sources() const;

  void fetch(ReplicaId source, const wire::Chunk& chunk);
  // Frees the oldest slot if its chunk is whole.
  std::optional<Fetched> take();
  void clear() { slots_.clear(); }

  void on_piece(ReplicaId from, Run run, const wire::ChunkPiece& piece, ByteView bytes);
  void on_refusal(ReplicaId from, const wire::ChunkRefusal& refusal);

  struct Failure {
    ReplicaId source;
    bool refused;
    bool timed_out;
  };
  // Asks again for lost pieces. If a slot has failed, frees them all and says so: the later ones
  // are no use without it, and the caller resumes from what it has taken.
  // `waiting` says that the caller wants bytes even if no slot is open, which counts as a stall.
  std::optional<Failure> poll(bool waiting = false);
  // Nothing is wanted, or no peer could give it. The next stall is timed from here.
  void end_stall() { stall_ = {}; }

 private:
  // Nothing depends on how much quicker a link is.
  static constexpr size_t kQuickLinkBytesPerS = 8'000'000;

  struct Slot {
    Term term;
    ReplicaId source;
    Run source_run;
    uint64_t transfer;
    wire::Chunk chunk;
    Instant opened;
    wire::Assembly assembly;
    Instant asked;
    Instant ask_again;
    Instant piece_came;
    // Where the last piece ended, unless the next belongs to another answer.
    std::optional<size_t> goes_on_at;
    Duration stalled{};  // Since its last piece, not counting time that this process was paused.
    bool begun = false;
    bool refused = false;
  };

  Slot* find(ReplicaId from, uint64_t transfer);
  void ask(Slot& slot);
  [[nodiscard]] Duration distance() const;
  [[nodiscard]] size_t room() const;
  [[nodiscard]] bool link_is_slow() const;
  // Chunks of entries keep their window, since a failover may wait for them.
  [[nodiscard]] bool spares_link(const Slot& slot) const;
  [[nodiscard]] size_t slow_window() const;
  [[nodiscard]] size_t slow_chunk_bytes() const;
  void time_link(Slot& slot, const wire::ChunkPiece& piece, size_t bytes);
  void excuse_since(Instant asked);
  void time_stall(Duration elapsed, bool waiting);
  [[nodiscard]] bool timed_out(const Slot& slot) const;
  [[nodiscard]] bool failed(const Slot& slot);

  peers::Context& context_;
  const peers::Roster& roster_;
  peers::Post& post_;
  std::deque<Slot> slots_;
  uint64_t next_transfer_;
  Instant polled_;
  size_t link_bytes_per_s_ = kQuickLinkBytesPerS;
  // Of the pieces since that was last judged: those that came right after another, and their gaps.
  size_t timed_bytes_ = 0;
  Duration timed_gaps_{};
  // In this spell of fetching. A lasting queue, or a pause of the source, passes for distance.
  Duration least_distance_ = Duration::max();
  Instant fetched_;
  Duration stall_{};  // Since any slot had a piece. Stale pieces and new slots do not end it.
  size_t most_bytes_ = context_.settings.transfer_chunk_bytes;
};

}  // namespace tessera::transfers
