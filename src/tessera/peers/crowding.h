#pragma once

#include <array>

#include "tessera/peers/context.h"
#include "tessera/peers/flood.h"
#include "tessera/wire/limits.h"

namespace tessera::peers {

// Notices a standing queue on the way into this replica, from how late its peers' statuses are.
// Machines differ in what they can take in, and the slowest keeper would set the group's waits. So
// a crowded replica asks for relief in a share of its replies, until the queue is gone.
class Crowding {
 public:
  explicit Crowding(Context& context) : context_(context) {}

  // Clocks need not agree: only a rise in the difference counts. `its_queue` is that peer's
  // own_queue().
  void hear(ReplicaId from, UnixMs sent, Duration its_queue);
  // How long ago the last status that has come here was due. Nothing sent since has got through.
  [[nodiscard]] Duration own_queue() const;
  // The same, as messages carry it.
  [[nodiscard]] uint16_t own_queue_ms() const;
  // Draws lots.
  [[nodiscard]] bool asks_for_relief() const;
  [[nodiscard]] bool lately() const { return relief_permille_ > 0; }
  // Whether the queue has stood for longer than a pause or a restart leaves one.
  [[nodiscard]] bool lasting() const;
  [[nodiscard]] bool flooded() const { return flood_.on(context_.now); }
  // Whether an answer that was due at this time may still be in the queue, as no later status has
  // come. To ask again would only make that queue longer.
  [[nodiscard]] bool may_queue(Instant due) const { return drained_ < due; }
  // The same, counting that peer's own queue too.
  [[nodiscard]] bool may_queue(ReplicaId from, Instant due) const;
  // How much later than on an empty path its last status came.
  [[nodiscard]] Duration queue(ReplicaId from) const { return paths_[from].queue; }
  // How long a request waits on the way into that peer. It grows without end if the peer is deaf.
  [[nodiscard]] Duration queue_into(ReplicaId peer) const { return paths_[peer].its_queue; }
  // The peers that would answer much later than the others, as their own links are slow.
  [[nodiscard]] ReplicaSet trailing() const;

 private:
  // The least difference between the clocks in this epoch, and in this and the last.
  struct Path {
    int64_t newer_us = INT64_MAX;
    int64_t least_us = INT64_MAX;
    UnixMs last_sent = 0;
    Instant heard;
    Duration queue{};  // The wait of its last status.
    Duration its_queue{};

    // When that status would have come on an empty path.
    [[nodiscard]] Instant drained() const { return heard - queue; }
  };

  void take_delay_as_given();
  void end_period();

  Context& context_;
  std::array<Path, kMaxReplicas> paths_;
  Instant epoch_ends_{};
  Instant period_ends_{};
  Duration shortest_queue_ = Duration::max();
  int relief_permille_ = 0;
  Instant drained_;  // The latest of any path.
  Flood flood_;
};

}  // namespace tessera::peers
