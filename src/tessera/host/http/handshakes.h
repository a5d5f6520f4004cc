// Whose TLS handshake may run, on one thread.
#pragma once

#include <map>

#include "tessera/host/http/handler.h"
#include "tessera/host/http/places.h"

namespace tessera::http {

// A handshake takes its memory before the peer has shown anything, so only some run at once. The
// other peers wait, with their bytes in the kernel. A handshake that has stalled makes way for the
// newest of them, so that a stalled crowd delays a later peer only briefly. One has not stalled
// just because it is slow: a caller that opens a pool works through its handshakes in turn.
class Handshakes {
 public:
  class Peer {
   public:
    virtual ~Peer() = default;
    virtual void on_turn() = 0;
    virtual void on_ousted() = 0;
  };

  Handshakes(Loop& loop, size_t most);

  // Whether this peer's may go on. If not, it hears on_turn later. Either way it must leave before
  // it is destroyed.
  [[nodiscard]] bool enter(Places::Ticket ticket, Peer& peer);
  void leave(Places::Ticket ticket);
  // The same, for one that has succeeded.
  void finish(Places::Ticket ticket);

 private:
  struct Running {
    Peer* peer;
    Instant began;
  };

  void give_turns();

  const size_t most_;
  std::map<Places::Ticket, Running> running_;
  std::map<Places::Ticket, Peer*> waiting_;
  Instant last_finish_{};  // Of one that had connected before all the others that run.
  std::unique_ptr<Alarm> alarm_;
};

}  // namespace tessera::http
