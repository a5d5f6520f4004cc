#include "tessera/tickets/tenants/tenants.h"

namespace tessera::tenants {

using api::EventId;

Tenants::Tenants(state::Store& store, GroupId group, ByteView secret, ForEach for_each)
    : lane_(store, group, secret) {
  store.daybook().load();
  load_seats(for_each);
  store.view()->scan(state::Key::global(kResidencesTable), {}, [&](ByteView id, ByteView value) {
    std::optional<Residence> record = decode<Residence>(value);
    if (!record) throw state::Damaged("a record about moves is malformed");
    place(state::number_in(id)).set_record(std::move(*record));
    return true;
  });
  place(api::group_scope(group));
  load_results(for_each);
}

// The refusals of writes to IDs that have no tenant stay on the disk until such an ID is used
// again.
void Tenants::load_results(ForEach for_each) {
  std::vector<EventId> events = events_that([](const Show& show) { return !show.archived(); });
  std::ranges::sort(events);
  for (results::Results& loaded : results::Results::load(lane_.recorder, events, for_each)) {
    Show& show = show_of(loaded.event());
    show.results_ = std::move(loaded);
    if (show.seats_ && !show.dormant_) show.results_.let_keys_wait();
  }
}

void Tenants::load_seats(ForEach for_each) {
  using namespace inventory;
  std::vector<Show*> live;
  lane_.store.view()->scan(state::Key::global(kEventsTable), {}, [&](ByteView id, ByteView value) {
    Reader reader(value);
    const auto presence = read_stored<Presence>(reader, "the list of events");
    const EventId event = state::number_in(id);
    Show& show = place(api::tenant_of(event)).place_show(event);
    show.dormant_ = presence == Presence::kDormant || presence == Presence::kComing;
    show.archived_ = presence == Presence::kArchived;
    if (!show.archived_ && presence != Presence::kComing) live.push_back(&show);
    return true;
  });
  const std::shared_ptr<const state::View> saved = lane_.store.durable_view();
  // Events share only their layouts, which never change.
  for_each_stretch(for_each, live.size(), [&](size_t begin, size_t end) {
    const auto ordered =
        saved->in_key_order({{kManifestTable, kJournalTable}, {kLeapsTable, kBookmarksTable}});
    for (Show* show : std::span(live).subspan(begin, end - begin)) {
      show->seats_ = Show::load_seats(lane_.store, *lane_.layouts, *ordered, show->id());
      show->seats_->load_tail();
    }
  });
  for (Show* show : live) {
    lane_.events += api::is_date(show->id()) ? 0 : 1;
    show->set_alarm(0);
    of(show->id()).link(*show);
  }
}

Tenant& Tenants::place(EventId event) {
  std::unique_ptr<Tenant>& tenant = all_[event];
  if (!tenant) tenant = std::make_unique<Tenant>(lane_, event);
  return *tenant;
}

Tenant& Tenants::add(EventId event) {
  Tenant& tenant = place(event);
  tenant.own_.results_.reload();
  return tenant;
}

Show& Tenants::show_of(EventId event) { return of(event).show_to_change(event); }

Show* Tenants::find_show(EventId event) const {
  const auto found = all_.find(api::tenant_of(event));
  return found == all_.end() ? nullptr : found->second->find_show(event);
}

const Residence* Tenants::record_of(EventId event) const {
  const Tenant* tenant = find(event);
  return tenant != nullptr ? tenant->record() : nullptr;
}

Residence Tenants::residence_of(EventId event) const {
  const Tenant* tenant = find(event);
  return tenant != nullptr ? tenant->residence() : birth_residence(event, lane_.group);
}

const inventory::Event* Tenants::seats_of(EventId event) const {
  const Show* show = find_show(event);
  return show != nullptr ? show->seats() : nullptr;
}

bool Tenants::is_archived(EventId event) const {
  const Show* show = find_show(event);
  return show != nullptr && show->archived();
}

std::vector<EventId> Tenants::events_that(bool (*fits)(const Show&)) const {
  std::vector<EventId> ids;
  for (const auto& [id, tenant] : all_) {
    if (fits(tenant->show(id))) ids.push_back(id);
    if (!tenant->dates_) continue;
    for (const auto& [date, show] : tenant->dates_->shows) {
      if (fits(show)) ids.push_back(date);
    }
  }
  return ids;
}

std::vector<EventId> Tenants::events() const {
  return events_that([](const Show& show) { return show.seats() != nullptr; });
}

std::vector<EventId> Tenants::archived_events() const {
  return events_that([](const Show& show) { return show.archived(); });
}

bool Tenants::has_erased() const {
  return !events_that([](const Show& show) { return show.has_erased(); }).empty();
}

void Tenants::renumber(absl::FunctionRef<void(inventory::Event&, bool)> leap) {
  for (const EventId id : events())
    leap(*show_of(id).seats_, in_transit().contains(api::tenant_of(id)));
}

// These two are sums, since the table's order differs between replicas.
Checksum Tenants::digest_of_events() const {
  uint64_t sum = 0;
  for (const EventId id : events()) sum += seats_of(id)->digest().value;
  for (const EventId id : archived_events()) sum += checksum_of(encode(id)).value;
  return {sum};
}

Checksum Tenants::digest_of_records() const {
  uint64_t sum = 0;
  for (const auto& [id, record] : records()) sum += checksum_of(encode(id, record)).value;
  return {sum};
}

}  // namespace tessera::tenants
