#pragma once

#include <map>

#include "tessera/replication/ports/machine.h"
#include "tessera/replication/transfers/slots.h"

namespace tessera::transfers {

// Stages one source's snapshot. If the source's log in memory moves past it meanwhile, a new round
// fetches only what has changed, which is quicker than applying the entries. Once the rounds stop
// shrinking, the entries that the source has spilled make up the rest.
class SnapshotFetch {
 public:
  SnapshotFetch(peers::Context& context, const peers::Roster& roster, Slots& slots,
                Snapshots& snapshots, ReplicaId source, bool last_resort);

  [[nodiscard]] ReplicaId source() const { return source_; }
  [[nodiscard]] Instant began() const { return began_; }
  // False once the source has given nothing for long.
  [[nodiscard]] bool viable() const;
  // False while it waits for this replica's own disk.
  [[nodiscard]] bool awaits_source() const {
    return *staging_ == 0 && (!snapshot_ || bytes_left_ > 0);
  }
  // Whether the source has checked all the staged bytes.
  [[nodiscard]] bool checked() const { return checked_; }
  // The index of the snapshot under way, once known.
  [[nodiscard]] std::optional<Index> index() const;
  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  [[nodiscard]] uint64_t bytes_left() const { return bytes_left_; }

  // The slots were cleared. Goes on from what is staged.
  void rewind();
  // The same, after a failure.
  void resume(bool new_round);
  // Returns the snapshot once all of it is staged, and the source's log still follows on from it.
  // A hollow replica gives the range that its own log covers, which the snapshot must reach.
  std::optional<std::pair<Snapshot, CheckpointMeta>> poll(Index log_from, Index log_to);

 private:
  [[nodiscard]] bool stalled() const;
  void drop_unlisted(const Snapshot& snapshot);
  void take_listing(ByteView bytes);
  void take_file_chunk(const wire::FileChunk& chunk, Bytes bytes);
  void begin_lap();
  void watch_pace();
  // Returns whether everything has been asked for.
  bool ask_for_files(const Snapshot& snapshot);

  peers::Context& context_;
  const peers::Roster& roster_;
  Slots& slots_;
  Snapshots& snapshots_;
  ReplicaId source_;
  Run source_run_;
  Incarnation source_life_;
  bool checked_ = true;
  // A leader that stops hands over first, so its last chunks may come in the next term.
  bool source_has_led_ = false;
  Instant began_;
  Instant patience_ends_ = Instant::min();
  // When the last chunk came.
  Instant gave_;
  Term term_{};

  uint64_t round_;
  std::optional<Snapshot> snapshot_;
  CheckpointMeta meta_;
  std::map<std::string, uint64_t> staged_;  // Bytes, from the start of each file.
  uint32_t next_file_ = 0;
  uint64_t next_offset_ = 0;
  uint64_t bytes_ = 0;
  uint64_t bytes_left_ = 0;
  uint64_t round_bytes_ = UINT64_MAX;
  bool rounds_shrink_ = true;
  struct Lap {
    Instant began;
    uint64_t bytes_left = 0;
    Index commit{};  // The source's.
  } lap_;
  Instant next_listing_;
  // Until its first listing, a source that may be out of reach gets one try, if others are left.
  bool on_trial_;
  int failures_ = 0;  // Since the last chunk.
  // Chunks on their way to the disk. Shared, because completions may outlive this object.
  std::shared_ptr<size_t> staging_ = std::make_shared<size_t>(0);
};

}  // namespace tessera::transfers
