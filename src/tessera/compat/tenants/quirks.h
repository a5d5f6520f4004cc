#pragma once

#include "tessera/compat/api/quirk.h"
#include "tessera/tickets/api/command.h"

namespace tessera::quirk {

// A manifest is invalid if it has channels, unusual decimals, or a section in several parts.
constexpr Quirk kOnlyPlainManifests{1};
// Group 0 refuses to create an event that was reserved in a group which has retired.
constexpr Quirk kHeirCreatesNothing{2};
// An event is created and archived in the same way whatever its ID's top bit.
constexpr Quirk kNoSeries{5};
// A residence's `epoch` and `entered` may fall.
constexpr Quirk kRecordRunsBackwards{2};
// A residence's floor below zero reads as the end of time.
constexpr Quirk kFloorWraps{2};

// After a restore: a spare begins to sell at any write to an event, and at no other.
constexpr Quirk kScopeEndsSpare{2};
// Revisions go on from the backup's.
constexpr Quirk kRevisionsNeverLeap{2};
// A first write soon after the first leap makes no second one.
constexpr Quirk kNoEarlySecondLeap{2};
// A new event leaps only if the backup had its ID, and by the log's time alone.
constexpr Quirk kOnlyLostIdsLeap{2};

// Whether the command, which has been decoded, is newer than its entry's format.
inline bool lacks_command(const Request& request) {
  constexpr uint8_t kCommandsOfFormat1 = 27;
  return request.format == 1 && request.command[0] >= kCommandsOfFormat1;
}

// The command that means today what this one meant in its format.
inline api::Archive as_meant(api::Archive command, uint8_t format) {
  command.force |= format == 1;
  // Formats 1 and 2 sent 0 for none.
  if (format < 3 && command.force && command.seen == 0) command.seen.reset();
  // And only they may give the last order instead.
  if (format >= 3 && command.last_order != 0) command.seen = command.seen.value_or(0);
  return command;
}

}  // namespace tessera::quirk
