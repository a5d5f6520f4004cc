#pragma once

#include <absl/container/flat_hash_map.h>

#include "tessera/bodies/repair.h"

namespace tessera::bodies {

// Takes clients' datagrams into the pool, and starts repair where their numbers show a loss.
class Intake {
 public:
  Intake(peers::Context& context, Pool& pool, Repair& repair)
      : context_(context), pool_(pool), repair_(repair) {}

  void on_piece(Run run, const wire::Origin& origin, const wire::BodyPiece& piece, ByteView bytes);
  // A follower holds this body, and no entry here names it.
  void on_offer(const wire::BodyKey& key);
  // An entry names this body.
  void on_named(const BodyPtr& body);
  // This client has been told to send no bodies, so none are waited for.
  void on_turned_away(Run run, const wire::Origin& origin) { hear(run, origin).turned_away = true; }
  // It has been told that it may send them again.
  void on_let_in(Run run, const wire::Origin& origin) { hear(run, origin); }
  [[nodiscard]] std::vector<std::pair<Run, wire::Origin>> heard_since(Instant since) const;
  void poll();

 private:
  struct Sender {
    uint64_t highest = 0;
    BodyPtr unfinished;  // The newest body, while its last datagram is still to come.
    Instant heard;
    wire::Origin origin;
    bool turned_away = false;
  };

  Sender& hear(Run run, const wire::Origin& origin);
  void note_sequence(Sender& sender, const wire::BodyId& id, const wire::Origin& origin);

  peers::Context& context_;
  Pool& pool_;
  Repair& repair_;
  absl::flat_hash_map<Run, Sender> senders_;
  Sender untracked_;
  Instant next_sweep_;
};

// Whether a piece's bytes lie within a body that may exist.
bool fits(const wire::BodyPiece& piece, ByteView bytes);

}  // namespace tessera::bodies
