// Which group has an event, and how operators change that. See docs/moves.md. These are among the
// commands and results of command.h and result.h.
#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "tessera/base/bytes.h"
#include "tessera/tickets/api/series.h"
#include "tessera/tickets/api/settlement.h"
#include "tessera/tickets/api/standstill.h"

namespace tessera::api {

// The scope of what is asked of a group itself. Group 0's is the catalogue's too.
constexpr EventId group_scope(GroupId group) { return event_id(0, group); }
constexpr bool is_group_scope(EventId scope) { return serial_of(scope) == 0; }
// It answers for what a retired group has left behind.
constexpr GroupId kHeir = 0;

// The first log format that a command can name, and how a command names one. Format 3 reads only
// commands that name none.
constexpr uint8_t kFirstNamedFormat = 4;
constexpr uint8_t format_as_named(uint8_t format) {
  return format < kFirstNamedFormat ? 0 : format;
}

// It goes from kRetiring to kRetired by itself.
enum class GroupState : uint8_t {
  kOpen,
  kDraining,  // It takes no events, and gives up those that are not pinned.
  kRetiring,  // The same, and it closes once it has none.
  kClosed,    // For good. It is telling its heir where its events went.
  kRetired,   // Its machines are no longer needed.
  kWaiting,   // For group 0 to accept it. It is never stored: Located and GroupLoad show it.
};
std::string_view name_of(GroupState state);

// Why a move was undone.
enum class MoveProblem : uint8_t {
  kNone,
  kNoSuchGroup,
  kUnreachable,
  kNotOpen,
  kBackup,
  kClocks,
  kTooFast,
  kInterrupted,
  kMismatch,
  kTooSlow,
  kFormats,
};
// A clause for a person.
std::string_view meaning_of(MoveProblem problem);

struct GroupNames {
  GroupId group = 0;
  std::vector<std::string> replicas;  // "HOST:PORT".
  bool operator==(const GroupNames&) const = default;
};

// ---- Commands to an event, for operators. Each gives Placement. ----

// Only starts the move, in place of any other. Naming the event's own group calls that off.
struct MoveEvent {
  static constexpr size_t kFirstFields = 2;
  GroupId to = 0;
  // The balancer's. Nothing happens unless the event is there, at rest and not pinned.
  std::optional<GroupId> only_from;
  bool pin = false;  // Once it is there. A move that is undone pins nothing.
};

// Keeps the balancer off it, or lets it again.
struct PinEvent {
  bool pinned = true;
};

struct ReadPlacement {};

// ---- Commands to a group_scope ----

// For any caller. Gives Located.
struct Locate {
  std::vector<EventId> events;  // At most kMaxItemsPerPage.
};

// Gives GroupInfo.
struct ReadGroup {
  static constexpr size_t kFirstFields = 1;
  std::optional<uint64_t> arrivals_after;     // Absent: list nothing.
  std::optional<uint64_t> standstills_after;  // Absent: list none. They are kept from format 4 on.
  bool with_settlement = false;
};

// Takes kOpen, kDraining or kRetiring. Gives Status::kOk.
struct SetGroupState {
  GroupState state = GroupState::kOpen;
};

// For this long the group keeps its copies of the events that leave it. Gives Status::kOk.
struct KeepForBackup {
  uint64_t backup = 0;
  uint32_t for_ms = 0;  // 0 ends it.
};

// The same, but only if the group has kept them without a break since the backup's KeepForBackup.
// Otherwise it gives Status::kExpired.
struct RenewForBackup {
  uint64_t backup = 0;
  uint32_t for_ms = 0;
};

// To group 0, before a group is founded. Gives Status::kNameTaken if the number has been given out.
// It may be repeated with the same names, until that group has begun. From kSettlementFormat it
// then goes to every other group that has begun, so that they can tell group 0 after a loss.
struct ClaimGroup {
  static constexpr size_t kFirstFields = 1;
  GroupNames names;
  // In which it is to begin, or 0 before format 4. Any but group 0's gives Status::kInvalid, since
  // a group of an older format would sell before it is accepted.
  uint8_t format = 0;
};

// To group 0, for a group that began before format 4, and so never enlisted: it has begun, and its
// cluster file lists so many. Gives Status::kOk, or Status::kGroupClosed if it has been written
// off.
struct NoteGroups {
  GroupId from = 0;
  GroupId count = 0;
  bool open = false;  // A read of that group has found that it has not closed.
};

// To group 0: it is to answer for a group that has not begun, and for any other gives
// Status::kNameTaken. It may be repeated. Gives Status::kOk. The fields after `group` are for
// groups from before format 4: see compat/moves/write_offs.h.
struct WriteOffGroup {
  static constexpr size_t kFirstFields = 3;
  // Of an event whose trail leads through the group.
  struct Trace {
    EventId event = 0;
    uint64_t epoch = 0;
    GroupId group = 0;  // If this is the same group, the event is archived.
  };
  GroupId group = 0;
  std::vector<Trace> traces;  // At most kMaxItemsPerPage.
  bool last = true;
  // Gives Status::kInvalid unless group 0 has on record that the group cannot sell unaccepted.
  bool only_if_it_waits = false;
  // The group has just said so. Then it may count as begun, if only a NoteGroups has made it so.
  bool says_it_waits = false;
  // It has said that, and that it has closed. So it never sells, even if it has been accepted.
  bool has_closed = false;
  // It may count as begun in the same way, unless a NoteGroups has come since kNotesKeptFormat or
  // an event is placed there. compat/client/stranded_groups.h has what the sender must check.
  bool is_stranded = false;
};
// From this log format on, group 0 records for which groups a NoteGroups has come.
constexpr uint8_t kNotesKeptFormat = 5;

// To group 0: for some seconds, place no new event in these. Gives Status::kOk.
struct AvoidGroups {
  static constexpr size_t kFirstFields = 1;
  std::vector<GroupId> groups;
  GroupId surveyed = 0;  // If it is not 0, it says nothing of the groups from this one on.
};

// A step of a hand-over, which only replicas can make. Its result is not stored, since each may be
// repeated. Gives StepTaken.
struct MoveStep {
  static constexpr size_t kFirstFields = 3;
  Uid pass;
  Bytes step;
  bool can_wait = false;           // The bulk of a copy, which a target without room may shed.
  Uid seal;                        // Checked before it is logged: see moves/seal.h.
  std::vector<GroupNames> groups;  // The sender's, for the receiver to pass on to callers.
  // Of the source, for the steps that copy an event's stored values. It is 0 before format 4.
  uint8_t format = 0;
  // Those that the sender knew of when it made the step. An earlier generation's step is not taken.
  std::vector<Loss> losses;
};

// ---- Results ----

// What a group that does not have the event knows of it. It is never stored, and a client follows
// it by itself.
struct Elsewhere {
  GroupId group = 0;
  uint64_t epoch = 0;     // Of two reports on one event, that with the higher is the newer.
  bool underway = false;  // That group may not have it yet.
  bool operator==(const Elsewhere&) const = default;
};

struct Located {
  GroupState state = GroupState::kOpen;
  std::vector<Elsewhere> places;  // One for each event. A group names itself for its own.
  // Of the others among them. Group 0 adds those that its catalogue names, and gives one that the
  // cluster has never had with no replicas.
  std::vector<GroupNames> groups;
  bool operator==(const Located&) const = default;
};

struct Placement {
  GroupId group = 0;
  bool pinned = false;
  std::optional<GroupId> bound_for;
  MoveProblem problem = MoveProblem::kNone;  // With the last move that was asked for.
  bool operator==(const Placement&) const = default;
};

// An event has come to a group. From then on its stamps are that group's, changed by `lead` and
// `floor`.
struct Arrival {
  uint64_t number = 0;  // Counts the group's arrivals from 1.
  EventId event = 0;
  GroupId from = 0;
  GroupId to = 0;
  Position first = 0;  // As the event shows it. All of its earlier requests are before this.
  Position lead = 0;   // Added to positions.
  UnixMs floor = 0;    // The least time. It is when the event stopped at its source.
  UnixMs began = 0;    // When the copy did.
  UnixMs ended = 0;
  uint64_t bytes = 0;  // 0 for an archived event that a retired group has left.
  bool operator==(const Arrival&) const = default;
};

// The cluster's groups, as group 0 knows them. A cluster file may be older.
struct Roster {
  GroupId count = 1;                  // How many numbers have been given out.
  std::vector<GroupId> closed;        // They get no new events. An earlier release's may yet sell.
  std::optional<GroupNames> claimed;  // The newest, until it has begun.
  std::vector<GroupId> inherited;     // Of the closed: they have handed over all that they knew.
  std::vector<GroupId> written_off;   // Of the closed: they were given up, unheard.
  std::vector<GroupId> begun;         // Group 0 has accepted them, or has had their NoteGroups.

  void include(GroupId group) { count = std::max<GroupId>(count, group + 1); }
  [[nodiscard]] bool is_gone(GroupId group) const {
    return std::ranges::count(inherited, group) + std::ranges::count(written_off, group) > 0;
  }
  bool operator==(const Roster&) const = default;
};

struct GroupInfo {
  static constexpr size_t kFirstFields = 8;
  GroupState state = GroupState::kOpen;
  uint64_t events = 0;  // That are not archived, with those on their way in or out.
  uint64_t pinned = 0;
  uint64_t moving = 0;  // Those that it is copying to another.
  // With the last move from here that was given up. kBackup means that one is under way.
  MoveProblem problem = MoveProblem::kNone;
  uint64_t arrivals = 0;
  std::vector<Arrival> page;            // Oldest first.
  Roster roster;                        // Only group 0's is whole.
  std::vector<Standstill> standstills;  // Oldest first.
  Settlement settlement;
  bool operator==(const GroupInfo&) const = default;
};

struct StepTaken {
  static constexpr size_t kFirstFields = 2;
  bool arrived = false;  // The target has started the event.
  // From a target, it never will under this attempt. From a source, the step did not apply.
  MoveProblem problem = MoveProblem::kNone;
  Bytes answer;  // To a settler's question.
  bool operator==(const StepTaken&) const = default;
};

}  // namespace tessera::api
