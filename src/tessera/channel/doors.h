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
  // Not for a body that another has answered already.
  void on_answer(ReplicaId from, Instant now) { doors_[from].answered = answered_ = now; }

  [[nodiscard]] ReplicaSet shut(Instant now) const;
  // The shut doors to obey, if the group can do without `spare` replicas other than its leader.
  [[nodiscard]] ReplicaSet obeyed(ReplicaId leader, size_t spare, Instant now) const;
  // Whether to ask now if they have opened.
  [[nodiscard]] bool take_turn(Instant now);
  // kNever while all are open.
  [[nodiscard]] Instant next_ask(Instant now) const { return shut(now) != 0 ? next_ask_ : kNever; }

 private:
  struct Door {
    Instant shut_since;
    Instant shut_until;
    bool hearsay = false;
    Instant recovers_until;  // It has opened, but may still be fetching what it missed.
    Instant answered;
  };

  [[nodiscard]] bool keeps_up(const Door& door) const;

  std::array<Door, kMaxReplicas> doors_{};
  Instant answered_;
  Instant next_ask_;
};

}  // namespace tessera::channel
