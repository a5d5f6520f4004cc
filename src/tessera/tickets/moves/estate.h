// How a group begins and ends. It begins once group 0 has accepted it. When it retires it leaves
// group 0 what it knew, so that no trail ends with it.
#pragma once

#include "tessera/tickets/inventory/catalogue.h"
#include "tessera/tickets/moves/holdings.h"
#include "tessera/tickets/moves/steps.h"

namespace tessera::moves {

class Estate {
 public:
  explicit Estate(Holdings& holdings) : holdings_(holdings), standing_(holdings.standing) {}

  [[nodiscard]] bool may_close() const;
  // The next part of a closed group's bequest.
  [[nodiscard]] Bequest bequest(api::EventId after) const;

  api::StepTaken take(const Enlist& step, Stamp stamp);
  api::StepTaken take(const Enrol& step, Stamp stamp);
  api::StepTaken take(const Close& step, Stamp stamp);
  api::StepTaken take(const Retire& step, Stamp stamp);
  api::StepTaken take(const Bequest& step, Stamp stamp);
  api::StepTaken take(const Refusals& step, Stamp stamp);
  // In place of the bequest of a group that is not there to make one.
  api::Status write_off(const api::WriteOffGroup& command, Stamp stamp);
  // From now on this group answers for that one.
  void succeed(GroupId group, inventory::Catalogue::Closure why, Stamp stamp);

 private:
  // Of a group that counts as begun.
  [[nodiscard]] bool never_sells(const api::WriteOffGroup& command) const;
  // The event is to be created here.
  void await(api::EventId event, uint64_t epoch, GroupId from);
  void inherit(GroupId from, const Legacy& legacy, Stamp stamp);
  // In compat/moves/write_offs.cpp.
  api::Status write_off_older(const api::WriteOffGroup& command, Stamp stamp);

  Holdings& holdings_;
  Standing& standing_;
};

}  // namespace tessera::moves
