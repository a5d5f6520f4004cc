#pragma once

#include <absl/container/flat_hash_map.h>

#include "tessera/tickets/api/command.h"
#include "tessera/tickets/api/result.h"
#include "tessera/tickets/state/store.h"

namespace tessera::inventory {

// Every event's name and group, and which groups there are. It is empty except in group 0. A write
// goes to the store at once.
class Catalogue {
 public:
  // What it says of an event.
  struct Listing {
    api::EventId event = 0;
    GroupId group = 0;
    uint64_t epoch = 0;
    bool retired = false;
    std::vector<std::string> names;  // All that it has had.
  };

  // Why a group is closed.
  enum class Closure : uint8_t {
    // By an entry of format 2. That release could restore a group open, and leave it closed here.
    kUnproven,
    kInherited,
    kWrittenOff,
  };

  // Loads what the store holds.
  explicit Catalogue(state::Store& store);

  // `serial` is where a restore has made the events' serial numbers go on from, or 0.
  api::Result reserve(const api::ReserveEvent& command, uint8_t format, uint64_t serial,
                      UnixMs now);
  api::Result run(const api::RetireEvent& command);
  api::Result run(const api::AmendEntry& command);
  [[nodiscard]] api::Result run(const api::FindEvent& command) const;
  [[nodiscard]] api::Result run(const api::ListEvents& command) const;

  // Where the event has moved, unless a later epoch is known.
  void note_home(api::EventId event, GroupId group, uint64_t epoch);
  // New events go elsewhere: for some seconds, and for good.
  void avoid(const api::AvoidGroups& report, UnixMs now);
  void close(GroupId group, Closure why);
  // Absent if it is open.
  [[nodiscard]] std::optional<Closure> closure_of(GroupId group) const;
  [[nodiscard]] bool is_closed(GroupId group) const {
    return std::ranges::count(groups_.closed, group) > 0;
  }
  // Where its last move ended, which may be its birthplace.
  [[nodiscard]] std::optional<GroupId> moved_to(api::EventId event) const {
    const auto entry = std::ranges::lower_bound(entries_, event, {}, &Entry::event);
    if (entry == entries_.end() || entry->event != event || entry->epoch == 0) return std::nullopt;
    return entry->group();
  }
  [[nodiscard]] bool has_moved_to(api::EventId event, GroupId group) const {
    return moved_to(event) == group && group != api::group_of(event);
  }
  [[nodiscard]] bool has_retired() const { return std::ranges::any_of(entries_, &Entry::retired); }
  // Those that are not retired, and whose IDs name the group. Dates are left to their series.
  [[nodiscard]] std::vector<api::EventId> created_in(GroupId group) const;

  // It looks at every entry, since a release that kept no count left only those.
  [[nodiscard]] api::Roster roster() const;
  // Quick, and as high as roster's once every group has had a leader.
  [[nodiscard]] GroupId noted_groups() const { return groups_.count; }
  // `known` is how many numbers have been given out.
  api::Status claim(const api::GroupNames& names, GroupId known);
  // Returns false if the group has closed. Otherwise it has begun, and cannot be written off.
  bool accept(GroupId group);
  // In compat/inventory/group_notes.cpp.
  api::Status run(const api::NoteGroups& command);
  void note_count(GroupId count);
  [[nodiscard]] bool has_begun(GroupId group) const {
    return std::ranges::count(groups_.begun, group) > 0;
  }

  // For a backup or after a loss, when the catalogue is of another moment than the other groups.
  // It lists more than `most` only to end with all of a series' dates.
  [[nodiscard]] std::vector<Listing> listings(api::EventId after = 0, size_t most = SIZE_MAX) const;
  // Enters an event that it has lost, under api::unnamed. Until that is renamed or archived, no
  // event with its manifest can be reserved, since that may be a retry of its creation.
  void relist(api::EventId event, const Digest& digest);
  void set_retired(api::EventId event, bool retired);
  void reopen(GroupId group);

  [[nodiscard]] Checksum digest() const;
  // Of those in no series. 0 if there is none.
  [[nodiscard]] api::EventId newest() const;
  // The highest that an event or a series has taken up.
  [[nodiscard]] uint64_t highest_serial() const;
  // The same for series alone.
  [[nodiscard]] uint64_t highest_series_serial() const;

 private:
  // As it is stored. Format 1 ends after `retired`.
  struct Entry {
    api::EventId event = 0;
    std::string name;
    Checksum manifest;
    uint64_t expected_demand = 0;
    bool retired = false;
    Digest digest;
    std::vector<std::string> former_names;
    std::optional<GroupId> moved_to;
    uint64_t epoch = 0;  // Of that move.

    // Of its manifest it then has only the digest.
    [[nodiscard]] bool was_relisted() const { return manifest == Checksum{} && digest != Digest{}; }
    [[nodiscard]] GroupId group() const { return moved_to.value_or(api::group_of(event)); }

    [[nodiscard]] api::EventEntry shown() const {
      return {event, name, manifest, expected_demand, retired, false, moved_to};
    }
  };
  struct Load {
    __uint128_t demand = 0;  // No sum of forecasts can overflow it.
    uint64_t events = 0;
  };

  struct Groups {
    using Growable = void;
    std::vector<GroupId> closed;
    std::vector<GroupId> avoided;
    UnixMs avoided_at = 0;
    GroupId count = 1;
    // As in api::Roster.
    std::optional<api::GroupNames> claimed;
    std::vector<GroupId> inherited;
    std::vector<GroupId> written_off;
    std::vector<GroupId> begun;
  };

  [[nodiscard]] bool takes_events(GroupId group, UnixMs now) const;
  [[nodiscard]] GroupId place(const api::ReserveEvent& command, UnixMs now) const;
  // Adds the entry to its group's load, or for -1 takes it off.
  void count(const Entry& entry, int times);
  enum class Amended : uint8_t { kName, kDemand };
  // Whether a change of the field with a later position has come first. If not, this one's is
  // recorded.
  bool is_overtaken(const api::AmendEntry& command, Amended field);
  void note_begun(GroupId group);
  void save_groups();
  // The event that is not retired, or else the newest. Null if none has had the name.
  [[nodiscard]] const Entry* bearer_of(const std::string& name) const;
  [[nodiscard]] bool has_unnamed(const Digest& digest);
  Entry* find(api::EventId event);
  // Its entry, and a series' dates' after it. Empty if there is none.
  std::span<Entry> with_dates(api::EventId event);
  api::Result reserve_date(Entry entry, const api::ReserveEvent& command, uint64_t serial);
  Entry& add(Entry entry);
  api::EventEntry enter(Entry entry, const api::Origin& origin);
  void save(const Entry& entry);
  [[nodiscard]] api::Origin origin_of(const Entry& entry) const;

  state::Store& store_;
  std::vector<Entry> entries_;  // In the order of their IDs.
  // Of those that stated one. Each is stored behind its entry.
  absl::flat_hash_map<api::EventId, api::Origin> origins_;
  absl::flat_hash_map<std::string, std::vector<api::EventId>> by_name_;  // All that have had it.
  // By their digests, those that `relist` has entered. Some may have got a name since.
  absl::flat_hash_map<std::array<uint64_t, 3>, std::vector<api::EventId>> relisted_;
  std::vector<Load> loads_;  // By group. Those past the end have none.
  Groups groups_;
};

}  // namespace tessera::inventory
