// What clients and replicas say to each other. A "piece" is followed by its bytes. Each message can
// grow, and a kind that the receiver does not know is dropped.
#pragma once

#include "tessera/wire/body.h"
#include "tessera/wire/membership.h"
#include "tessera/wire/ranges.h"

namespace tessera::wire {

// It has a fixed size, so that a body's datagrams are equal and leave in one segmented send.
struct BodyPiece {
  using Growable = void;
  using RawEncoding = void;
  static constexpr uint16_t kUrgent = 1;
  static constexpr uint16_t kResent = 2;

  uint64_t sequence = 0;
  Digest digest;
  uint32_t core_size = 0;
  uint32_t extra_size = 0;
  uint32_t offset = 0;
  uint16_t keepers = 0;
  uint16_t flags = 0;

  [[nodiscard]] BodyShape shape() const {
    return {core_size, extra_size, static_cast<ReplicaSet>(keepers)};
  }
};

// "What became of these bodies?"
struct Probe {
  using Growable = void;
  std::vector<uint64_t> sequences;
};
constexpr size_t kMaxProbed = 32;

// Asks for the rest of a parcel.
struct ParcelAsk {
  using Growable = void;
  uint64_t sequence = 0;
  Digest digest;
  Ranges ranges;
};

struct MembersAsk {
  using Growable = void;
};

// "Is your door open again?"
struct DoorAsk {
  using Growable = void;
};

using ToReplica = std::variant<BodyPiece, Probe, ParcelAsk, MembersAsk, DoorAsk>;

// A parcel is a run of these, for some or all of one body's requests.
struct ParcelAnswer {
  uint16_t request = 0;  // Its number in the body.
  Stamp stamp;
  ByteView result;
};
constexpr size_t kMaxParcelBytes = 2 * kMaxResultBytes + 4 * kMiB;

struct ParcelPiece {
  using Growable = void;
  uint64_t sequence = 0;
  std::optional<Digest> digest;  // Of a parcel that takes several pieces.
  uint32_t total = 0;
  uint32_t offset = 0;
  bool last = false;
};

// "Send me this body again."
struct BodyMissing {
  using Growable = void;
  uint64_t sequence = 0;
  Ranges ranges;  // kEverything stands for what this replica was first sent.
};

// "This body will get no answer from me. Put its requests in a new one."
struct BodyGone {
  using Growable = void;
  uint64_t sequence = 0;
};

// "Wait."
struct BodiesPending {
  using Growable = void;
};

// "Send me bodies again", or "send me none".
struct Door {
  using Growable = void;
  bool open = false;
  uint16_t queue_ms = 0;  // How long a datagram waits on the way into the sender.
};

// "These replicas have stalled. Take their doors for shut until they say otherwise."
struct Stalled {
  using Growable = void;
  ReplicaSet replicas = 0;
};

// How the group is doing, as one replica sees it.
struct Feedback {
  using Growable = void;
  // Set in `healthy`, where it stands for no replica, while the sender stays crowded.
  static constexpr ReplicaSet kCrowded = 1 << kMaxReplicas;

  ReplicaId from = 0;
  ReplicaId leader = kNoReplica;
  ReplicaSet healthy = 0;
  bool pressure = false;  // Asks for fewer copies.
  Index members_since{};
};

using ClientNews =
    std::variant<ParcelPiece, BodyMissing, BodyGone, BodiesPending, Membership, Door, Stalled>;

struct ToClient {
  Feedback feedback;
  Run run;  // The client's, so that a reply to an earlier process on its port is ignored.
  ClientNews news;
};
constexpr size_t kMaxParcelHeadBytes = 88;

}  // namespace tessera::wire
