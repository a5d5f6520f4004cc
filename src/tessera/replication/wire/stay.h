// How replicas tell each other which copy of a disk ran last. See consensus/stays.h.
#pragma once

#include <algorithm>

#include "tessera/replication/wire/election.h"

namespace tessera::wire {

// The first log format in which every release records stays.
constexpr uint8_t kStaysFormat = 4;

// One incarnation's time on one machine: from a start without a proof, through each start with one.
struct Stay {
  // A list of so many fits the smallest datagram, and has room for three incarnations of a place.
  static constexpr size_t kMaxKept = 24;

  ReplicaId id = kNoReplica;
  Incarnation incarnation = Incarnation::kNone;
  uint64_t number = 0;  // Greater in a later stay. Zero in the one that the incarnation began with.
  uint64_t run = 0;     // Tells apart two that a rollback gave the same number.
  auto operator<=>(const Stay&) const = default;
};

// That incarnation's among `stays`, or else the one that it began with.
inline Stay latest_stay(const std::vector<Stay>& stays, ReplicaId id, Incarnation incarnation) {
  const auto found = std::ranges::find_if(
      stays, [=](const Stay& stay) { return stay.id == id && stay.incarnation == incarnation; });
  return found == stays.end() ? Stay{id, incarnation} : *found;
}

struct StayAsk {
  using Growable = void;
  ReplicaId asker = kNoReplica;
  Incarnation incarnation = Incarnation::kNone;
  Run run;
  std::vector<Stay> stays;   // The latest that the asker knows of each incarnation.
  ReplicaSet pass_to = 0;    // Those that it may be unable to reach by itself.
  bool knows_lines = false;  // Unless it is from a release that is too old to be heard.
};

// Goes back the way that the question came.
struct StayAnswer {
  using Growable = void;
  ReplicaId asker = kNoReplica;
  Run asked_by;
  ReplicaId id = kNoReplica;  // Who answers.
  Incarnation incarnation = Incarnation::kNone;
  std::vector<Stay> stays;
  Stay synced;  // The asker's latest that is on the answerer's disk.
  Term last_term{};
  Index last{};
  std::vector<Incarnation> voters;  // By place, as that log has them.
  bool stray = false;               // The answerer looks for the asker's place somewhere else.
  bool knows_lines = false;         // As in the question.

  [[nodiscard]] Reach end() const { return {last_term, last}; }
};

}  // namespace tessera::wire
