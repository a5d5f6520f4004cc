#pragma once

#include <array>

#include "tessera/base/time.h"
#include "tessera/wire/ids.h"
#include "tessera/wire/limits.h"

namespace tessera::channel {

// Which replicas have asked this client for no bodies.
class Doors {
 public:
  void hear(ReplicaId from, bool open, Instant now);
  // Another replica says that these have stalled.
  void hear_of(ReplicaSet stalled, Instant now);
  // A body's first answer has come, and names these as healthy.
  void on_answer(ReplicaSet healthy, Instant now);

  [[nodiscard]] ReplicaSet shut(Instant now) const;
  // Those that recent answers mostly leave out. A replica that is merely busy shuts its door too.
  [[nodiscard]] ReplicaSet lagging() const;
  // Whether to ask now if they have opened.
  [[nodiscard]] bool take_turn(Instant now);
  // kNever while all are open.
  [[nodiscard]] Instant next_ask(Instant now) const { return shut(now) != 0 ? next_ask_ : kNever; }

 private:
  std::array<Instant, kMaxReplicas> shut_until_{};
  std::array<double, kMaxReplicas> unnamed_share_{};
  Instant answered_;
  Instant next_ask_;
};

}  // namespace tessera::channel
