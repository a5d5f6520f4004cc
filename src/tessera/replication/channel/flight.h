#pragma once

#include <map>

#include "tessera/replication/channel/backlog.h"
#include "tessera/replication/channel/pull.h"
#include "tessera/replication/channel/traffic.h"

namespace tessera::channel {

// A body that has been sent and not fully answered.
struct Flight {
  wire::BodyPiece piece;
  // Without an extra that is only the calls' payloads. Those stay in `calls`, also once they end.
  Bytes body;
  wire::BodyName name;
  std::vector<OpenCall> calls;
  size_t open_calls = 0;
  size_t charge = 0;
  Instant awaited_until;
  Instant sent;
  Instant touched;  // When it was sent, or when a piece of an answer last came.
  // If it went to a relay, `body` is the whole Submit.
  ReplicaId relay = kNoReplica;
  Instant pull_due = kNever;  // When the round of a parcel is taken for lost.
  Instant nudge_due = kNever;
  Instant nudged;
  uint8_t nudges = 0;  // Since it was last sent, or a piece of its answer came.
  bool answered_in_part = false;
  bool resent = false;
  std::vector<Pull> parcels;  // In the order in which they began.
  // The latest that came whole. A late piece of one must not have all the rest asked for again.
  std::vector<Digest> finished;

  // Takes a piece of a parcel. A whole one ends the calls that it answers, and puts those that it
  // had no room for back in the backlog.
  void take(ReplicaId from, const wire::ParcelPiece& parcel, ByteView bytes, const Stages& stages,
            Backlog& backlog, Instant now);
  [[nodiscard]] size_t size() const { return std::max<size_t>(body.size(), piece.shape().size()); }
  // With its extra, to be sent again.
  ByteView whole_body();
  void count_resent(Traffic& traffic) {
    if (!std::exchange(resent, true)) ++traffic.bodies_resent;
  }
  // The one parcel to ask for, or null. Several replicas may be offering the same answers.
  [[nodiscard]] Pull* pulled();
  // Whether a piece has come so lately that the rest is worth more than a new start.
  [[nodiscard]] bool progresses(Instant now) const;
  // Ends the calls that are due by `now`, and returns the earliest deadline left.
  Instant end_due(Instant now, Ending ending);

 private:
  // Its deadline, or later while a parcel is arriving for a caller who still waits.
  [[nodiscard]] Instant due(const OpenCall& call) const;
  void answer(ByteView parcel, uint8_t format, Stages stages, Backlog& backlog);
};

// By their sequence numbers.
using FlightMap = std::map<uint64_t, Flight>;

}  // namespace tessera::channel
