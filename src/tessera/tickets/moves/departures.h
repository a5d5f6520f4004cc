#pragma once

#include "tessera/tickets/moves/holdings.h"
#include "tessera/tickets/moves/steps.h"

namespace tessera::moves {

// A source's side of the hand-over.
class Departures {
 public:
  // A move that has been begun this often is given up.
  static constexpr uint8_t kMaxClaims = 5;

  explicit Departures(Holdings& holdings) : holdings_(holdings), standing_(holdings.standing) {}

  // For an event that sells here.
  void run(api::EventId event, const api::MoveEvent& command);
  void run(api::EventId event, const api::PinEvent& command);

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
  void give_up(Residence& residence, api::MoveProblem problem);

  Holdings& holdings_;
  Standing& standing_;
};

}  // namespace tessera::moves
