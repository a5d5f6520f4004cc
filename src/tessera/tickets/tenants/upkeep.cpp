// What Tenants does for many events at once, so that their cache misses overlap.
#include "tessera/compat/api/previous_commands.h"
#include "tessera/tickets/tenants/parse.h"
#include "tessera/tickets/tenants/tenants.h"

namespace tessera::tenants {
namespace {

// A longer command is not one of the common ones, and not worth looking ahead for.
constexpr size_t kMaxLookaheadBytes = 160;
// With more, even finding one misses the cache.
constexpr size_t kTenantsInCache = 256;
// Enough cache misses to keep the memory busy, and few enough lines to stay in the cache.
constexpr size_t kEventsExpiredTogether = 16;
constexpr size_t kEventsAhead = 4;
// A step of a sweep ends with the event in which it passes this many clients. An event itself takes
// as long as eight.
constexpr size_t kClientsPerStep = 2048;

}  // namespace

void Tenants::foresee_command(const Request& request, const inventory::Event& event,
                              Foreseen& write) {
  if (request.format < kLogFormat && api::previous::lacks(request.command, request.format)) return;
  const auto follow = [&]<class... T>(boost::mp11::mp_list<T...>) {
    const auto as = [&]<class One>(One& command) {
      if (!parse(request, command)) return;
      write.command = &command;
      lane_.lookahead.add(event, request.scope, command);
    };
    const uint8_t tag = api::tag_of(request.command);
    std::ignore = ((tag == boost::mp11::mp_find<api::Command, T>::value &&
                    (as(lane_.foresight.next_command<T>()), true)) ||
                   ...);
  };
  follow(inventory::ForeseeableCommands{});
}

// Each loop starts the loads that the next one needs, so the misses of all the requests overlap.
void Tenants::expect(std::span<const Request> requests) {
  requests = lane_.foresight.begin(requests);
  if (all_.size() > kTenantsInCache) {
    for (const Request& request : requests) prefetch_key(all_, api::tenant_of(request.scope));
  }
  struct Expected {
    const Request* request;
    Foreseen* write;
    Show* show;
  };
  std::array<Expected, Foresight::kMostRequests> room;
  size_t count = 0;
  for (size_t number = 0; number < requests.size(); ++number) {
    const Request& request = requests[number];
    if (request.kind == RequestKind::kRead || request.command.size() > kMaxLookaheadBytes) continue;
    const auto found = all_.find(api::tenant_of(request.scope));
    if (found == all_.end()) continue;
    Foreseen& write = lane_.foresight.add(number);
    write.tenant = found->second.get();
    write.command = {};
    prefetch(write.tenant, sizeof(Tenant));
    room[count++] = {&request, &write};
  }
  const std::span expected(room.data(), count);
  for (auto& [request, write, show] : expected) {
    show = &write->tenant->show_to_change(request->scope);
    show->results_.foresee(*request, write->claim);
    const inventory::Event* event = show->seats();
    if (event == nullptr) continue;
    prefetch(event, sizeof *event);
    foresee_command(*request, *event, *write);
  }
  lane_.recorder.finish_foreseeing();
  for (const auto& [request, write, show] : expected) show->results_.foresee_client(write->claim);
  lane_.lookahead.start();
  // Those whose counters are outside their clients' newest blocks have further to go.
  std::array<const Expected*, Foresight::kMostRequests> further_room;
  count = 0;
  for (const Expected& one : expected) {
    further_room[count] = &one;
    count += one.show->results_.foresee_block(one.write->claim) ? 1 : 0;
  }
  const std::span further(further_room.data(), count);
  lane_.lookahead.go_on();
  for (const Expected* one : further) one->show->results_.foresee_range(one->write->claim);
  lane_.lookahead.finish();
  for (const Expected* one : further) one->show->results_.foresee_place(one->write->claim);
}

bool Tenants::gather_due(UnixMs now) {
  auto& alarms = lane_.alarms;
  absl::InlinedVector<Lane::Alarm, kEventsExpiredTogether> rung;
  const auto has_room_for_one = [&] {
    return due_.size() + rung.size() < kEventsExpiredTogether && !alarms.empty() &&
           alarms.top().first <= now;
  };
  for (; has_room_for_one(); rung.clear()) {
    for (; has_room_for_one(); alarms.pop())
      prefetch_key(all_, api::tenant_of(rung.emplace_back(alarms.top()).second));
    for (const auto& [time, id] : rung) prefetch(find(id), sizeof(Tenant));
    for (const auto& [time, id] : rung) {
      Show* show = find_show(id);
      if (show == nullptr || show->alarm_ != time) continue;
      show->alarm_.reset();
      if (!show->dormant_) due_.push_back(show);
    }
  }
  return !due_.empty();
}

void Tenants::expire_holds(UnixMs now) {
  // Each round expires a few holds in each of several events.
  while (gather_due(now)) {
    for (const Show* show : due_) lane_.lookahead.add_expiry(*show->seats_);
    const size_t each = 2 * kEventsExpiredTogether / due_.size();
    lane_.lookahead.run_expiries(now, each);
    std::erase_if(due_, [&](Show* show) {
      size_t expired = 0;
      while (expired < each && show->seats_->expire_one(now)) ++expired;
      if (expired == each) return false;
      show->tend(now);
      return true;
    });
  }
}

Show* Tenants::next_to_ring() {
  for (; !lane_.alarms.empty(); lane_.alarms.pop()) {
    const auto [time, id] = lane_.alarms.top();
    Show* show = find_show(id);
    if (show == nullptr || show->alarm_ != time) continue;
    if (show->seats_->state().holds().live() > 0 && !show->dormant_) return show;
    show->alarm_.reset();
  }
  return nullptr;
}

void Tenants::move_holds(UnixMs from, UnixMs to) {
  std::vector<Show*> holding;
  while (Show* show = next_to_ring()) {
    show->alarm_.reset();
    holding.push_back(show);
  }
  for (Show* show : holding) {
    show->seats_->move_holds(from, to, to);
    show->tend(to);
  }
}

std::function<void(state::Batch&)> Tenants::save() {
  // Apply waits for this, and most of these events have left the cache.
  std::vector<std::pair<api::EventId, Tenant*>> changed;
  changed.reserve(lane_.unsaved.size());
  for (const api::EventId id : lane_.unsaved) changed.emplace_back(id, &of(id));
  lane_.unsaved.clear();
  const auto listed = [&](size_t at) { return changed[std::min(at, changed.size() - 1)]; };
  const auto show_at = [&](size_t at) -> Show& {
    const auto [id, tenant] = listed(at);
    return tenant->show_to_change(id);
  };
  for (size_t at = 0; at < changed.size(); ++at) {
    prefetch(listed(at + 3 * kEventsAhead).second);
    if (const auto* far = show_at(at + 2 * kEventsAhead).seats())
      prefetch(&far->journal(), sizeof(inventory::Journal));
    if (const auto* near = show_at(at + kEventsAhead).seats()) near->journal().prefetch_flush();
    Show& show = show_at(at);
    show.unsaved_ = false;
    if (show.seats_) show.seats_->flush();
  }
  if (sweeping_.empty()) sweeping_.swap(lane_.unswept);
  return lane_.recorder.freeze();
}

void Tenants::sweep(UnixMs now) {
  lane_.foresight.begin({});  // Its tenants may go.
  lane_.recorder.begin_entry(now);
  lane_.store.daybook().fold_overdue([&](state::Tail tail) {
    Show& show = show_of(tail.event);
    tail.kind == state::Tail::kKeys ? show.results_.fold_keys() : show.seats_->flush();
  });
  for (size_t passed = 0; passed < kClientsPerStep && !sweeping_.empty(); sweeping_.pop_back()) {
    const auto ahead = [&](size_t events) {
      return sweeping_[sweeping_.size() - 1 - std::min(events, sweeping_.size() - 1)];
    };
    prefetch_key(all_, api::tenant_of(ahead(2 * kEventsAhead)));
    prefetch(find(ahead(kEventsAhead)), sizeof(Tenant));
    const api::EventId id = sweeping_.back();
    Show* const found = find_show(id);
    if (found == nullptr) continue;  // A date that has left with its series.
    Show& show = *found;
    passed += 8 + show.results_.resident_clients();
    show.results_.sweep();
    show.unswept_ = false;
    Tenant& tenant = of(id);
    const bool is_date = api::is_date(show.id());
    const bool vacant = is_date ? show.is_vacant() : tenant.is_vacant();
    if (vacant && is_date && tenant.unload_date(show)) continue;
    const bool has_dates = tenant.dates_ && !tenant.dates_->shows.empty();
    if (vacant && !has_dates && show.results_.unload()) {
      all_.erase(id);
    } else if (vacant || show.results_.resident_clients() > 0) {
      show.enlist(show.unswept_, lane_.unswept);
    }
  }
}

}  // namespace tessera::tenants
