// What an event sells, and on what terms. Its name and expected demand belong to the catalogue.
#pragma once

#include <optional>
#include <string>

#include "tessera/base/checksum.h"
#include "tessera/base/digest.h"
#include "tessera/tickets/api/limits.h"
#include "tessera/tickets/api/types.h"

namespace tessera::api {

struct Tier {
  std::string name;
  Money price = 0;
  bool operator==(const Tier&) const = default;
};

// An unbroken run of seats in one tier, in physical order. A row that an aisle or a change of
// price divides is several Rows with the same label.
struct Row {
  std::string label;
  uint16_t tier = 0;
  std::vector<std::string> seats;
  bool operator==(const Row&) const = default;
};

// Several of one name are parts of one section. That is how seats are added without renumbering.
struct Section {
  std::string name;
  std::vector<Row> rows;  // Best first.
  bool operator==(const Section&) const = default;
};

struct Pool {
  std::string name;
  uint16_t tier = 0;
  uint32_t capacity = 0;
  bool operator==(const Pool&) const = default;
};

struct Terms {
  uint32_t max_per_buyer = 0;  // 0: no limit.
  uint64_t hold_ms = uint64_t{15} * 60 * 1000;
  uint64_t max_hold_ms = 0;  // The cap on extensions, from a hold's creation. 0: twice hold_ms.
  UnixMs opens_at = 0;
  UnixMs closes_at = 0;  // 0: never.
  bool operator==(const Terms&) const = default;
};

// Places that only a hold which names the channel can get.
struct Channel {
  std::string name;
  SeatRuns seats;               // Ascending.
  std::vector<Share> standing;  // By pool, ascending.
  UnixMs opens_at = 0;          // 0: as the event does.
  UnixMs closes_at = 0;         // The same.
  bool operator==(const Channel&) const = default;
};

constexpr uint8_t kUsualDecimals = 2;

// Commands name sections, tiers and pools by their place in these lists, from 0.
struct Manifest {
  std::vector<Tier> tiers;
  std::vector<Section> sections;  // Best first.
  std::vector<Pool> pools;
  Terms terms;
  uint8_t decimals = kUsualDecimals;  // The currency's. It only says how to show a price.
  std::vector<Channel> channels;
  // It was stored without its decimals, so they may not be the currency's. Nothing may be turned
  // into major units or from them until an Amend has stated them.
  bool decimals_assumed = false;
  // As its file named it: a code and its sign, as "eur €", a sign alone, or nothing. It is no part
  // of the manifest's digest.
  std::string currency;
  bool operator==(const Manifest&) const = default;
};

// What a caller sent, where a manifest is only one release's reading of that. It identifies a
// retry.
struct Origin {
  Digest source;  // Of the file's bytes and the caller's options. Zero if there was no file.
  // Of the manifest that 0.3.0 makes of that file, which is all that a program of 0.3.0 states.
  Digest previous_reading;
  // This release makes another manifest of it, so that one may be what a different file says.
  bool is_read_otherwise = false;
  bool operator==(const Origin&) const = default;
};

// From this log format on, a request is known by its origin or its manifest, and not by its bytes.
constexpr uint8_t kOriginFormat = 5;

// For a manifest that is sent in place of today's reading, because an earlier try may have had it.
Origin origin_of_older(const Manifest& reading, const Manifest& today, const Origin& origin);

// A manifest's digest, with what that leaves out.
struct Reading {
  Digest digest;
  Origin origin;
  std::string currency;
};
Reading reading_of(Digest digest, ByteView packed);
// Whether they are equal, or are what two releases make of one file.
bool are_of_one_file(const Reading& one, const Reading& other);

// What a series is created with.
inline Manifest series_manifest(const Terms& terms, uint8_t decimals = kUsualDecimals) {
  return {.terms = terms, .decimals = decimals};
}

// What is wrong with the manifest, one sentence each and at most 100. Empty if it is valid.
std::vector<std::string> validate(const Manifest& manifest);
std::vector<std::string> validate(const Terms& terms);
std::vector<std::string> validate_series(const Manifest& manifest);
// The same without the check on its packed size, which depends on the version of the compressor
// and so must not decide anything on a replica. Nor does it ask for UTF-8.
std::vector<std::string> validate_content(const Manifest& manifest);

// Whether all its names and labels are. Answers could show two that are not as the same.
bool is_utf8(const Manifest& manifest);

// Identifies the content, however it was packed.
Digest manifest_digest(const Manifest& manifest);
// What the catalogue shows of it, and all that it kept in format 1.
Checksum manifest_checksum(const Manifest& manifest);

// The form that travels and is stored: a version byte and the encoding, compressed. The currency
// and the origin follow in a skippable frame, which zstd passes over for earlier releases.
Bytes pack(const Manifest& manifest, const Origin& origin = {});
// As the bytes state it. It is above any bound if they are damaged.
uint64_t unpacked_size(ByteView packed);
// Empty if the bytes are damaged or unpack to more than `most`, or if a list is longer than any
// valid manifest's. It does not validate.
std::optional<Manifest> unpack(ByteView packed, size_t most = kMaxCorrectedManifestBytes);

// Sections "S1", "S2" and so on, with rows and seats numbered from 1, in the one tier "standard".
// A `standing` above 0 adds the pool "floor".
Manifest grid_manifest(uint32_t sections, uint32_t rows, uint32_t seats_per_row,
                       uint32_t standing = 0, Money price = 5000);

}  // namespace tessera::api
