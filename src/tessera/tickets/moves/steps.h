// The steps of a hand-over, which travel in api::MoveStep. docs/moves.md has the protocol.
//
// An event's epoch only grows. An attempt is named by the epoch e that the event has at its source.
// It ends at e + 1 in the target, or at e + 2 in the source. The target's log decides which, once
// the source has frozen the event. Any step may be lost, repeated, or come late.
#pragma once

#include <boost/mp11/algorithm.hpp>
#include <variant>

#include "tessera/replication/wire/request.h"
#include "tessera/tickets/api/placement.h"
#include "tessera/tickets/results/trail.h"
#include "tessera/tickets/tenants/residence.h"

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

// What the heir's yes tells of the time before, if there is anything. No other group has told the
// new one of it.
struct Briefing {
  std::vector<api::Loss> losses;
  GroupId groups = 0;
};

// To the group itself: the heir's answer. If that is no, the group retires.
struct Enrol {
  bool accepted = false;
};

// ---- From the settler of a group that has lost part of its log, in this order ----

// To every group: it is to take no more steps from before the losses that this one names. Gives an
// Account. A new group also sends itself one, with what its Briefing says.
struct Bar {
  GroupId groups = 0;  // How many there are, for a group that is unsettled or new.
};

// To every group. Gives a StakePage.
struct ReadStakes {
  api::EventId after = 0;
};

// To the settler's own group, which keeps them for the operator.
struct Report {
  std::vector<api::Finding> findings;
};

struct Revival {
  api::EventId event = 0;
  // As the group's stake had them. If either has changed, the step is refused.
  tenants::Stay stay{};
  uint64_t epoch = 0;
  bool archived = false;
  std::vector<api::EventId> paused;  // Of the event and its dates.
};

// To any group: it becomes the home of these events, whose trails had ended in a lost part.
struct Revive {
  uint64_t epoch = 0;
  std::vector<Revival> events;
};

// As in Residence.
struct Redirection {
  api::EventId event = 0;
  GroupId group = 0;
  uint64_t epoch = 0;
  uint64_t entered = 0;
};

// To the settler's own group: these events are elsewhere, so it drops any copies.
struct Redirect {
  std::vector<Redirection> events;
};

struct Relisting {
  api::EventId event = 0;
  GroupId group = 0;
  uint64_t epoch = 0;
  bool archived = false;
  std::optional<Digest> digest;  // Of its manifest, if the catalogue has lost the event.
};

// To the heir, for its catalogue.
struct Relist {
  std::vector<Relisting> events;
};

// To the settler's own group, which then sells again.
struct Reopen {
  uint64_t epoch = 0;       // For all its events.
  api::EventId newest = 0;  // Any up to this one may have been created in the lost part.
  bool retires = false;     // The heir already answers for it.
  // For the heir, which may have lost its record of the other groups.
  GroupId group_count = 0;
  std::vector<GroupId> open;
  std::vector<GroupId> retired;
  std::vector<GroupId> waiting;  // It may have written them off, so it does that again.
};

// The order is the encoding, so new ones go last.
using Step = std::variant<Claim, Freeze, Undo, Leave, Open, Piece, Cancel, Close, Retire, Bequest,
                          NoteHomes, Inquire, CancelIfIdle, Enlist, Enrol, Refusals, Bar,
                          ReadStakes, Report, Revive, Redirect, Relist, Reopen>;

inline bool is_of_settlement(const Step& step) {
  return step.index() >= boost::mp11::mp_find<Step, Bar>::value &&
         step.index() <= boost::mp11::mp_find<Step, Reopen>::value;
}

}  // namespace tessera::moves
