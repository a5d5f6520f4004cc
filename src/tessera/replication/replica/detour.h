#pragma once

#include "tessera/base/time.h"
#include "tessera/replication/wire/ids.h"

namespace tessera::replica {

// A path that has got longer looks like a queue, until its old length is forgotten some seconds
// later. This tells the two apart. A link with a queue carries all that it can until the queue is
// gone, so a delay that stays level while cuts of the window take a third off the rate is no queue.
class Detour {
 public:
  // A delay of up to `harmless` causes no cut. `known` is what the last leader had found.
  Detour(Duration harmless, Duration known) : harmless_(harmless), length_(known) {}

  // Clients have shed calls. No delay is tried that comes in the midst of that.
  void on_shed(Instant now) { shed_ = now; }
  // Returns whether the delay has just proved to be the path's. `alive` are those it is taken from.
  [[nodiscard]] bool review(Duration delay, ReplicaSet alive, double bytes_per_s, Instant now);
  [[nodiscard]] Duration length() const { return length_; }
  // While the cuts have yet to show what a level delay is: for how long they have held calls up,
  // with the way to the clients and back. Otherwise zero.
  [[nodiscard]] Duration on_trial(Instant now) const;

 private:
  struct Trial {
    Instant began = kNever;
    Duration level{};
    Instant last_level;
    bool lowered = false;
    double most_bytes_per_s = 0;
  };

  Duration harmless_;
  Duration length_;
  Instant reviewed_;
  ReplicaSet alive_ = 0;
  Instant clear_ = Instant::min();  // When there last was no new delay to speak of.
  Instant shed_ = Instant::min();
  Trial trial_;
};

}  // namespace tessera::replica
