#pragma once

#include <absl/container/btree_set.h>

#include "tessera/replication/peers/post.h"
#include "tessera/replication/ports/machine.h"
#include "tessera/replication/replies/errands.h"
#include "tessera/replication/replies/kept_parcels.h"
#include "tessera/replication/replies/relay.h"

namespace tessera::replies {

// Gets a body's answers to its client, however large, and whether or not they are ready yet.
class Courier {
 public:
  // `state_stamp` says where a job submitted now will find the service, if it may run at all.
  Courier(peers::Context& context, peers::Post& post, Relay& relay, Machine& machine,
          std::function<std::optional<Stamp>()> state_stamp);

  // Sends what is ready at once. Reads that didn't run here, and answers that need the disk,
  // follow in further parcels. Those are kept, so a later call repeats none of that work. Unless
  // the answers are `owed` by this replica, it reads the disk for them only with idle threads.
  void deliver(const wire::BodyRef& ref, const bodies::BodyPtr& body, BodyAnswers& answers,
               bool owed = false, const Stages& inside = {});
  void poll();
  // Whether a further parcel for that body is being made, or waits for its turn.
  [[nodiscard]] bool prepares(const wire::BodyKey& key) const { return preparing_.contains(key); }
  // The body will get no answer from here.
  void give_up(const wire::BodyRef& ref);
  void on_parcel_ask(Run run, const wire::Origin& origin, const wire::ParcelAsk& ask, Instant now);

 private:
  class Rereading;
  class Fetching;

  bool reread(Errand& errand);
  bool fetch(Errand& errand);
  // Queues what is left of it for the disk, or ends it.
  void go_on(Errand errand);
  void refuse(const Errand& errand);
  void send(const wire::BodyRef& ref, const bodies::Body& body, uint8_t format, ByteView parcel,
            const Stages& inside);
  [[nodiscard]] size_t piece_bytes() const;
  // `head` has what all of the parcel's pieces say.
  void send_to(Run run, const wire::Origin& origin, wire::ParcelPiece head, ByteView parcel);
  void send_ranges(Run run, const wire::Origin& origin, wire::ParcelPiece head, ByteView parcel,
                   const wire::Ranges& ranges);

  peers::Context& context_;
  peers::Post& post_;
  Relay& relay_;
  Machine& machine_;
  std::function<std::optional<Stamp>()> state_stamp_;
  absl::btree_set<wire::BodyKey> preparing_;
  Errands rereads_;
  Errands fetches_;
  KeptParcels made_;  // What the errands have made, by their bodies' keys.
  KeptParcels kept_;
};

}  // namespace tessera::replies
