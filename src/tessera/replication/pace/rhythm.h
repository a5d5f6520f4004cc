#pragma once

#include "tessera/replication/peers/context.h"

namespace tessera::pace {

// When time or load calls for a replica's next checkpoint.
//
// A checkpoint takes processor time and writes to the disk, which slows that replica's syncs. So
// each replica keeps a rhythm of its own, and a majority seldom saves at once.
class Rhythm {
 public:
  explicit Rhythm(const peers::Context& context) : context_(context) {}

  // `used_bytes` are the log's. Ask in each turn in which a checkpoint could begin.
  [[nodiscard]] bool is_due(uint64_t used_bytes);
  // For every checkpoint, whatever has called for it.
  void on_began();
  void on_trimmed(uint64_t used_bytes) { used_after_trim_ = used_bytes; }

  [[nodiscard]] Instant began() const { return began_; }

 private:
  // This replica's part of a period.
  template <class Amount>
  [[nodiscard]] Amount own(Amount period) const;

  const peers::Context& context_;
  Instant began_ = context_.now;
  uint64_t requests_before_ = 0;  // That had been applied when it began.
  uint64_t used_after_trim_ = 0;
  // The load did not cause the last checkpoint, so the other replicas likely saved with this one.
  bool in_step_ = true;
  Instant lull_ended_ = began_;  // When the log last held little that was new.
};

}  // namespace tessera::pace
