#pragma once

#include "tessera/tickets/moves/cargo.h"
#include "tessera/tickets/moves/holdings.h"
#include "tessera/tickets/moves/steps.h"

namespace tessera::moves {

// A source's side of the hand-over.
class Departures {
 public:
  // A move that has been begun this often is given up.
  static constexpr uint8_t kMaxClaims = 5;

  explicit Departures(Holdings& holdings) : holdings_(holdings), residences_(holdings.residences) {}

  // For an event that sells here.
  void run(api::EventId event, const api::MoveEvent& command);
  void run(api::EventId event, const api::PinEvent& command);
  // Ends any move of an event that is not frozen.
  void call_off(api::EventId event);

  api::StepTaken take(const Claim& step, Stamp stamp);
  api::StepTaken take(const Freeze& step, Stamp stamp);
  api::StepTaken take(const Undo& step, Stamp stamp);
  api::StepTaken take(const Leave& step, Stamp stamp);

  // Changes nothing that another replica would have to know. Empty if the attempt is over, or if
  // this replica no longer has all that followed its last round.
  std::optional<Round> next_round(const Attempt& attempt, inventory::CopyStage stage);

 private:
  // Empty unless the event is leaving under that attempt.
  [[nodiscard]] std::optional<Residence> leaving(const Attempt& attempt) const;
  // Moves on to the epoch at which the event has stayed.
  void end_attempt(api::EventId event, Residence& residence);
  void give_up(Residence& residence, api::MoveProblem problem);

  Holdings& holdings_;
  Residences& residences_;
  absl::flat_hash_map<api::EventId, inventory::CopyMark> marks_;  // This replica's own.
};

}  // namespace tessera::moves
