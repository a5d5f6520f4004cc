// Bounds that both ends of the wire rely on. Changing one changes the wire format.
#pragma once

#include "tessera/base/bytes.h"

namespace tessera {

constexpr uint8_t kWireVersion = 3;

// A set of replicas is one byte, and five is what the product is measured with.
constexpr size_t kMaxReplicas = 7;
// A replica keeps track of each place, and of one guest. See peers::Roster::tutor.
constexpr size_t kMaxPeerSlots = kMaxReplicas + 1;

// What sealing adds to a message at most: version, key kind, group, run, counter, salt and tag.
constexpr size_t kSealBytes = 1 + 1 + 2 + 16 + 8 + 8 + 16;
// A membership entry and a status report must each fit one datagram.
constexpr size_t kMinDatagramBytes = 1200;
constexpr size_t kMaxDatagramBytes = 65507;

constexpr size_t kMaxPayloadBytes = 16 * kKiB;
// Room for a manifest of 250,000 seats.
constexpr size_t kMaxCommandBytes = 4 * kMiB;
constexpr size_t kMaxBodyBytes = kMaxCommandBytes + 512 * kKiB;
// The largest result of one request. Reads that could give more are paged.
constexpr size_t kMaxResultBytes = 6 * kMiB;

// Together these keep a request's ordinal in its entry below kAfterEntry.
constexpr size_t kMaxRequestsPerBody = 512;
// Also lets one 64-bit word say which of an entry's payloads a replica has synced.
constexpr size_t kMaxBodiesPerEntry = 64;

// A message whose first byte is at least this belongs to the operator protocol.
constexpr uint8_t kFirstAdminTag = 128;

}  // namespace tessera
