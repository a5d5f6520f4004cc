// A point of the committed log, and what tells its history from any other.
#pragma once

#include <optional>

#include "tessera/base/bytes.h"
#include "tessera/replication/wire/election.h"
#include "tessera/replication/wire/generation.h"
#include "tessera/replication/wire/request.h"

namespace tessera {

// Chains an entry to all that came before it. It is zero in format 1.
struct Chain {
  using RawEncoding = void;
  // Drawn by the leader for its term. After a rollback a term's number can be used twice.
  uint64_t era = 0;
  uint64_t hash = 0;
  bool operator==(const Chain&) const = default;
};

// From this format on a leader may begin further eras in its term. They share their upper half.
constexpr uint8_t kManyErasFormat = 5;
constexpr bool have_one_leader(uint64_t era, uint64_t other) { return era >> 32 == other >> 32; }
constexpr uint64_t era_of_same_leader(uint64_t era, uint64_t drawn) {
  return (era ^ drawn >> 32) | 1;
}

struct EraStart {
  Index index{};
  uint64_t era = 0;
  Term term{};
};

// Part of the hash of each of an era's last entries. A leader that is restored with its memory logs
// a few under its old era before it can notice, and only this tells them from those that were lost.
struct EraEnd {
  static constexpr size_t kMaxEntries = 256;

  Index first{};
  std::vector<uint16_t> hashes;
};

// What replication stores with a checkpoint, as its `meta`.
struct CheckpointMeta {
  using Growable = void;
  static constexpr size_t kFirstFields = 9;
  // A replica that has been away for more eras than this cannot be compared.
  static constexpr size_t kMaxEras = 4096;
  // One that has missed more than this cannot check the election that dropped its last entries.
  static constexpr size_t kMaxElections = 256;
  static constexpr size_t kMaxEndHashes = 2048;

  Index index{};
  Term term{};
  UnixMs time = 0;
  Membership membership;
  Chain chain;
  std::vector<EraStart> eras;       // Ascending. Only a checkpoint has them.
  std::vector<Election> elections;  // The same.
  uint8_t format = kOldestFormat;   // The group's, after that entry.
  std::vector<EraEnd> era_ends;     // Of the newest eras. Only a checkpoint has them.
  Lineage lineage;                  // The same.

  void begin_era(EraStart start, EraEnd end_of_last);

  // Whether an entry with this chain certainly is not the one that this history has there.
  [[nodiscard]] bool excludes(Index at, Chain other) const;
  // Whether it is that one. An entry of format 1 has no chain, and is known only by its index.
  [[nodiscard]] bool includes(Index at, Chain other) const;
  // Whether this history had another leader in that term.
  [[nodiscard]] bool has_rival(Term in, Chain other) const;
};

Bytes encode_meta(const CheckpointMeta& meta);
// Of any released format.
std::optional<CheckpointMeta> decode_meta(ByteView bytes);

}  // namespace tessera
