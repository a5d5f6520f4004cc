#include "tessera/tickets/inventory/catalogue.h"

#include <algorithm>
#include <limits>

#include "tessera/compat/inventory/quirks.h"
#include "tessera/tickets/inventory/tables.h"

namespace tessera::inventory {

using api::Result;
using api::Status;

// Longer than a client goes by one look at the groups.
constexpr uint64_t kAvoidMs = 10'000;

Catalogue::Catalogue(state::Store& store) : store_(store) {
  if (const std::optional<Bytes> saved = store.view()->get(state::Key::global(kPlacingTable))) {
    Reader reader(*saved);
    groups_ = read_stored<Groups>(reader, "the catalogue's groups");
  }
  store.view()->scan(state::Key::global(kCatalogueTable), {}, [&](ByteView /*id*/, ByteView value) {
    Reader reader(value);
    Entry entry;
    boost::pfr::for_each_field(entry, [&](auto& field) {
      expect_intact(reader.done() || reader.get(field), "the catalogue");
    });
    if (!reader.done()) origins_[entry.event] = read_stored<api::Origin>(reader, "the catalogue");
    add(std::move(entry));
    return true;
  });
}

void Catalogue::count(const Entry& entry, int times) {
  if (entry.retired) return;
  if (loads_.size() <= entry.group()) loads_.resize(entry.group() + 1);
  loads_[entry.group()].demand += static_cast<__int128_t>(entry.expected_demand) * times;
  loads_[entry.group()].events += times;
}

Catalogue::Entry& Catalogue::add(Entry entry) {
  count(entry, 1);
  by_name_[entry.name].push_back(entry.event);
  for (const std::string& name : entry.former_names) by_name_[name].push_back(entry.event);
  if (entry.was_relisted()) relisted_[entry.digest.words].push_back(entry.event);
  const auto place = std::ranges::lower_bound(entries_, entry.event, {}, &Entry::event);
  return *entries_.insert(place, std::move(entry));
}

api::EventEntry Catalogue::enter(Entry entry, const api::Origin& origin) {
  if (origin != api::Origin{}) origins_[entry.event] = origin;
  save(entry);
  return add(std::move(entry)).shown();
}

api::EventId Catalogue::newest() const {
  const auto end = std::ranges::lower_bound(entries_, api::kSeriesBit, {}, &Entry::event);
  return end == entries_.begin() ? 0 : std::prev(end)->event;
}

uint64_t Catalogue::highest_serial() const {
  return std::max(api::serial_of(newest()), highest_series_serial());
}

uint64_t Catalogue::highest_series_serial() const {
  if (entries_.empty() || !api::in_series(entries_.back().event)) return 0;
  return api::serial_of(entries_.back().event & ~api::kSeriesBit);
}

std::span<Catalogue::Entry> Catalogue::with_dates(api::EventId event) {
  const api::EventId last = api::is_series(event) ? api::date_id(event, UINT16_MAX) : event;
  if (find(event) == nullptr) return {};
  return {std::ranges::lower_bound(entries_, event, {}, &Entry::event),
          std::ranges::upper_bound(entries_, last, {}, &Entry::event)};
}

const Catalogue::Entry* Catalogue::bearer_of(const std::string& name) const {
  const auto known = by_name_.find(name);
  if (known == by_name_.end()) return nullptr;
  const auto entry_of = [&](api::EventId event) {
    return &*std::ranges::lower_bound(entries_, event, {}, &Entry::event);
  };
  return entry_of(std::ranges::max(known->second, {}, [&](api::EventId event) {
    return std::pair(!entry_of(event)->retired, event);
  }));
}

Catalogue::Entry* Catalogue::find(api::EventId event) {
  const auto entry = std::ranges::lower_bound(entries_, event, {}, &Entry::event);
  return entry == entries_.end() || entry->event != event ? nullptr : &*entry;
}

void Catalogue::save(const Entry& entry) {
  const api::Origin origin = origin_of(entry);
  store_.put(state::Key::global(kCatalogueTable).add(entry.event),
             origin == api::Origin{} ? encode(entry) : encode(entry, origin));
}

api::Origin Catalogue::origin_of(const Entry& entry) const {
  const auto found = origins_.find(entry.event);
  return found == origins_.end() ? api::Origin{} : found->second;
}

void Catalogue::save_groups() { store_.put(state::Key::global(kPlacingTable), encode(groups_)); }

void Catalogue::note_home(api::EventId event, GroupId group, uint64_t epoch) {
  for (Entry& entry : with_dates(event)) {
    if (entry.epoch >= epoch) continue;
    count(entry, -1);
    entry.moved_to = group == api::group_of(event) ? std::nullopt : std::optional(group);
    entry.epoch = epoch;
    count(entry, 1);
    save(entry);
  }
}

void Catalogue::avoid(const api::AvoidGroups& report, UnixMs now) {
  const bool adds = report.surveyed > 0 && now - groups_.avoided_at < kAvoidMs;
  std::erase_if(groups_.avoided, [&](GroupId group) { return !adds || group < report.surveyed; });
  groups_.avoided.insert(groups_.avoided.end(), report.groups.begin(), report.groups.end());
  groups_.avoided_at = now;
  save_groups();
}

void Catalogue::close(GroupId group, Closure why) {
  if (closure_of(group) == Closure::kInherited) return;
  if (!is_closed(group)) groups_.closed.push_back(group);
  if (why != Closure::kUnproven) {
    std::erase(groups_.written_off, group);
    (why == Closure::kInherited ? groups_.inherited : groups_.written_off).push_back(group);
    if (why == Closure::kWrittenOff) std::erase(groups_.begun, group);
    groups_.count = std::max<GroupId>(groups_.count, group + 1);
    if (groups_.claimed && groups_.claimed->group == group) groups_.claimed.reset();
  }
  save_groups();
}

std::optional<Catalogue::Closure> Catalogue::closure_of(GroupId group) const {
  if (std::ranges::count(groups_.inherited, group) > 0) return Closure::kInherited;
  if (std::ranges::count(groups_.written_off, group) > 0) return Closure::kWrittenOff;
  return is_closed(group) ? std::optional(Closure::kUnproven) : std::nullopt;
}

void Catalogue::reopen(GroupId group) {
  std::erase(groups_.inherited, group);
  std::erase(groups_.written_off, group);
  if (std::erase(groups_.closed, group) > 0) save_groups();
}

api::Roster Catalogue::roster() const {
  api::Roster roster{groups_.count,     groups_.closed,      groups_.claimed,
                     groups_.inherited, groups_.written_off, groups_.begun};
  for (const GroupId group : groups_.closed) roster.include(group);
  for (const Entry& entry : entries_) {
    roster.include(api::group_of(entry.event));
    roster.include(entry.group());
  }
  return roster;
}

Status Catalogue::claim(const api::GroupNames& names, GroupId known) {
  if (names.group == std::numeric_limits<GroupId>::max()) return Status::kInvalid;
  if (groups_.claimed == names && names.group + 1 == known) return Status::kOk;
  if (names.group < known) return Status::kNameTaken;
  groups_.count = names.group + 1;
  groups_.claimed = names;
  save_groups();
  return Status::kOk;
}

bool Catalogue::accept(GroupId group) {
  if (!is_closed(group)) note_begun(group);
  return !is_closed(group);
}

void Catalogue::note_begun(GroupId group) {
  if (groups_.claimed && groups_.claimed->group == group) groups_.claimed.reset();
  if (!has_begun(group)) groups_.begun.push_back(group);
  note_count(group + 1);
}

void Catalogue::note_count(GroupId count) {
  groups_.count = std::max(groups_.count, count);
  save_groups();
}

std::vector<Catalogue::Listing> Catalogue::listings(api::EventId after, size_t most) const {
  std::vector<Listing> listings;
  const auto first = std::ranges::upper_bound(entries_, after, {}, &Entry::event);
  for (const Entry& entry : std::span(first, entries_.end())) {
    if (listings.size() >= most && !api::is_date(entry.event)) break;
    listings.push_back(
        {entry.event, entry.group(), entry.epoch, entry.retired, entry.former_names});
    listings.back().names.push_back(entry.name);
  }
  return listings;
}

void Catalogue::relist(api::EventId event, const Digest& digest) {
  if (find(event) == nullptr)
    enter({.event = event, .name = api::unnamed(event), .digest = digest}, {});
}

bool Catalogue::has_unnamed(const Digest& digest) {
  const auto found = relisted_.find(digest.words);
  return found != relisted_.end() && std::ranges::any_of(found->second, [&](api::EventId event) {
           return !find(event)->retired && find(event)->name == api::unnamed(event);
         });
}

void Catalogue::set_retired(api::EventId event, bool retired) {
  Entry* entry = find(event);
  if (entry == nullptr || entry->retired == retired) return;
  count(*entry, -1);
  entry->retired = retired;
  count(*entry, 1);
  save(*entry);
}

std::vector<api::EventId> Catalogue::created_in(GroupId group) const {
  std::vector<api::EventId> events;
  for (const Entry& entry : entries_) {
    if (!entry.retired && api::group_of(entry.event) == group && !api::is_date(entry.event))
      events.push_back(entry.event);
  }
  return events;
}

bool Catalogue::takes_events(GroupId group, UnixMs now) const {
  const bool avoided =
      now - groups_.avoided_at < kAvoidMs && std::ranges::count(groups_.avoided, group) > 0;
  return !avoided && !is_closed(group);
}

// If no group takes events, one that is only avoided does.
GroupId Catalogue::place(const api::ReserveEvent& command, UnixMs now) const {
  const auto rank_of = [&](GroupId group) -> std::tuple<int, __uint128_t, __uint128_t> {
    const Load load = group < loads_.size() ? loads_[group] : Load{};
    const int unfit = takes_events(group, now) ? 0 : is_closed(group) ? 2 : 1;
    if (command.expected_demand == 0) return {unfit, load.events, load.demand};
    return {unfit, load.demand, load.events};
  };
  GroupId best = 0;
  for (GroupId group = 1; group < command.group_count; ++group) {
    if (rank_of(group) < rank_of(best)) best = group;
  }
  return best;
}

Result Catalogue::reserve(const api::ReserveEvent& command, uint8_t format, uint64_t serial,
                          UnixMs now) {
  if (command.name.empty() || command.name.size() > api::kMaxNameBytes ||
      command.group.value_or(0) >= command.group_count ||
      (command.series != 0 && (command.is_series || !api::is_series(command.series)))) {
    return Status::kInvalid;
  }
  if (const Entry* known = bearer_of(command.name);
      known != nullptr && (!known->retired || quirk::kRetiredNameStaysTaken.in(format))) {
    const Entry& entry = *known;
    // Where either has no digest, CreateEvent still compares the manifests' own.
    const bool have_digests = entry.digest != Digest{} && command.digest != Digest{};
    const bool lacks_checksum = format >= api::kSettlementFormat && entry.was_relisted() &&
                                by_name_.contains(api::unnamed(entry.event));
    const bool is_repeat =
        have_digests && entry.digest != command.digest
            ? api::are_of_one_file({entry.digest, origin_of(entry)},
                                   {command.digest, command.origin})
            : entry.manifest == command.manifest || (have_digests && lacks_checksum);
    const bool same_kind =
        api::is_series(entry.event) == command.is_series &&
        (api::is_date(entry.event) ? api::tenant_of(entry.event) : 0) == command.series;
    if (!is_repeat || !same_kind) return Status::kNameTaken;
    const bool as_asked =
        (!command.group || *command.group == api::group_of(entry.event) ||
         *command.group == entry.group()) &&
        (command.expected_demand == 0 || command.expected_demand == entry.expected_demand);
    if (!as_asked && !quirk::kAnyPlacingMatches.in(format)) return Status::kPlacedOtherwise;
    return entry.shown();
  }
  if (format >= api::kSettlementFormat && has_unnamed(command.digest))
    return Status::kPlacedOtherwise;
  Entry entry{.name = command.name,
              .manifest = command.manifest,
              .expected_demand = command.expected_demand,
              .digest = command.digest};
  if (command.series != 0) return reserve_date(std::move(entry), command, serial);
  if (command.group &&
      (command.found_open ? is_closed(*command.group) : !takes_events(*command.group, now)))
    return Status::kGroupClosed;
  const GroupId group = command.group ? *command.group : place(command, now);
  entry.event = api::event_id(std::max(serial, api::serial_of(newest())) + 1, group);
  if (command.is_series)
    entry.event =
        api::series_id(std::max(serial, highest_serial()) / api::kSerialsPerSeries + 1, group);
  return enter(std::move(entry), command.origin);
}

Result Catalogue::reserve_date(Entry entry, const api::ReserveEvent& command, uint64_t serial) {
  const std::span<const Entry> known = with_dates(command.series);
  if (known.empty()) return Status::kUnknownEvent;
  const Entry& series = known.front();
  if (series.retired) return Status::kEventArchived;
  if (command.group.value_or(series.group()) != series.group()) return Status::kPlacedOtherwise;
  if (known.size() > api::kMaxDates) return Status::kTooMany;
  // A restore may have lost dates. Their numbers are too short to leap by the clock, so the new
  // ones lie above all that a cluster without a restore gives out, at a place drawn from its time.
  constexpr uint64_t kStarts = UINT16_MAX - 2 * api::kMaxDates;
  auto date = static_cast<api::DateNumber>(
      1 + (serial == 0 ? 0 : api::kMaxDates + checksum_of(encode(serial)).value % kStarts));
  while (find(api::date_id(command.series, date)) != nullptr) ++date;
  entry.event = api::date_id(command.series, date);
  entry.moved_to = series.moved_to;
  entry.epoch = series.epoch;
  return enter(std::move(entry), command.origin);
}

Result Catalogue::run(const api::RetireEvent& command) {
  if (find(command.event) == nullptr) return Status::kUnknownEvent;
  for (const Entry& entry : with_dates(command.event)) set_retired(entry.event, true);
  return Status::kOk;
}

Result Catalogue::run(const api::AmendEntry& command) {
  if (command.name && (command.name->empty() || command.name->size() > api::kMaxNameBytes))
    return Status::kInvalid;
  Entry* entry = find(command.event);
  if (entry == nullptr) return Status::kUnknownEvent;
  if (entry->retired) return Status::kEventArchived;
  const std::string name = entry->name;
  if (command.name && *command.name != entry->name) {
    const Entry* bearer = bearer_of(*command.name);
    if (bearer != entry) {
      if (bearer != nullptr && !bearer->retired) return Status::kNameTaken;
      if (entry->former_names.size() + 1 == api::kMaxNames) return Status::kTooMany;
      by_name_[*command.name].push_back(entry->event);
    }
    std::erase(entry->former_names, *command.name);
    entry->former_names.push_back(std::exchange(entry->name, *command.name));
  }
  count(*entry, -1);
  const uint64_t demand = entry->expected_demand;
  entry->expected_demand = command.expected_demand.value_or(demand);
  const api::EventEntry shown = entry->shown();
  if (command.expected_demand && is_overtaken(command, Amended::kDemand))
    entry->expected_demand = demand;
  if (command.name && is_overtaken(command, Amended::kName)) {
    // As if the later rename followed it: its own name only goes on finding the event.
    if (std::erase(entry->former_names, name) > 0)
      entry->former_names.push_back(std::exchange(entry->name, name));
  }
  count(*entry, 1);
  save(*entry);
  return shown;
}

bool Catalogue::is_overtaken(const api::AmendEntry& command, Amended field) {
  if (!command.stamp) return false;
  const Position position = command.stamp->position;
  const state::Key key =
      state::Key::global(kAmendmentsTable).add(command.event).add(static_cast<uint64_t>(field));
  if (const std::optional<Bytes> saved = store_.view()->get(key)) {
    Reader reader(*saved);
    if (read_stored<Position>(reader, "the catalogue's amendments") > position) return true;
  }
  store_.put(key, encode(position));
  return false;
}

Result Catalogue::run(const api::FindEvent& command) const {
  const Entry* bearer = bearer_of(command.name);
  if (bearer == nullptr) return Status::kUnknownEvent;
  api::EventEntry shown = bearer->shown();
  shown.name_reused = by_name_.at(command.name).size() > 1;
  return shown;
}

Result Catalogue::run(const api::ListEvents& command) const {
  if (command.limit == 0) return Status::kInvalid;
  const auto first = std::partition_point(
      entries_.begin(), entries_.end(), [&](const auto& at) { return at.event <= command.after; });
  const auto count =
      std::min<ptrdiff_t>({command.limit, api::kMaxItemsPerPage, entries_.end() - first});
  api::EventPage page;
  for (const Entry& entry : std::span(first, count)) page.events.push_back(entry.shown());
  return page;
}

Checksum Catalogue::digest() const { return checksum_of(encode(entries_, groups_)); }

}  // namespace tessera::inventory
