// The steps of a hand-over, which travel in api::MoveStep. docs/moves.md has the protocol.
//
// An event's epoch only grows. An attempt is named by the epoch e that the event has at its source.
// It ends at e + 1 in the target, or at e + 2 in the source. The target's log decides which, once
// the source has frozen the event. Any step may be lost, repeated, or come late.
#pragma once

#include <variant>

#include "tessera/replication/wire/request.h"
#include "tessera/tickets/api/placement.h"
#include "tessera/tickets/results/trail.h"

namespace tessera::moves {

struct Attempt {
  api::EventId event = 0;
  uint64_t epoch = 0;
  GroupId source = 0;
};

// ---- To the source ----

// Ends any attempt at this epoch, and begins one at e + 2 that only this mover carries out.
struct Claim {
  Attempt attempt;
  uint64_t mover = 0;
  api::GroupNames target;
};

struct Freeze {
  Attempt attempt;
};

// The event stays.
struct Undo {
  Attempt attempt;
  api::MoveProblem problem = api::MoveProblem::kNone;
  bool refused = false;  // By the target. Nothing else can thaw an event.
};

// The target has it, so the source's copy goes.
struct Leave {
  Attempt attempt;
};

// ---- To the target ----

struct Open {
  Attempt attempt;
  api::GroupNames source;
  UnixMs time = 0;  // The source's.
};

// Part of a crate (cargo.h). The target takes them in the order of their numbers, from 0.
struct Piece {
  Attempt attempt;
  uint64_t number = 0;
  bool ends_crate = false;
  ByteView bytes;
};

// Refuses the attempt, unless the event has arrived.
struct Cancel {
  Attempt attempt;
};

// The same, but the answer says neither while pieces are still coming.
struct CancelIfIdle {
  Attempt attempt;
};

// ---- To a group that retires, in this order, with its bequests between them ----

struct Close {};
struct Retire {};

// ---- To the heir, which also has the catalogue ----

// What a group that has closed knew of an event.
struct Legacy {
  api::EventId event = 0;
  uint64_t epoch = 0;
  uint64_t entered = 0;
  // Absent: it is archived. The closed group itself: it has yet to be created.
  std::optional<GroupId> group;
  Stamp last;  // Of one that is archived.
};

struct Bequest {
  GroupId from = 0;
  std::vector<Legacy> events;
  std::vector<api::GroupNames> groups;
  bool last = false;
};

struct Home {
  api::EventId event = 0;
  uint64_t epoch = 0;
};

struct NoteHomes {
  GroupId group = 0;
  std::vector<Home> homes;
};

// Some of what a group that has closed answered to writes for events that were never created. Such
// an event may yet be created in the heir, where a retry must get the same. They precede the
// bequest.
struct Refusals {
  GroupId from = 0;
  std::vector<results::EventStreak> streaks;
};

// ---- To any group, while a frozen event's target is silent or retired ----

// Any group may know that the event has arrived. Only the heir can refuse, and only for a target
// whose whole bequest it has. Otherwise the answer says neither.
struct Inquire {
  Attempt attempt;
  GroupId target = 0;
  bool retired = false;  // By the asker's cluster file. That proves an earlier release's closure.
};

// ---- Once in a new group's life. Until then it sells nothing, and takes no event. ----

// To the heir, whose log orders it against a write-off. Either answer stands for good.
struct Enlist {
  GroupId group = 0;
};

// To the group itself: the heir's answer. If that is no, the group retires.
struct Enrol {
  bool accepted = false;
};

// The order is the encoding, so new ones go last.
using Step = std::variant<Claim, Freeze, Undo, Leave, Open, Piece, Cancel, Close, Retire, Bequest,
                          NoteHomes, Inquire, CancelIfIdle, Enlist, Enrol, Refusals>;

}  // namespace tessera::moves
