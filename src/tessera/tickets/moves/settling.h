#pragma once

#include "tessera/tickets/moves/estate.h"
#include "tessera/tickets/moves/settlement.h"

namespace tessera::moves {

// A group's answer to a Bar.
struct Account {
  using Growable = void;
  std::vector<api::Loss> losses;
  bool unsettled = false;
  bool closed = false;
  bool waits = false;
  api::Roster roster;
  std::optional<GroupId> first_waiting;  // As in Standing.
  std::vector<api::GroupNames> groups;
};

// Every group's side of a settlement: it takes the settler's steps, and bars those of groups that
// have since lost part of their logs.
class Settling {
 public:
  // The stakes of about so many events go in one answer. A page looks at all the group's tenants.
  static constexpr size_t kEventsPerPage = 16'384;

  Settling(Holdings& holdings, Estate& estate) : holdings_(holdings), estate_(estate) {}

  // Whether the step may be taken. If not, it gets no verdict.
  [[nodiscard]] bool admits(const api::MoveStep& letter, const Step& step) const;

  // In the heir, for a group that it has accepted: an encoded Briefing, or nothing.
  [[nodiscard]] Bytes briefing(const Enlist& step) const;

  api::StepTaken bar(const Bar& step, std::span<const api::Loss> losses, api::Roster roster);
  api::StepTaken take(const ReadStakes& step, Stamp stamp);
  api::StepTaken take(const Report& step, Stamp stamp);
  api::StepTaken take(const Revive& step, Stamp stamp);
  api::StepTaken take(const Redirect& step, Stamp stamp);
  api::StepTaken take(const Relist& step, Stamp stamp);
  api::StepTaken take(const Reopen& step, Stamp stamp);

 private:
  // The group whose state the step of a move rests on.
  [[nodiscard]] GroupId author_of(const Step& step) const;
  void end_attempts_towards(GroupId target);
  void revive(const Revival& revival, uint64_t epoch, Stamp stamp);

  Holdings& holdings_;
  Estate& estate_;
};

}  // namespace tessera::moves
