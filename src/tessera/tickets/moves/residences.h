#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "tessera/base/checksum.h"
#include "tessera/base/hooks.h"
#include "tessera/compat/moves/write_offs.h"
#include "tessera/tickets/api/placement.h"
#include "tessera/tickets/state/store.h"

namespace tessera::moves {

enum Tables : state::Table {
  // Global.
  kResidencesTable = 160,       // event ID -> its Residence
  kOwnTable = 161,              // -> Residences::Own
  kArrivalsTable = 162,         // its number -> an api::Arrival
  kWaitingTable = 164,          // -> nothing. It is there while the group waits.
  kStandstillsTable = 168,      // its number -> an api::Standstill
  kStandstillCountTable = 169,  // -> the newest one's number
  // Under an event that is arriving.
  kStashTable = 163,  // its number -> the bytes of a piece that came before its turn
};

enum class Stay : uint8_t {
  kHere,      // It sells here, or was archived here.
  kFrozen,    // The copy here is whole, and `peer` may have started the event.
  kArriving,  // It belongs to `peer`, which is sending a copy.
  kAway,      // `peer` had it at this epoch.
};

// What one group knows of an event. It is kept for good.
struct Residence {
  using Growable = void;
  struct Stashed {
    uint64_t number = 0;
    bool ends_crate = false;
  };

  Stay stay = Stay::kHere;
  // As in api::Arrival.
  Position lead = 0;
  UnixMs floor = 0;

  uint64_t epoch = 0;
  GroupId peer = 0;
  uint64_t entered = 0;  // The highest epoch at which it is known to have started anywhere.
  uint64_t arrival = 0;  // The number of its last here.
  UnixMs since = 0;      // When it arrived, or began to.
  bool pinned = false;

  // While it leaves.
  std::optional<GroupId> bound_for;
  bool by_balancer = false;
  uint8_t claims = 0;
  uint64_t mover = 0;
  Stamp frozen_at;
  api::MoveProblem problem = api::MoveProblem::kNone;

  // While it arrives.
  uint64_t next_piece = 0;
  std::vector<Stashed> stashed;  // Ascending.
  uint64_t bytes = 0;

  bool pin_there = false;  // While it leaves: its target is to pin it.
  UnixMs fed_at = 0;       // While it arrives: when its last piece did.
  // Before format 4, while it is frozen: the gaps in the log since, which alone age no hold.
  uint64_t skipped_ms = 0;

  // Log time that steps far back takes `floor` below zero. Under the first rules that read as the
  // end of time.
  [[nodiscard]] Stamp shown(Stamp stamp, bool first_rules = false) const {
    const bool binds = first_rules || static_cast<int64_t>(floor) > 0;
    return {stamp.position + lead, binds ? std::max(stamp.time, floor) : stamp.time};
  }
};

// A group's replicated record of the events that have moved or tried to, and of itself. A change
// goes to the store at once.
class Residences {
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
  Residences(state::Store& store, GroupId group);

  [[nodiscard]] GroupId group() const { return group_; }
  // Null if the event has had nothing to do with moves here.
  [[nodiscard]] const Residence* find(api::EventId event) const {
    const auto found = all_.empty() ? all_.end() : all_.find(event);
    return found != all_.end() ? &found->second : nullptr;
  }
  // Without a record, an event is where it was created.
  [[nodiscard]] Residence get(api::EventId event) const;
  // A record never runs backwards, which is what keeps a frozen copy from thawing once its event
  // has started elsewhere. So `entered` keeps its highest value, and the epoch must not fall.
  void put(api::EventId event, Residence residence);
  [[nodiscard]] const auto& all() const { return all_; }
  // Those that are leaving or arriving.
  [[nodiscard]] const absl::btree_set<api::EventId>& in_transit() const { return in_transit_; }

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
  // Whether a backup needs the copies of events that have left.
  [[nodiscard]] bool keeps_departed(UnixMs now) const;
  void learn(const api::GroupNames& names);

  // Makes `residence` that of an event which starts here after `now`, and whose last stamp anywhere
  // was `last`.
  void admit(api::EventId event, Residence& residence, Stamp last, Stamp now);
  // Only the newest kArrivalsKept are there. It may wait for the disk.
  static std::vector<api::Arrival> read_arrivals(const state::View& view, uint64_t after);
  static constexpr uint64_t kArrivalsKept = 100'000;

  // While it lasts, the rules are those of a request of that format.
  [[nodiscard]] auto apply_as(uint8_t format) {
    format_ = format;
    return absl::Cleanup([this] { format_ = kLogFormat; });
  }
  [[nodiscard]] uint8_t format() const { return format_; }
  // Whether the request is of a format before 3. Other replicas have its effects in their
  // checkpoints, so it must have the same here.
  [[nodiscard]] bool first_rules() const {
    return format_ < 3 || TESSERA_PLANTED("record_runs_backwards");
  }

  // Log time has stepped back, or over a gap.
  void rewind(uint64_t ms, UnixMs now);
  void skip(uint64_t ms);
  [[nodiscard]] Checksum digest() const;

 private:
  void save_own();
  void index(api::EventId event, const Residence& residence);

  state::Store& store_;
  GroupId group_;
  absl::flat_hash_map<api::EventId, Residence> all_;
  absl::btree_set<api::EventId> in_transit_;
  Own own_;
  bool waits_ = false;
  uint8_t format_ = kLogFormat;
};

}  // namespace tessera::moves
