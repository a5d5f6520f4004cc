#include "sim/cluster/cluster.h"

#include "sim/harness/violation.h"
#include "tessera/base/hooks.h"
#include "tessera/tickets/inventory/catalogue.h"
#include "tessera/tickets/service/ticket_service.h"

namespace tessera::sim {

std::set<api::EventId> events_on_sale(moves::Custody& custody) {
  std::set<api::EventId> events;
  for (const api::EventId event : custody.holdings().tenants.events()) {
    if (Stamp stamp; !api::is_date(event) && custody.serves(event, stamp)) events.insert(event);
  }
  return events;
}

Cluster::Group::Group(Cluster& cluster, GroupId number, size_t replicas, Ip first_ip)
    : id(number),
      oracle(cluster.scheduler_, replicas),
      service(0us, id, std::bind_front(&Cluster::watch, &cluster, std::ref(*this))) {
  for (Ip place = 0; place < replicas; ++place) addresses.push_back({first_ip + place, 7000});
}

Node* Cluster::Group::leader() {
  Node* best = nullptr;
  for (Node& node : nodes) {
    if (!node.running() || !node.leads()) continue;
    if (best == nullptr || node.report().term > best->report().term) best = &node;
  }
  return best;
}

moves::Custody* Cluster::Group::newest_state() {
  for (Node& node : nodes) {
    if (node.running() && node.report().applied == applied) return node.machine().state().custody();
  }
  return nullptr;
}

Cluster::Cluster(uint64_t seed, int verbosity, const Settings& settings, size_t groups,
                 size_t replicas, uint8_t format)
    : settings_(settings),
      scheduler_(seed, verbosity),
      fabric_(scheduler_, settings.max_datagram_bytes) {
  while (groups_.size() < groups) {
    groups_.push_back(&generations_.emplace_back(*this, size(), replicas, size() * kBlock));
    found(*groups_.back(), format, nullptr);
  }
}

void Cluster::found(Group& group, uint8_t format,
                    const std::shared_ptr<state::MemoryBackend>& state) {
  const Surroundings around{scheduler_, fabric_, group.oracle, group.service, settings_, 0us};
  for (size_t place = 0; place < group.addresses.size(); ++place) {
    Node& node = group.nodes.emplace_back(around, place, group.addresses);
    if (state) node.restore({{}, state, Incarnation::kFounder});
    node.found(format);
    node.start();
  }
}

Cluster::Remains Cluster::save(GroupId id) {
  Group& source = group(id);
  const Index applied = source.applied;
  Remains remains{&source};
  run_until("a checkpoint", 10s, [&] {
    Node* const node = source.leader();
    if (node == nullptr) return false;
    remains.state = node->checkpoint();
    if (checkpoint_index(remains.state->meta()) >= applied) return true;
    node->tell([](replica::Replica& replica) { replica.checkpoint([] {}); });
    return false;
  });
  return remains;
}

void Cluster::recover(const Remains& remains, std::optional<GroupId> listed) {
  const GroupId id = remains.of->id;
  const Group& old = group(id);
  Group& next = generations_.emplace_back(*this, id, old.addresses.size(),
                                          old.addresses.front().ip + kRecoveryOffset);
  next.generation = generation_after(old.generation, true_time(now()), random().next());
  next.founded = now();
  groups_[id] = &next;

  const std::shared_ptr<state::MemoryBackend> state = remains.state->clone();
  CheckpointMeta meta = decode_meta(state->meta().value()).value();
  scheduler_.trace(1, "group {} is recovered from entry {} of {}", id, number(meta.index),
                   number(old.applied));
  meta.membership = founding_membership(next.addresses.size());
  service::TicketService built(state, id, bytes_of(Tickets::kSecret));
  built.note_loss(next.generation, meta.index, true_time(now()), listed.value_or(size()));
  // As the command hears them, from every other group that is ready.
  for (const GroupId other : running()) {
    if (other == id || !is_heard(other)) continue;
    for (const api::Loss& loss : group(other).newest_state()->holdings().losses.all()) {
      if (loss.group != id) built.custody().holdings().losses.add({loss.group, loss.generation});
    }
  }
  built.freeze(encode_meta(meta))();
  next.applied = meta.index;
  next.oracle.begin_after(remains.of->oracle, meta.index);
  if (watcher_) watcher_(next, built.custody());
  found(next, kLogFormat, state);
}

Cluster::Group& Cluster::group_as_of(GroupId id, Instant when) {
  return *std::find_if(generations_.rbegin(), generations_.rend(),
                       [&](const Group& group) { return group.id == id && group.founded <= when; });
}

void Cluster::switch_format(GroupId id) {
  for (Node& node : group(id).nodes) node.pledge(kLogFormat);
  run_until("the switch", 10s, [&] {
    const Node* leader = group(id).leader();
    return leader != nullptr && leader->report().format == kLogFormat;
  });
}

void Cluster::watch(Group& group, Index index, moves::Custody& custody) {
  if (index <= group.applied) return;
  group.applied = index;
  const GroupId id = group.id;
  if (&group != groups_[id]) return watcher_ ? watcher_(group, custody) : void();
  const std::set<api::EventId> selling = events_on_sale(custody);
  watch_freezes(group, selling, custody.holdings());
  group.selling.clear();
  for (const api::EventId event : selling) {
    const std::optional<GroupId> other = seller_of(event);
    require(!other, "one seller: groups {} and {} both sell event {}", id, other.value_or(0),
            event);
  }
  group.selling = selling;
  if (watcher_) watcher_(group, custody);

  moves::Holdings& holdings = custody.holdings();
  group.state = holdings.standing.own().state;
  watch_enrolment(id, holdings);
  // The heir creates an event that was reserved in a group which has gone. No move brought it, and
  // its ID names that other group, so the check has to be told whose log its stamps are from.
  for (const api::EventId event : selling) {
    if (api::group_of(event) != id && holdings.tenants.residence_of(event).arrival == 0 &&
        std::ranges::count(arrivals_, event, &api::Arrival::event) == 0) {
      TESSERA_MARK("heir creates an event");
      require(id == api::kHeir, "one seller: group {} sells event {}, which never came", id, event);
      arrivals_.push_back({.event = event, .from = api::group_of(event), .to = id});
    }
  }
  if (group.arrivals == holdings.standing.own().arrivals) return;
  for (const api::Arrival& arrival :
       moves::Standing::read_arrivals(*holdings.store.view(), group.arrivals)) {
    scheduler_.trace(1, "event {} arrives in group {} from {}", arrival.event, id, arrival.from);
    arrivals_.push_back(arrival);
    group.arrivals = arrival.number;
  }
}

void Cluster::watch_enrolment(GroupId id, const moves::Holdings& holdings) {
  const bool waits = holdings.standing.waits();
  require(!waits || !groups_[id]->enrolled, "enrolment: group {} waits again", id);
  require(!waits || (holdings.tenants.event_count() == 0 && holdings.tenants.in_transit().empty()),
          "enrolment: group {} has an event while it waits", id);
  groups_[id]->enrolled = !waits;
  for (GroupId other = 0; other < size(); ++other) {
    Group& group = *groups_[other];
    group.written_off |=
        holdings.catalogue.closure_of(other) == inventory::Catalogue::Closure::kWrittenOff;
    require(!group.written_off || !group.enrolled, "enrolment: group {} is also written off",
            other);
  }
}

void Cluster::watch_freezes(Group& group, const std::set<api::EventId>& selling,
                            moves::Holdings& holdings) {
  const auto stamp_of = [&](api::EventId event) {
    return holdings.tenants.residence_of(event).shown(
        {position_of(group.applied, 0), holdings.group.time()}, holdings.format());
  };
  for (const api::EventId event : group.selling) {
    if (!selling.contains(event)) stopped_[event] = {&group, stamp_of(event)};
  }
  for (const api::EventId event : selling) {
    const auto stopped = stopped_.extract(event);
    // Before the switch a freeze ages holds like any other time.
    if (!stopped || quirk::kFreezeAgesHolds.in(holdings.format())) continue;
    const auto [source, from] = stopped.mapped();
    Stamp to = stamp_of(event);
    if (source != &group) to.time = std::max(to.time, from.time);
    freezes_.push_back({event, from, to});
  }
}

std::vector<api::Standstill> Cluster::standstills() const {
  std::vector<api::Standstill> all = freezes_;
  for (const Group* group : groups_)
    std::ranges::copy(group->service.standstills(), std::back_inserter(all));
  return all;
}

void Cluster::run_for(Duration duration) {
  const Instant end = now() + duration;
  while (scheduler_.step(end)) {
  }
}

void Cluster::run_until(std::string_view what, Duration limit, const std::function<bool()>& done) {
  for (const Instant end = now() + limit; !done(); run_for(10ms)) {
    if (now() < end) continue;
    throw Violation(
        fmt::format("progress: {} takes over {} ms\n{}", what, milliseconds(limit), summary()));
  }
}

void Cluster::repeat(Duration gap, std::function<bool()> action) {
  if (!action()) return;
  scheduler_.after(gap, [this, gap, action = std::move(action)] { repeat(gap, action); });
}

void Cluster::switch_off(GroupId id) {
  scheduler_.trace(1, "group {} is switched off", id);
  groups_[id]->retired = true;
  for (Node& node : groups_[id]->nodes) node.cut_power();
}

std::vector<GroupId> Cluster::running() const {
  std::vector<GroupId> ids;
  for (GroupId id = 0; id < size(); ++id) {
    if (!groups_[id]->retired) ids.push_back(id);
  }
  return ids;
}

std::optional<GroupId> Cluster::seller_of(api::EventId event) const {
  for (GroupId id = 0; id < size(); ++id) {
    if (groups_[id]->selling.contains(api::tenant_of(event))) return id;
  }
  return std::nullopt;
}

std::string Cluster::summary() {
  std::string text;
  for (const GroupId id : running()) {
    Group& group = *groups_[id];
    text += fmt::format("  group {} is {}, {} a leader, and sells {}\n", id, name_of(group.state),
                        group.leader() != nullptr ? "has" : "lacks", fmt::join(group.selling, " "));
    moves::Custody* custody = group.newest_state();
    if (custody == nullptr) continue;
    if (custody->holdings().group.is_unsettled()) text += "    it is unsettled\n";
    for (const auto& [event, known] : custody->holdings().tenants.records()) {
      text += fmt::format("    event {}: stay {} epoch {} peer {} bound for {} claims {}\n", event,
                          static_cast<int>(known.stay), known.epoch, known.peer,
                          known.bound_for ? int{*known.bound_for} : -1, known.claims);
    }
  }
  return text;
}

}  // namespace tessera::sim
