#pragma once

#include "tessera/base/checksum.h"
#include "tessera/compat/moves/write_offs.h"
#include "tessera/tickets/api/placement.h"
#include "tessera/tickets/state/store.h"
#include "tessera/tickets/tenants/residence.h"

namespace tessera::moves {

using tenants::Residence;
using tenants::Stay;

enum Tables : state::Table {
  // Global.
  kOwnTable = 161,              // -> Standing::Own
  kArrivalsTable = 162,         // its number -> an api::Arrival
  kWaitingTable = 164,          // -> nothing. It is there while the group waits.
  kFirstWaitingTable = 165,     // -> the lowest group for which Standing::must_enlist
  kStandstillsTable = 168,      // its number -> an api::Standstill
  kStandstillCountTable = 169,  // -> the newest one's number
  kNotedTable = 170,            // -> the groups for which Standing::was_noted
  kLossesTable = 171,           // -> Losses::all
  kFindingsTable = 172,         // -> Losses::findings
  // Under an event that is arriving.
  kStashTable = 163,  // its number -> the bytes of a piece that came before its turn
};

// A group's replicated record of its own standing in the cluster. A change goes to the store at
// once.
class Standing {
 public:
  struct Lease {
    uint64_t backup = 0;
    UnixMs from = 0;
    uint32_t for_ms = 0;
  };
  struct Own {
    using Growable = void;
    api::GroupState state = api::GroupState::kOpen;
    Stamp closed_at;
    api::MoveProblem problem = api::MoveProblem::kNone;
    uint64_t arrivals = 0;
    std::vector<Lease> leases;
    std::vector<api::GroupNames> groups;  // Each that it has dealt with.
    format_3::WriteOffs write_offs;
  };

  // Loads what the store holds.
  Standing(state::Store& store, GroupId group);

  [[nodiscard]] GroupId group() const { return group_; }

  [[nodiscard]] const Own& own() const { return own_; }
  template <class Change>
  void change_own(Change change) {
    change(own_);
    save_own();
  }
  [[nodiscard]] bool closed() const { return own_.state >= api::GroupState::kClosed; }
  // Whether the group lacks the heir's acceptance.
  [[nodiscard]] bool waits() const { return waits_; }
  void set_waiting(bool waits);
  // In the heir: whether that group is known to sell nothing until the heir has accepted it.
  [[nodiscard]] bool must_enlist(GroupId group) const {
    return first_waiting_ && group >= *first_waiting_;
  }
  [[nodiscard]] std::optional<GroupId> first_waiting() const { return first_waiting_; }
  // That holds for this group, and so for all later ones.
  void note_waiting_from(GroupId group);
  // In the heir: whether an api::NoteGroups or a restore has enrolled that group since
  // api::kNotesKeptFormat.
  [[nodiscard]] bool was_noted(GroupId group) const {
    return std::ranges::count(noted_, group) > 0;
  }
  void note(GroupId group);
  // Whether a backup needs the copies of events that have left.
  [[nodiscard]] bool keeps_departed(UnixMs now) const;
  void learn(const api::GroupNames& names);

  // Makes `residence` that of an event which starts here after `now`, and whose last stamp anywhere
  // was `last`.
  void admit(api::EventId event, Residence& residence, Stamp last, Stamp now);
  // Only the newest kArrivalsKept are there. It may wait for the disk.
  static std::vector<api::Arrival> read_arrivals(const state::View& view, uint64_t after);
  static constexpr uint64_t kArrivalsKept = 100'000;

  // Log time has stepped back.
  void rewind(uint64_t ms);
  [[nodiscard]] Checksum digest() const;

 private:
  void save_own();

  state::Store& store_;
  GroupId group_;
  Own own_;
  bool waits_ = false;
  std::optional<GroupId> first_waiting_;
  std::vector<GroupId> noted_;
};

}  // namespace tessera::moves
