#pragma once

#include "tessera/compat/api/quirk.h"

namespace tessera::tenants {
class Tenants;
}

namespace tessera::quirk {

// Nothing moves: a group answers for every event, and knows no command about placement.
constexpr Quirk kNoMoves{1};
// It knows none of those commands past MoveStep, and none with added fields.
constexpr Quirk kFewerPlacementCommands{2};
// A client that sends an operator's command has the refusal stored under its ID.
constexpr Quirk kForbiddenIsStored{2};
// A target takes an Open from a group that has retired.
constexpr Quirk kOpensForRetired{2};
// A target does not note when a copy's last piece came.
constexpr Quirk kPiecesUntimed{2};
// Group 0 lets what others say of a group's names replace what that group said.
constexpr Quirk kHearsayReplacesNames{2};
// A frozen copy's record ignores what a bequest tells of where the event has gone since.
constexpr Quirk kFrozenIgnoresBequest{2};
// A bequest's last part does not prove that its group has closed.
constexpr Quirk kClosureUnproven{2};
// Events that were reserved in a retired group, and not yet created, count as archived.
constexpr Quirk kReservedAreArchived{2};
// A new group sells without group 0's acceptance, and no step asks for it.
constexpr Quirk kNoEnrolment{3};
// As write_offs.h describes.
constexpr Quirk kWriteOffInParts{3};
// A frozen event's holds age, but for the gaps in the log.
constexpr Quirk kFreezeAgesHolds{3};
// The times that aged no hold are not listed.
constexpr Quirk kNoStandstills{3};
// A group that retires leaves its stored refusals behind, and no step carries them.
constexpr Quirk kRefusalsStayBehind{4};
// Group 0 does not record which groups were founded in a format that waits for its acceptance.
constexpr Quirk kFoundingsUnrecorded{4};

// For kFreezeAgesHolds: the frozen events count a gap in the log.
void note_gap(tenants::Tenants& tenants, uint64_t ms);

}  // namespace tessera::quirk
