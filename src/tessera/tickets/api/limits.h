// Bounds on what callers may ask of the inventory. Changing one changes replicated behaviour.
#pragma once

#include "tessera/replication/wire/limits.h"

namespace tessera::api {

constexpr uint32_t kMaxSeats = 250'000;
// Over all pools. With kMaxSeats it bounds the live holds, and so the memory, of one event.
constexpr uint32_t kMaxStanding = 1'000'000;
// These keep a reply with totals small.
constexpr size_t kMaxSections = 4096;
constexpr size_t kMaxTiers = 256;
constexpr size_t kMaxPools = 256;
// A whole event at this price still fits 64 bits.
constexpr uint64_t kMaxPrice = 1'000'000'000'000;
// Of a currency. ISO 4217 has none with more.
constexpr unsigned kMaxDecimals = 4;
constexpr uint64_t kMaxHoldMs = uint64_t{30} * 24 * 3600 * 1000;

// Labels, and the names of sections, tiers and pools.
constexpr size_t kMaxLabelBytes = 64;
constexpr size_t kMaxNameBytes = 200;
constexpr size_t kMaxReferenceBytes = 128;
constexpr size_t kMaxReasonBytes = 200;

// What the manifest of a command may unpack to, and what it must pack into.
constexpr size_t kMaxManifestBytes = 16 * kMiB;
constexpr size_t kMaxPackedManifestBytes = kMaxCommandBytes - 16;

// Each has an index of its free seats.
constexpr size_t kMaxChannels = 32;
// Every amendment of an event keeps its prices, for the holds and orders of its time. Each counts
// as its tiers plus kRevisionWeight, so an event of ten tiers can be amended 7,000 times.
constexpr size_t kMaxRevisionWeight = 100'000;
constexpr size_t kRevisionWeight = 4;
constexpr size_t most_amendments(size_t tiers) {
  return kMaxRevisionWeight / (tiers + kRevisionWeight);
}
// Channels may change until an event has this many revisions.
constexpr size_t kMaxChannelRevisions = 100'000;
// That leaves room for all its amendments.
constexpr size_t kMaxRevisions = 125'000;
// What all other corrections together can add to a manifest, so that it can always be read. Each
// seat may be a run of its own in a channel, at four bytes; the rest is for shares, names and
// prices.
constexpr size_t kMaxCorrectionBytes = 4 * size_t{kMaxSeats} + 64 * kKiB;
constexpr size_t kMaxCorrectedManifestBytes = kMaxManifestBytes + kMaxCorrectionBytes;
// It is read with its past prices, at up to six bytes each, which leaves room for their revisions.
// The rest is for a compressor that does worse than the one that first packed it.
static_assert(kMaxPackedManifestBytes + kMaxCorrectionBytes + 6 * kMaxRevisionWeight +
                  kMaxRevisions + 256 * kKiB <=
              kMaxResultBytes);
// The packed manifest and the plain encodings of all that is added to it, so that it can be read.
constexpr size_t kMaxGrownManifestBytes = 3 * kMiB;
// That one event has had.
constexpr size_t kMaxNames = 100;

// Seats and standing together.
constexpr uint32_t kMaxPlacesPerHold = 256;
// Dates in one package, each with up to that many places.
constexpr size_t kMaxPartsPerPackage = 128;
// With those that exchanges have added.
constexpr size_t kMaxOrdersPerPackage = 256;
// The search keeps one bit for each length of free stretch, and must tell a party plus two apart.
constexpr uint32_t kMaxParty = 62;

// A page of the largest orders, payloads included, fits kMaxResultBytes.
constexpr uint32_t kMaxOrdersPerPage = 256;
// For changes, events, blocks, and a buyer's holds and orders.
constexpr uint32_t kMaxItemsPerPage = 1000;
// The feed keeps this many changes of each event: some seconds even at a group's full speed.
constexpr uint64_t kFeedRetention = 4'000'000;

}  // namespace tessera::api
