// How replicas tell each other which copy of a disk ran last. See consensus/stays.h.
#pragma once

#include <algorithm>

#include "tessera/replication/wire/election.h"

namespace tessera::wire {

// The first log format in which every replica records stays. Before its pledge, only those of this
// release do.
constexpr uint8_t kStaysFormat = 4;

// One incarnation's time on one machine: from a start without a proof, through each start with one.
struct Stay {
  // The bits of a number above these are its line. Only a move begins a new line.
  static constexpr int kLineShift = 44;
  // The bit below them is set in a line that was begun before the pledge. Release 0.3.0 drops the
  // deed of such a line.
  static constexpr uint64_t kUnpledged = uint64_t{1} << (kLineShift - 1);
  // A list of so many fits the smallest datagram, and has room for three incarnations of a place.
  static constexpr size_t kMaxKept = 24;

  ReplicaId id = kNoReplica;
  Incarnation incarnation = Incarnation::kNone;
  uint64_t number = 0;  // Greater in a later stay. Zero in the one that the incarnation began with.
  uint64_t run = 0;     // Tells apart two that a rollback gave the same number.
  auto operator<=>(const Stay&) const = default;

  [[nodiscard]] uint64_t line() const { return number >> kLineShift; }
  // A copy that was left behind keeps the number of its successor's stay, without the run.
  [[nodiscard]] bool is_hearsay() const { return number != 0 && run == 0; }

  // The files that begin a line keep its deed among their stays. This release neither tells a deed
  // nor learns one, but 0.3.0 tells all that it keeps. So a replica that has gone back to 0.3.0
  // shows the deed of its line, and a copy that was left behind has none to show.
  static constexpr uint64_t kDeedRun = ~uint64_t{0};
  [[nodiscard]] bool is_deed() const { return run == kDeedRun; }
  [[nodiscard]] Stay deed() const {
    return {id, Incarnation{~static_cast<uint64_t>(incarnation)}, line() << kLineShift, kDeedRun};
  }
  // Files that have overruled a successor keep this in the deed's place until they have caught up.
  // It is the lesser of the two, so that the deed then replaces it.
  [[nodiscard]] Stay claim() const { return {id, deed().incarnation, deed().number - 1, kDeedRun}; }
};

// That incarnation's among `stays`, or else the one that it began with.
inline Stay latest_stay(const std::vector<Stay>& stays, ReplicaId id, Incarnation incarnation) {
  const auto found = std::ranges::find_if(
      stays, [=](const Stay& stay) { return stay.id == id && stay.incarnation == incarnation; });
  return found == stays.end() ? Stay{id, incarnation} : *found;
}

// Whether the files that keep these stays began the line of that one.
inline bool has_deed(const std::vector<Stay>& stays, const Stay& stay) {
  return stay.line() == 0 || std::ranges::any_of(stays, [&](const Stay& kept) {
           return kept == stay.deed() || kept == stay.claim();
         });
}

struct StayAsk {
  using Growable = void;
  ReplicaId asker = kNoReplica;
  Incarnation incarnation = Incarnation::kNone;
  Run run;
  std::vector<Stay> stays;   // The latest that the asker knows of each incarnation.
  ReplicaSet pass_to = 0;    // Those that it may be unable to reach by itself.
  bool knows_lines = false;  // Not from 0.3.0, nor by way of it.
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
