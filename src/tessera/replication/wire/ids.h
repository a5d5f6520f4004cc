// The names that every layer shares.
#pragma once

#include <compare>
#include <cstdint>

#include "tessera/base/time.h"

namespace tessera {

enum class Term : uint64_t {};
constexpr Term next(Term term) { return Term{static_cast<uint64_t>(term) + 1}; }

// An entry's place in a group's log. The first entry is 1.
enum class Index : uint64_t {};
constexpr uint64_t number(Index index) { return static_cast<uint64_t>(index); }
constexpr Index operator+(Index index, uint64_t count) { return Index{number(index) + count}; }
constexpr Index operator-(Index index, uint64_t count) { return Index{number(index) - count}; }
constexpr Index& operator++(Index& index) { return index = index + 1; }
// How far `ahead` is past `behind`, or 0.
constexpr uint64_t lead(Index ahead, Index behind) {
  return ahead > behind ? number(ahead) - number(behind) : 0;
}

// 128 random bits.
struct Uid {
  using RawEncoding = void;
  uint64_t high = 0;
  uint64_t low = 0;
  auto operator<=>(const Uid&) const = default;

  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const Uid& id) {
    return Hash::combine(std::move(hash), id.high, id.low);
  }
};

// One start of a process. A client has one run for each Client object.
using Run = Uid;

using GroupId = uint16_t;

// A replica's number within its group. It stays when the machine is replaced.
using ReplicaId = uint8_t;
constexpr ReplicaId kNoReplica = 0xff;
// Bit i stands for replica i.
using ReplicaSet = uint8_t;
constexpr ReplicaSet only(ReplicaId id) { return id < 8 ? static_cast<ReplicaSet>(1U << id) : 0; }
constexpr bool contains(ReplicaSet set, ReplicaId id) { return (set & only(id)) != 0; }
constexpr size_t majority_of(size_t replicas) { return replicas / 2 + 1; }
constexpr ReplicaSet first_replicas(size_t count) { return (1U << count) - 1; }

// One life of a data directory. A replica that rejoins draws a new, random one.
enum class Incarnation : uint64_t { kNone = 0, kFounder = 1 };

// IPv4, in host byte order. A replica takes bulk on `port` and control messages on the next one.
struct Address {
  uint32_t ip = 0;
  uint16_t port = 0;
  auto operator<=>(const Address&) const = default;
};
constexpr Address control_of(Address data) {
  return {data.ip, static_cast<uint16_t>(data.port + 1)};
}

// Which secret sealed a datagram, and for what. A reply uses the secret of the caller's role.
enum class KeyKind : uint8_t { kSale, kOperator, kReplica, kSaleReply, kOperatorReply };

// The entry's index times 65,536 plus the request's number in the entry. It orders all the
// requests of one group.
using Position = uint64_t;
constexpr Position position_of(Index index, uint16_t ordinal) {
  return number(index) << 16 | ordinal;
}
// The ordinal of a read that ran between two entries.
constexpr uint16_t kAfterEntry = 0xffff;

// Where in the log, and at what log time, a request took effect.
struct Stamp {
  Position position = 0;
  UnixMs time = 0;
  auto operator<=>(const Stamp&) const = default;
};

}  // namespace tessera
