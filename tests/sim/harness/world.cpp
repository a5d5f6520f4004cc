#include "sim/harness/world.h"

#include <numeric>

#include "sim/harness/violation.h"

namespace tessera::sim {
namespace {

constexpr uint16_t kReplicaPort = 7000;
constexpr Duration kPatrolEvery = 50ms;
// Promises 4 and 5.
constexpr Duration kResumeLimit = 3s;
constexpr Duration kStallLimit = 2s;
// No promise bounds a backlog or a catch-up, but both must end.
constexpr Duration kSettleLimit = 30s;

// Machine i has the IP i, so that traces are easy to read.
std::vector<Address> first_addresses(size_t count) {
  std::vector<Address> addresses(count);
  for (Ip ip = 0; ip < count; ++ip) addresses[ip] = {ip, kReplicaPort};
  return addresses;
}

}  // namespace

World::World(const Setup& setup, std::unique_ptr<Workload> workload)
    : settings_(setup.settings),
      snapshot_time_(setup.snapshot_time),
      workload_(std::move(workload)),
      scheduler_(setup.seed, setup.verbosity),
      fabric_(scheduler_, settings_.max_datagram_bytes),
      oracle_(scheduler_, setup.replicas),
      addresses_(first_addresses(setup.replicas)),
      listed_(addresses_),
      clients_(surroundings(), setup.clients, addresses_) {
  for (const ReplicaId id : all()) {
    nodes_.push_back(std::make_unique<Node>(surroundings(), id, addresses_));
    node(id).found(setup.format);
    node(id).start();
  }
  if (setup.format == kLogFormat) oracle_.reached_format(Index{1}, kLogFormat);
  patrol();
  if (const std::optional<Operation> opening = workload_->opening()) {
    const Attempt& attempt = clients_.call(0, clients_.complete(0, *opening));
    run_until("the opening call", kSettleLimit, [&] { return attempt.answered(); });
  }
}

Surroundings World::surroundings() {
  return {scheduler_, fabric_, oracle_, *workload_, settings_, snapshot_time_};
}

void World::run_for(Duration duration) {
  const Instant end = now() + duration;
  while (scheduler_.step(end)) {
  }
}

Duration World::run_until(std::string_view what, Duration limit,
                          const std::function<bool()>& done) {
  const Instant start = now();
  while (!done()) {
    if (scheduler_.step(start + limit)) continue;
    throw Violation(
        fmt::format("progress: {} takes over {} ms\n{}", what, milliseconds(limit), summary()));
  }
  return now() - start;
}

void World::patrol() {
  for (const ReplicaId id : all()) {
    if (!node(id).running()) continue;
    const replica::Report report = node(id).report();
    require(report.slot_sources.size() <= settings_.receive_slots, "slots: replica {} has too many",
            id);
    for (const ReplicaId source : all()) {
      Duration& stall = stalls_[{id, source}];
      const bool stalled = std::ranges::count(report.slot_sources, source) > 0 &&
                           !node(source).up() && replaced_.empty();
      const Paces& paces = node(id).paces();
      stall = stalled && !paces.state.hung ? stall + kPatrolEvery : 0us;
      require(stall <= kStallLimit, "slots: replica {} waits over 2 s for dead replica {}", id,
              source);
    }
  }
  push_replacement();
  scheduler_.after(kPatrolEvery, [this] { patrol(); });
}

void World::partition(const Places& one, const Places& other) {
  scheduler_.trace(1, "partition {} | {}", fmt::join(one, " "), fmt::join(other, " "));
  for (const ReplicaId a : one) {
    for (const ReplicaId b : other) {
      fabric_.cut(node(a).ip(), node(b).ip());
      fabric_.cut(node(b).ip(), node(a).ip());
    }
  }
}

void World::isolate(ReplicaId id) {
  partition({id}, all_but({id}));
  cut_from_clients(id);
  cut_to_clients(id);
}

void World::cut_from_clients(ReplicaId id) {
  scheduler_.trace(1, "r{} hears no client", id);
  for (size_t c = 0; c < clients_.size(); ++c) fabric_.cut(Clients::ip(c), node(id).ip());
}

void World::cut_to_clients(ReplicaId id) {
  scheduler_.trace(1, "r{} reaches no client", id);
  for (size_t c = 0; c < clients_.size(); ++c) fabric_.cut(node(id).ip(), Clients::ip(c));
}

Node& World::add_spare(ReplicaId id) {
  std::vector<Address> file = addresses_;
  file[id].ip = static_cast<Ip>(nodes_.size() + replaced_.size());
  Node& spare = *replaced_.emplace_back(std::make_unique<Node>(surroundings(), id, file));
  spare.step_clock(node(id).clock_steps());
  return spare;
}

Node& World::adopt(Node& spare) {
  const ReplicaId id = spare.id();
  addresses_[id] = spare.address();
  clients_.configure(id, addresses_[id]);
  if (!moving_) listed_ = addresses_;
  auto& held = *std::ranges::find(replaced_, &spare, &std::unique_ptr<Node>::get);
  std::swap(held, nodes_[id]);
  return *held;
}

std::unique_ptr<Replacing> World::run_replace(const std::vector<Node*>& successors,
                                              bool may_be_absent) {
  using enum succession::Replacer::IfAbsent;
  const auto find = [this](const std::string& name) -> Node* {
    for (const auto* machines : {&nodes_, &replaced_}) {
      for (const auto& machine : *machines) {
        if (name_at(machine->address()) == name) return machine.get();
      }
    }
    return nullptr;
  };
  std::vector<std::string> names;
  std::ranges::transform(listed_, std::back_inserter(names), name_at);
  std::vector<succession::Seat> seats;
  seats.reserve(successors.size());
  for (const Node* spare : successors) seats.push_back({spare->id(), name_at(spare->address())});
  return std::make_unique<Replacing>(scheduler_, find, names, seats,
                                     may_be_absent ? kEmptyThePlace : kRefuse);
}

void World::replace(ReplicaId id, bool starts_late) {
  scheduler_.trace(1, "r{} is to be replaced", id);
  moving_ = id;
  adopt(add_spare(id));
  if (!starts_late) node(id).start();
  starts_late_ = starts_late;
  repeat_replacement();
}

void World::repeat_replacement() {
  if (moving_) operators_.push_back(run_replace({&node(*moving_)}, starts_late_));
}

void World::push_replacement() {
  if (!moving_) return;
  // Clients that restart have the new name already, and with the benchmarks' control they send
  // their requests to the leader alone.
  for (const auto& old : replaced_) {
    if (settings_.spread == Spread::kLeader)
      old->tell([](replica::Replica& own) { own.hand_over(kNoReplica); });
  }
  const auto succeeded = [](const auto& command) {
    return command->done() && command->failure().empty();
  };
  const bool has_moved = std::ranges::any_of(operators_, succeeded);
  if (has_moved && std::exchange(starts_late_, false)) node(*moving_).start();
  if (has_moved && !node(*moving_).lost()) {
    listed_ = addresses_;
    operators_.clear();
    return moving_.reset();
  }
  if (!has_moved && std::ranges::all_of(operators_, &Replacing::done)) {
    operators_.clear();
    repeat_replacement();
  }
}

void World::switch_format() {
  scheduler_.trace(1, "the upgrade is to be finished");
  for (const ReplicaId id : all()) node(id).pledge(kLogFormat);
  run_until("the switch", kSettleLimit, [this] {
    const std::optional<ReplicaId> leading = leader();
    return leading && node(*leading).report().format == kLogFormat;
  });
}

void World::revive(ReplicaId id) {
  Node& revived = node(id);
  revived.disk().repair();
  revived.paces() = {};
  revived.resume();
  revived.start();
}

void World::heal() {
  scheduler_.trace(1, "all is healed");
  fabric_.mend_all();
  fabric_.set_filter({});
  for (const ReplicaId id : all()) revive(id);
}

void World::expect_progress() {
  clients_.spare_all();
  std::vector<const Attempt*> calls;
  for (size_t client = 0; client < clients_.size(); ++client) {
    calls.push_back(&clients_.call(client, clients_.make(client, RequestKind::kWrite)));
  }
  run_until("an answer for each client", kResumeLimit, [&] {
    // A client with a backlog from the outage may shed the call, and its caller then tries again.
    for (size_t client = 0; client < calls.size(); ++client) {
      const Attempt& call = *calls[client];
      if (call.ending == channel::Ending::kShed && now() >= call.ended + 50ms) {
        calls[client] = &clients_.call(client, *call.operation);
      }
    }
    return std::ranges::all_of(calls, &Attempt::answered);
  });
}

bool World::converged() {
  return std::ranges::all_of(nodes_, [this](const auto& node) {
    const replica::Report report = node->report();
    return report.ready && report.applied == report.last && report.applied == oracle_.applied() &&
           report.slot_sources.empty() && report.replies_owed == 0;
  });
}

void World::settle() {
  clients_.set_load({});
  heal();
  clients_.settle_given_up();
  run_until("the end of all calls", kSettleLimit, [this] { return clients_.settled(); });
  const Instant limit = now() + kSettleLimit;
  while (!converged() && now() < limit) run_for(10ms);
  run_until("the replicas' agreement", 0us, [this] { return converged(); });
  for (const auto& node : nodes_) {
    oracle_.reached_state(oracle_.applied(), node->machine().state_digest());
  }
  workload_->verify(clients_.history());
}

std::optional<ReplicaId> World::leader() const {
  std::optional<ReplicaId> best;
  for (const auto& node : nodes_) {
    if (!node->running() || !node->leads()) continue;
    if (!best || node->report().term > nodes_[*best]->report().term) best = node->id();
  }
  return best;
}

World::Places World::all() const {
  Places places(addresses_.size());
  std::iota(places.begin(), places.end(), 0);
  return places;
}

World::Places World::all_but(const Places& left_out) const {
  Places places = all();
  for (const ReplicaId id : left_out) std::erase(places, id);
  return places;
}

std::string World::summary() const {
  std::string text = fmt::format("  {} calls open\n", clients_.open());
  for (const auto& node : nodes_) {
    const replica::Report r = node->report();
    text += fmt::format(
        "  r{} {} role {} term {} leader {} ready {} catching_up {} first {} last {} synced {} "
        "commit {} applied {} checkpoint {} members_since {} pool {} owed {} slots {} awaited {:b} "
        "proven {}\n",
        node->id(), node->running() ? "up" : "down", static_cast<int>(r.role),
        static_cast<uint64_t>(r.term), r.leader, r.ready, r.catching_up, number(r.first),
        number(r.last), number(r.synced), number(r.commit), number(r.applied), number(r.checkpoint),
        number(r.membership.since), r.pool_bytes, r.replies_owed, r.slot_sources.size(), r.awaited,
        node->proven());
  }
  return text;
}

}  // namespace tessera::sim
