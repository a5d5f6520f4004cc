// What a group lets each of its clients send, and where. The leader decides it, statuses spread it,
// and every message to a client carries it.
#pragma once

#include <array>

#include "tessera/replication/wire/body.h"

namespace tessera::wire {

// A body counts against the window with its calls' bytes and this, for its datagrams and its place
// in an entry. So does each call's share of the core.
constexpr size_t kBodyCharge = kKiB;
// One large datagram, or one segmented send of small ones. Only a single call makes a larger body.
constexpr size_t kFullBodyBytes = 56 * kKiB;

// A body of more gains little from a relay, which adds a trip.
constexpr size_t kThinBytes = 12 * kKiB;

// How much work relays may have waiting, beyond one call from each client.
constexpr Duration kRelayQueue = 200ms;

// For each replica, the part of all payloads that it should keep, out of kWholeShare.
using Shares = std::array<uint8_t, kMaxReplicas>;
constexpr uint8_t kWholeShare = 255;

// A stall excuses a wait as long, and that fades over this many times its length while the backlog
// drains. A group with a fifth to spare outruns the fading.
constexpr int kExcuseFadesOver = 6;

// From this format on, statuses tell their senders' delay, a grant can ask for two repliers, and an
// answer says how long it waited to be sent again.
constexpr uint8_t kDelayFormat = 6;

struct Grant {
  using Growable = void;
  static constexpr size_t kFirstFields = 10;
  static constexpr uint16_t kNoShedding = UINT16_MAX;

  // How much may be unanswered. One call always may.
  uint32_t window_bytes = 224 * kKiB;
  uint32_t gap_us = 0;  // Between bodies that are not full, while an earlier one is unanswered.
  // The group is past its capacity, and a call that has waited this long is the excess.
  uint16_t shed_after_ms = kNoShedding;
  bool relay = false;  // Clients are many, so small bodies go through a follower.
  ReplicaSet open = first_replicas(kMaxReplicas);  // Those that take bodies now.
  // They add up to at least a majority's. All zero: everyone keeps everything.
  Shares shares{};
  // How long the last entry took to commit, up to a second.
  uint16_t commit_ms = 0;
  // What a relay may have unanswered for each of its clients. It can be far less than one call.
  uint32_t quota_bytes = window_bytes;
  ReplicaSet failing = 0;  // Silent or far behind, and so of no use as a relay.
  // For the next leader: this much of what looks like a queue has proved to be none.
  uint8_t floor_ms = 0;
  bool second_replier = false;  // A standby answers without waiting for the replier.

  [[nodiscard]] bool sheds() const { return shed_after_ms != kNoShedding; }
};

// Who keeps this body's extra: at least a majority, each as often as its share says. A replica that
// missed the body can guess it too.
ReplicaSet draw_keepers(const BodyId& id, const Shares& shares, size_t replicas);

// The one of `among` on which `lot` falls, by their shares, or kNoReplica if there is none. A small
// change of the shares moves few lots.
ReplicaId draw_one(uint64_t lot, const Shares& shares, ReplicaSet among);

}  // namespace tessera::wire
