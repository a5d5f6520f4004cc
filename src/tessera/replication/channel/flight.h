#pragma once

#include "tessera/replication/channel/backlog.h"
#include "tessera/replication/wire/client_messages.h"

namespace tessera::channel {

// A body that has been sent and not fully answered.
struct Flight {
  // A parcel of which pieces are still missing.
  struct Parcel {
    Digest digest;
    ReplicaId from = 0;
    wire::Assembly assembly;
    int idle_asks = 0;
  };

  wire::BodyPiece piece;
  Bytes body;
  std::vector<OpenCall> calls;
  size_t open_calls = 0;
  size_t charge = 0;
  Instant awaited_until;
  Instant sent;
  Instant touched;  // When it was sent, or when a piece of an answer last came.
  // If it went to a relay, `body` is the whole Submit.
  ReplicaId relay = kNoReplica;
  Instant repeat_due = kNever;
  bool answered_in_part = false;
  bool resent = false;
  std::vector<Parcel> parcels;
  // The latest that came whole. A late piece of one must not have all the rest asked for again.
  std::vector<Digest> finished;

  // Takes a piece of a parcel, and ends the calls that a whole one answers. Returns the parcel if
  // it is still incomplete.
  Parcel* take(ReplicaId from, const wire::ParcelPiece& parcel, ByteView bytes,
               const Stages& stages);
  // Ends the calls that are due by `now`, and returns the earliest deadline left.
  Instant end_due(Instant now, Ending ending);

 private:
  void answer(ByteView parcel, Stages stages);
};

}  // namespace tessera::channel
