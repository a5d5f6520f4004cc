#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "tessera/replication/bodies/repair.h"

namespace tessera::bodies {

// Takes clients' datagrams into the pool, and starts repair where their numbers show a loss.
class Intake {
 public:
  Intake(peers::Context& context, Pool& pool, Repair& repair)
      : context_(context), pool_(pool), repair_(repair) {}

  void on_piece(Run run, const wire::Origin& origin, const wire::BodyPiece& piece, ByteView bytes);
  void on_bundle(Run run, const wire::Origin& origin, Bundle& bundle);
  // A follower holds this body, and no entry here names it.
  void on_offer(const wire::BodyKey& key);
  // An entry names this body.
  void on_named(const BodyPtr& body);
  // While its door is shut, what entries name is fetched at once, and gaps show no loss.
  void set_shut(bool shut) {
    if (shut) shut_ = context_.now;
  }
  // This client has sent requests for this replica to pack.
  void on_relayed(Run run) { hear(run, {}); }

  void on_probe(Run run, const wire::Origin& origin) { hear(run, origin); }

  // The highest sequence number that has come from this run, or 0.
  [[nodiscard]] uint64_t highest_of(Run run) const {
    const auto known = senders_.find(run);
    return known == senders_.end() ? 0 : known->second.highest;
  }
  // How many clients have lately sent bodies here, and how many have sent requests to pack.
  [[nodiscard]] size_t direct_clients() const { return std::max(now_.direct, before_.direct); }
  [[nodiscard]] size_t relayed_clients() const { return std::max(now_.relayed, before_.relayed); }
  // The clients whose bodies have come since then.
  [[nodiscard]] std::vector<std::pair<Run, wire::Origin>> heard_since(Instant since) const;
  void poll();

 private:
  struct Sender {
    uint64_t highest = 0;
    BodyPtr unfinished;  // The newest body, while its last datagram is still to come.
    Instant heard;
    wire::Origin origin;
  };
  struct Count {
    size_t direct = 0;
    size_t relayed = 0;
  };

  Sender& hear(Run run, const wire::Origin& origin);
  // For bytes of the body that `piece` names, up to `end`. `fill` puts them into the pool.
  void take(Run run, const wire::Origin& origin, const wire::BodyPiece& piece, size_t end,
            absl::FunctionRef<void(const BodyPtr&)> fill);
  void note_sequence(Sender& sender, const wire::BodyId& id, const wire::Origin& origin);

  peers::Context& context_;
  Pool& pool_;
  Repair& repair_;
  absl::flat_hash_map<Run, Sender> senders_;
  Sender untracked_;
  Instant shut_ = Instant::min();  // When it last was.
  // Clients are counted afresh in each period.
  Instant period_began_;
  Count now_;
  Count before_;
  size_t periods_ = 0;
};

// Whether a piece's bytes lie within a body that may exist.
bool fits(const wire::BodyPiece& piece, ByteView bytes);

}  // namespace tessera::bodies
