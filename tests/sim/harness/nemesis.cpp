#include "sim/harness/nemesis.h"

#include "sim/harness/records.h"

namespace tessera::sim {

Nemesis::Nemesis(World& world, bool rollbacks, bool host_changes)
    : world_(world),
      random_(world.random()),
      usual_weather_(world.fabric().weather()),
      longest_gap_(random_.one_of({60ms, 200ms, 600ms})),
      longest_fault_(random_.one_of({100ms, 600ms, 600ms, 2000ms})),
      wrong_clock_(random_.below(world.all().size())),
      ambushes_left_(random_.one_of({0, 8, 40})),
      rollbacks_(rollbacks),
      host_changes_(host_changes) {
  const double share = random_.one_of({0.2, 0.5, 1.0});
  while (faults_.empty()) {
    for (const Fault fault :
         {&Nemesis::crash, &Nemesis::power_cut, &Nemesis::blackout, &Nemesis::pause,
          &Nemesis::split, &Nemesis::cut_one_way, &Nemesis::cut_some_links, &Nemesis::cut_clients,
          &Nemesis::storm, &Nemesis::slow_down, &Nemesis::hang_disk, &Nemesis::fail_disk,
          &Nemesis::lose_disk, &Nemesis::replace, &Nemesis::hand_over, &Nemesis::drain,
          &Nemesis::checkpoint, &Nemesis::kill_client, &Nemesis::set_clock}) {
      if (random_.chance(share)) faults_.insert(faults_.end(), random_.between(1, 3), fault);
    }
  }
  if (!rollbacks) return;
  faults_.insert(faults_.end(), random_.one_of({0, 2, 6}), &Nemesis::reboot);
  faults_.insert(faults_.end(), random_.one_of({0, 1}), &Nemesis::reboot_many);
  if (host_changes) faults_.insert(faults_.end(), random_.one_of({0, 2}), &Nemesis::change_host);
}

void Nemesis::add_copies() {
  faults_.insert(faults_.end(), faults_.size() / 4 + 1, &Nemesis::copy_to_a_new_host);
}

void Nemesis::rage(Duration duration) {
  raging_ = std::make_shared<bool>();
  world_.oracle().watch_turning_points([this, raging = std::weak_ptr(raging_)](ReplicaId id) {
    if (!raging.expired()) ambush(id);
  });
  for (const Instant end = world_.now() + duration; world_.now() < end;) {
    world_.run_for(random_.between(0us, longest_gap_));
    const Fault fault = random_.element(faults_);
    (this->*fault)(pick_victim());
    if (rollbacks_ && random_.chance(0.4)) roll_back(pick_victim());
  }
  raging_.reset();
  vouch_if_need_be();
  if (rollbacks_) watch_for_too_few_voters();
  world_.fabric().weather() = usual_weather_;
  world_.fabric().weather().loss = std::min(usual_weather_.loss, 0.01);
  // On a quiet link a burst would otherwise be a partition of many seconds.
  world_.fabric().weather().longest_burst = 50ms;
}

// Until the group has recorded a new machine, it waits for the old one, which may be gone for good.
// If that leaves too few witnesses, only the operator can end the wait.
void Nemesis::vouch_if_need_be() {
  const World::Places good = good_disks();
  if (!world_.replacing() || good.size() > majority_of(world_.all().size())) return;
  for (const ReplicaId id : good) {
    if (world_.node(id).proven()) continue;
    world_.node(id).vouch();
    // A bare majority that has just booted cannot tell which clock is wrong, and asks for this too.
    world_.node(wrong_clock_).set_clock_error({});
  }
}

// A replica that rejoins is no witness either, and a rolled-back one may yet be told to.
void Nemesis::watch_for_too_few_voters() {
  world_.scheduler().after(100ms, [this, alive = std::weak_ptr(alive_)] {
    if (alive.expired()) return;
    watch_for_too_few_voters();
    size_t voters = world_.all().size();
    bool waits = false;
    // It goes only by what the replicas report, as an operator must.
    replica::Report best;
    for (const ReplicaId id : world_.all()) {
      const replica::Report report = world_.node(id).report();
      const Reach end(report.last_term, report.last);
      if (world_.node(id).up() && end >= Reach(best.last_term, best.last)) best = report;
      waits = waits || report.awaited != 0;
    }
    for (const ReplicaId id : world_.all()) {
      const Node& node = world_.node(id);
      if (node.up() && !best.membership.votes(id, node.incarnation())) --voters;
    }
    if (!waits || voters > majority_of(world_.all().size())) return;
    for (const ReplicaId id : good_disks()) {
      if (!world_.node(id).up() || world_.node(id).proven()) continue;
      world_.node(id).vouch();
      world_.node(wrong_clock_).set_clock_error({});
    }
  });
}

World::Places Nemesis::good_disks() {
  World::Places good = world_.all();
  std::erase_if(good, [this](ReplicaId id) { return world_.node(id).lost(); });
  return good;
}

void Nemesis::spare_a_majority() {
  World::Places good = good_disks();
  const size_t quorum = majority_of(world_.all().size());
  random_.shuffle(good);
  const auto unproven = std::stable_partition(
      good.begin(), good.end(), [this](ReplicaId id) { return world_.node(id).proven(); });
  const size_t enough = std::cmp_less(unproven - good.begin(), quorum) ? quorum + 1 : quorum;
  if (good.size() < enough) return world_.heal();
  good.resize(enough);
  world_.scheduler().trace(1, "only {} are healed", fmt::join(good, " "));
  std::vector<Ip> connected;
  for (size_t c = 0; c < world_.clients().size(); ++c) connected.push_back(Clients::ip(c));
  for (const ReplicaId id : good) {
    world_.revive(id);
    connected.push_back(world_.node(id).ip());
  }
  for (const Ip from : connected) {
    for (const Ip to : connected) world_.fabric().mend(from, to);
  }
  // The benchmarks' control has no way round a leader that is cut off from a client.
  if (world_.settings().spread != Spread::kLeader) return;
  for (size_t c = 0; c < world_.clients().size(); ++c) world_.fabric().mend_all_of(Clients::ip(c));
}

// Faults at random times seldom land in the few milliseconds after a vote or a change of members.
void Nemesis::ambush(ReplicaId id) {
  if (ambushes_left_ == 0 || !random_.chance(world_.node(id).leads() ? 0.5 : 0.1)) return;
  --ambushes_left_;
  const Fault fault = random_.one_of(
      {&Nemesis::power_cut, rollbacks_ ? &Nemesis::roll_back_at_once : &Nemesis::power_cut,
       &Nemesis::pause, &Nemesis::split, &Nemesis::cut_one_way, &Nemesis::hang_disk,
       &Nemesis::lose_disk});
  world_.scheduler().after(random_.skewed(0us, 20ms),
                           [this, id, fault, raging = std::weak_ptr(raging_)] {
                             if (!raging.expired()) (this->*fault)(id);
                           });
}

ReplicaId Nemesis::pick_victim() {
  const auto any = static_cast<ReplicaId>(random_.below(world_.all().size()));
  return random_.chance(0.35) ? world_.leader().value_or(any) : any;
}

void Nemesis::undo_later(Action undo) {
  const Duration delay = random_.chance(0.2) ? random_.skewed(0us, longest_fault_)
                                             : random_.between(0us, longest_fault_);
  world_.scheduler().after(delay, [raging = std::weak_ptr(raging_), undo = std::move(undo)] {
    if (!raging.expired()) undo();
  });
}

void Nemesis::restart_later(ReplicaId id) {
  undo_later([this, id] { world_.node(id).start(); });
}

void Nemesis::cut_for_a_while(const std::vector<std::pair<Ip, Ip>>& links) {
  std::string listed;
  for (const auto& [from, to] : links) {
    world_.fabric().cut(from, to);
    listed += fmt::format(" {}>{}", from, to);
  }
  world_.scheduler().trace(1, "cut{}", listed);
  undo_later([this, links, listed] {
    world_.scheduler().trace(1, "mend{}", listed);
    for (const auto& [from, to] : links) world_.fabric().mend(from, to);
  });
}

// The promises hold while a majority of the disks are good.
bool Nemesis::may_lose(ReplicaId id) {
  const World::Places others = world_.all_but({id});
  const auto good =
      std::ranges::count_if(others, [this](auto o) { return !world_.node(o).lost(); });
  return static_cast<size_t>(good) > world_.all().size() / 2;
}

void Nemesis::crash(ReplicaId id) {
  world_.node(id).kill();
  restart_later(id);
}

void Nemesis::power_cut(ReplicaId id) {
  world_.node(id).cut_power();
  restart_later(id);
}

void Nemesis::reboot(ReplicaId id) {
  world_.node(id).reboot();
  restart_later(id);
}

void Nemesis::reboot_many(ReplicaId /*id*/) {
  for (const ReplicaId id : world_.all()) {
    if (random_.chance(0.8)) reboot(id);
  }
}

void Nemesis::blackout(ReplicaId /*id*/) {
  if (random_.chance(0.5)) return;
  for (const ReplicaId id : world_.all()) power_cut(id);
}

void Nemesis::pause(ReplicaId id) {
  world_.node(id).pause();
  undo_later([this, id] { world_.node(id).resume(); });
}

void Nemesis::split(ReplicaId id) {
  const World::Places side{id, random_.chance(0.5) ? id : pick_victim()};
  std::vector<std::pair<Ip, Ip>> links;
  for (const ReplicaId inside : side) {
    for (const ReplicaId outside : world_.all_but(side)) {
      links.emplace_back(world_.node(inside).ip(), world_.node(outside).ip());
      links.emplace_back(world_.node(outside).ip(), world_.node(inside).ip());
    }
  }
  cut_for_a_while(links);
}

void Nemesis::cut_one_way(ReplicaId id) {
  const bool deaf = random_.chance(0.5);
  std::vector<std::pair<Ip, Ip>> links;
  for (const ReplicaId other : world_.all_but({id})) {
    links.emplace_back(world_.node(deaf ? other : id).ip(), world_.node(deaf ? id : other).ip());
  }
  cut_for_a_while(links);
}

void Nemesis::cut_some_links(ReplicaId /*id*/) {
  std::vector<std::pair<Ip, Ip>> links;
  for (size_t count = random_.between(1, 6); count > 0; --count) {
    const Ip one = world_.node(pick_victim()).ip();
    const Ip other = world_.node(pick_victim()).ip();
    links.emplace_back(one, other);
    if (random_.chance(0.5)) links.emplace_back(other, one);
  }
  cut_for_a_while(links);
}

void Nemesis::cut_clients(ReplicaId id) {
  const bool deaf = random_.chance(0.5);
  const bool everyone = random_.chance(0.7);
  const Ip replica = world_.node(id).ip();
  std::vector<std::pair<Ip, Ip>> links;
  for (size_t c = 0; c < (everyone ? world_.clients().size() : 1); ++c) {
    links.emplace_back(deaf ? Clients::ip(c) : replica, deaf ? replica : Clients::ip(c));
  }
  cut_for_a_while(links);
}

void Nemesis::storm(ReplicaId /*id*/) {
  Weather& weather = world_.fabric().weather();
  weather.loss = random_.one_of({0.05, 0.2, 0.5});
  weather.jitter = random_.one_of<Duration>({100us, 5ms, 30ms});
  weather.reorder = random_.one_of({0.0, 0.3});
  weather.replay = random_.one_of({0.0, 0.1});
  world_.scheduler().trace(1, "a storm, with loss {}", weather.loss);
  undo_later([this] { world_.fabric().weather() = usual_weather_; });
}

void Nemesis::slow_down(ReplicaId id) {
  const size_t which = random_.below(3);
  world_.scheduler().trace(1, "r{} is slow in lane {}", id, which);
  Paces& paces = world_.node(id).paces();
  if (which == 0) paces.apply = {100us, 10ms};
  if (which == 1) paces.log = {5ms, 100ms};
  if (which == 2) paces.state = {5ms, 200ms};
  undo_later([this, id] { world_.node(id).paces() = {}; });
}

void Nemesis::hang_disk(ReplicaId id) {
  Paces& paces = world_.node(id).paces();
  paces.log.hung = random_.chance(0.8);
  paces.state.hung = !paces.log.hung || random_.chance(0.5);
  world_.scheduler().trace(1, "r{} hangs: log {}, state {}", id, paces.log.hung, paces.state.hung);
  undo_later([this, id] {
    world_.scheduler().trace(1, "r{} no longer hangs", id);
    world_.node(id).paces() = {};
  });
}

void Nemesis::fail_disk(ReplicaId id) {
  world_.scheduler().trace(1, "r{} has a failing disk", id);
  Node& node = world_.node(id);
  if (random_.chance(0.3)) {
    node.disk().set_full(true);
  } else {
    node.disk().fail_after(random_.below(30));
  }
  // So that some failures strike during a start.
  node.start();
  undo_later([this, id] {
    if (random_.chance(0.5)) world_.node(id).cut_power();
    world_.revive(id);
  });
}

void Nemesis::lose_disk(ReplicaId id) {
  Node& node = world_.node(id);
  if (!backups_.contains(id) || random_.chance(0.2)) backups_[id] = node.backup();
  if (!may_lose(id)) return;
  switch (random_.below(6)) {
    case 0:
    case 1:
      node.wipe();
      break;
    case 2:
      node.restore(backups_[id]);
      break;
    case 3:
      node.flip_log_bit();
      break;
    case 4:
      node.flip_mark_bit();
      break;
    default:
      node.damage_checkpoint();
  }
  restart_later(id);
}

// Returns whether the machine may go back to its snapshot. Only one at a time may be behind.
bool Nemesis::may_roll_back(ReplicaId id) {
  if (!snapshots_.contains(id) || random_.chance(0.1)) snapshots_[id] = world_.node(id).image();
  const bool another =
      rolled_back_ != kNoReplica && rolled_back_ != id && world_.node(rolled_back_).lost();
  return !another && may_lose(id);
}

void Nemesis::change_host(ReplicaId id) {
  world_.scheduler().trace(1, "r{} goes to another host", id);
  world_.node(id).kill();
  left_hosts_[id] = world_.node(id).image();
  reboot(id);
}

void Nemesis::run_on_a_second_host(ReplicaId id, std::span<const ReplicaId> unaware) {
  std::vector<Ip> deaf;
  for (const ReplicaId other : unaware) deaf.push_back(world_.node(other).ip());
  world_.fabric().set_filter(
      [deaf, moved = world_.node(id).ip()](const Packet& packet, Address to) {
        return packet.from.ip == moved && std::ranges::count(deaf, to.ip) > 0 &&
               is<wire::Status>(packet);
      });
  change_host(id);
  for (const ReplicaId any : world_.all()) world_.revive(any);
  world_.run_for(random_.between(20ms, 500ms));
}

void Nemesis::return_to_host(ReplicaId id) {
  if (!left_hosts_.contains(id) || !may_roll_back(id)) return reboot(id);
  rolled_back_ = id;
  world_.scheduler().trace(1, "r{} returns to the host that it left", id);
  Node& node = world_.node(id);
  node.kill();
  node.roll_back(std::exchange(left_hosts_[id], node.image()), Node::Memory::kRestored);
  restart_later(id);
}

void Nemesis::roll_back_at_once(ReplicaId id) {
  if (left_hosts_.contains(id) && random_.chance(0.3)) return return_to_host(id);
  if (!may_roll_back(id)) return reboot(id);
  rolled_back_ = id;
  world_.node(id).roll_back(snapshots_[id],
                            random_.one_of({Node::Memory::kKept, Node::Memory::kCleared}));
  restart_later(id);
}

// A majority needs it for what it will forget, and it then meets those that were away.
void Nemesis::roll_back(ReplicaId id) {
  if (!may_roll_back(id) || random_.chance(0.3)) return;
  World::Places others = world_.all_but({id});
  random_.shuffle(others);
  const std::span away(others.data(), others.size() / 2);
  const std::span holders(others.begin() + std::ssize(away), others.end());
  const bool on_a_second_host = host_changes_ && random_.chance(0.3);
  if (on_a_second_host && random_.chance(0.5)) return return_in_a_lull(id, away, holders);
  if (on_a_second_host) run_on_a_second_host(id, away);
  for (const ReplicaId other : away) {
    (this->*random_.one_of({&Nemesis::crash, &Nemesis::pause, &Nemesis::split}))(other);
  }
  world_.run_for(random_.between(0ms, 600ms));
  world_.fabric().set_filter({});
  on_a_second_host ? return_to_host(id) : roll_back_at_once(id);
  for (const ReplicaId other : holders) {
    if (random_.chance(0.2)) continue;
    (this->*random_.one_of(
                {&Nemesis::power_cut, &Nemesis::reboot, &Nemesis::pause, &Nemesis::split}))(other);
  }
  if (random_.chance(0.2)) return;
  for (const ReplicaId other : away) world_.revive(other);
  world_.revive(id);
  world_.run_for(random_.between(0ms, 1s));
}

// The same change of host, but other faults seldom leave each of its steps the time that it takes.
void Nemesis::return_in_a_lull(ReplicaId id, std::span<const ReplicaId> away,
                               std::span<const ReplicaId> holders) {
  const auto await_it = [&] {
    const Instant end = world_.now() + 1s;
    while (world_.now() < end && !world_.node(id).report().ready) world_.run_for(20ms);
  };
  world_.heal();
  await_it();
  run_on_a_second_host(id, away);
  await_it();
  for (const ReplicaId other : away) world_.node(other).cut_power();
  world_.run_for(random_.between(200ms, 800ms));
  for (const ReplicaId other : holders) world_.node(other).cut_power();
  world_.fabric().set_filter({});
  return_to_host(id);
  world_.run_for(random_.between(0ms, 50ms));
  for (const ReplicaId other : away) world_.revive(other);
  world_.revive(id);
  world_.run_for(random_.between(300ms, 1s));
  for (const ReplicaId other : holders) restart_later(other);
}

void Nemesis::copy_to_a_new_host(ReplicaId id) {
  if (!may_lose(id)) return;
  Node::Image left = world_.node(id).move();
  if (host_changes_) left_hosts_[id] = std::move(left);
  restart_later(id);
}

// It may still have its vote, or may have lost it long ago.
void Nemesis::upset_old_host() {
  Node& old = *world_.unplaced()[random_.below(world_.unplaced().size())];
  random_.chance(0.5) ? old.cut_power() : old.reboot();
  undo_later([&old] { old.start(); });
}

void Nemesis::replace(ReplicaId id) {
  if (!world_.unplaced().empty() && random_.chance(0.5)) upset_old_host();
  if (world_.replacing()) {
    return random_.chance(0.5) ? world_.interrupt_replacement() : world_.repeat_replacement();
  }
  if (!may_lose(id)) return;
  // Otherwise the old machine runs on, and must do no harm.
  if (random_.chance(0.6)) world_.node(id).kill();
  backups_.erase(id);
  snapshots_.erase(id);
  left_hosts_.erase(id);
  world_.replace(id, /*starts_late=*/random_.chance(0.3));
  // A client finds new machines through old ones, so its list must reach into every majority.
  if (++replacements_ % (world_.all().size() / 2 + 1) != 0) return;
  for (size_t c = 0; c < world_.clients().size(); ++c) world_.clients().restart(c);
}

void Nemesis::hand_over(ReplicaId id) {
  const ReplicaId to = random_.chance(0.3) ? kNoReplica : id;
  world_.scheduler().trace(1, "hand over to r{}", to);
  world_.node(world_.leader().value_or(id)).tell([to](auto& replica) { replica.hand_over(to); });
}

void Nemesis::drain(ReplicaId id) {
  world_.scheduler().trace(1, "r{} drains", id);
  world_.node(id).tell([](auto& replica) { replica.drain(); });
  world_.run_for(random_.between(0us, 100ms));
  crash(id);
}

void Nemesis::checkpoint(ReplicaId id) {
  world_.node(id).tell([](auto& replica) { replica.checkpoint([] {}); });
}

void Nemesis::kill_client(ReplicaId /*id*/) {
  const size_t client = random_.below(world_.clients().size());
  if (random_.chance(0.5)) return world_.clients().restart(client);
  world_.clients().restart_mid_send(client);
}

void Nemesis::set_clock(ReplicaId /*id*/) {
  if (world_.all().size() == 1) return;
  const auto error = random_.one_of<Duration>({1h, -1h, 0h});
  world_.scheduler().trace(1, "r{} has a clock {} ms off", wrong_clock_, milliseconds(error));
  Node& wrong = world_.node(wrong_clock_);
  wrong.set_clock_error(error);
  for (const ReplicaId id : world_.all())
    world_.node(id).on_unclear_clocks([&wrong] { wrong.set_clock_error(0h); });
}

}  // namespace tessera::sim
