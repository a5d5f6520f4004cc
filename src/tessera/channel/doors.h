#pragma once

#include <array>

#include "tessera/base/time.h"
#include "tessera/wire/ids.h"
#include "tessera/wire/limits.h"

namespace tessera::channel {

// Which replicas have asked this client for no bodies.
class Doors {
 public:
  // `queue` is the wait on the way into that replica.
  void hear(ReplicaId from, bool open, Duration queue, Instant now);
  // Another replica says that these have stalled.
  void hear_of(ReplicaSet stalled, Instant now);
  // A body's first answer has come, and names these as healthy.
  void on_answer(ReplicaSet healthy, Instant now);

  [[nodiscard]] ReplicaSet shut(Instant now) const;
  // A replica that is merely busy shuts its door too. These tell it from one with a slow link:
  // those that last reported a queue, and those that recent answers mostly leave out.
  [[nodiscard]] ReplicaSet queued() const { return queued_; }
  [[nodiscard]] ReplicaSet lagging() const;
  // Whether to ask now if they have opened.
  [[nodiscard]] bool take_turn(Instant now);
  // kNever while all are open.
  [[nodiscard]] Instant next_ask(Instant now) const { return shut(now) != 0 ? next_ask_ : kNever; }

 private:
  std::array<Instant, kMaxReplicas> shut_until_{};
  std::array<double, kMaxReplicas> unnamed_share_{};
  ReplicaSet queued_ = 0;
  Instant answered_;
  Instant next_ask_;
};

}  // namespace tessera::channel
