#include "tessera/host/server/whereabouts.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "tessera/host/net/socket.h"

namespace tessera::server {
namespace {

// Replicas are few, and a peer that has moved is missed.
constexpr Duration kNameMaxAge = 1s;
constexpr Duration kWatchPeriod = 500ms;
constexpr Duration kWhereaboutsReportPeriod = 10s;
// Debian's /etc/hosts gives a machine this address under its own name.
constexpr uint32_t kDebianOwnIp = 0x7f000101;

bool is_taken_on_any_address(uint16_t port) try {
  const net::Socket trial({0, port}, 0);
  return false;
} catch (const std::system_error& error) {
  return error.code() == std::errc::address_in_use;
}

}  // namespace

Whereabouts::Whereabouts(const Options& options)
    : options_(options),
      name_(config::name_of(options.cluster, options.group, options.replica)),
      atlas_(options.cluster, {.file = options.cluster_file, .max_age = kNameMaxAge}) {
  atlas_.await_names(options.group);
  // Its binding then depends on who else is on this machine.
  if (atlas_.look_up(name_).ips.size() > 1) {
    atlas_.await_names();
    port_was_taken_ = is_taken_on_any_address(options.port);
  }
  update_binding();
  keys_.refresh();
  watcher_ = std::jthread(std::bind_front(&Whereabouts::watch, this));
}

void Whereabouts::watch(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "names");
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never;
  while (!never.wait_for(lock, stop, kWatchPeriod, [&] { return stop.stop_requested(); })) {
    atlas_.refresh();
    if (keys_.refresh()) spdlog::info("it has taken its changed key files");
    update_binding();
    gossip();
  }
}

void Whereabouts::note_group(GroupId group) {
  const std::lock_guard lock(mutex_);
  highest_caller_ = std::max(highest_caller_, group);
}

size_t Whereabouts::groups_known() const {
  const size_t listed = atlas_.group_count();
  const std::lock_guard lock(mutex_);
  return std::max(listed, size_t{highest_caller_} + 1);
}

void Whereabouts::learn(const tessera::Whereabouts& told) {
  note_group(told.group);
  const std::lock_guard lock(mutex_);
  tessera::Whereabouts& held = told_.try_emplace(told.group, told).first->second;
  if (held.version() < told.version()) held = told;
}

void Whereabouts::publish(const CheckpointMeta& history, bool led) {
  led_ = led;
  if (history.format < kWhereaboutsFormat) return;
  learn({options_.group, history.lineage.generation, history.membership});
}

// Each replica tells one of another group where its own is, and hears what that one knows.
void Whereabouts::gossip() {
  std::unique_lock lock(mutex_);
  const auto told = std::exchange(told_, {});
  lock.unlock();
  for (const auto& [group, heard] : told) gazetteer_->learn(heard);
  if (told.contains(options_.group) || gazetteer_->of(options_.group))
    scout_.speak_for(options_.group);
  endpoint_.set_keys(keys_.keys());
  endpoint_.receive(1, [this](GroupId /*group*/, const Datagram& reply) { scout_.hear(reply); });
  scout_.raise_generations();
  if (const std::optional<GroupId> other = scout_.next_group(options_.group))
    scout_.ask_one(*other);
  if (!led_) scout_.ask_all(options_.group);
  endpoint_.flush();
}

// A new name for an address that it has is a rename. One for another address is its successor's,
// even on this machine.
void Whereabouts::follow_rename() {
  const std::string listed = atlas_.name_of(options_.group, options_.replica);
  if (listed == name_ || config::parse_name(listed).port != config::parse_name(name_).port) return;
  const std::vector<uint32_t> ips = atlas_.look_up(listed).ips;
  const bool has_any = binding_ ? binding_->listen_ip == 0 : last_ips_.empty();
  if (std::ranges::find_first_of(ips, last_ips_) != ips.end() ||
      (has_any && std::ranges::any_of(ips, net::is_local))) {
    const std::lock_guard lock(mutex_);
    name_ = listed;
  }
}

void Whereabouts::update_binding() try {
  follow_rename();
  const std::vector<uint32_t> ips = atlas_.look_up(name_).ips;
  const std::optional<Binding> found = find_binding(ips);
  if (found && !ips.empty()) last_ips_ = ips;
  has_been_on_all_ |= found && found->listen_ip == 0;
  if (!found && net::now() >= report_at_) {
    spdlog::warn(
        "{} leads to {}, which is not an address of this machine: waiting for the name to move "
        "here. If that address is forwarded to this machine, start with --listen 0.0.0.0",
        name_, config::ip_to_string(ips.front()));
    report_at_ = net::now() + kWhereaboutsReportPeriod;
  }
  const std::lock_guard lock(mutex_);
  binding_ = found;
} catch (const std::system_error& error) {
  if (options_.listen_ip) {  // It needs the machine's addresses only to choose a source.
    const std::lock_guard lock(mutex_);
    binding_ = binding_.value_or(Binding{*options_.listen_ip});
  }
  if (net::now() < report_at_) return;
  report_at_ = net::now() + kWhereaboutsReportPeriod;
  spdlog::warn("{}", error.what());
}

// Where to listen, for a name with these addresses. See "Names" in docs/hosts.md.
std::optional<Binding> Whereabouts::find_binding(const std::vector<uint32_t>& ips) {
  const std::optional<uint32_t> fixed =
      options_.listen_ip ? options_.listen_ip : config::parse_name(name_).ip;
  if (fixed.value_or(0) != 0) return Binding{*fixed};
  std::vector<uint32_t> own;
  std::ranges::copy_if(ips, std::back_inserter(own), net::is_local);
  const auto outward = std::ranges::find_if_not(own, net::is_loopback);
  const Binding everywhere{.source_ip = outward == own.end() ? 0 : *outward};
  if (fixed || ips.empty()) return everywhere;
  // This may be a machine that has been replaced, or the wrong one, and the two would take turns.
  if (own.empty()) return std::nullopt;
  if (ips.size() == 1 && net::is_loopback(own[0]) && hides_behind(own[0])) return everywhere;
  // Every address would include the neighbour's, which is free while that restarts.
  if ((ips.size() > 1 || has_been_on_all_) && shares_its_port()) {
    const bool stays = binding_ && std::ranges::count(own, binding_->listen_ip) > 0;
    return Binding{stays ? binding_->listen_ip : own[0]};
  }
  if (ips.size() > 1) return everywhere;
  return Binding{own[0], everywhere.source_ip, /*may_stay_on_all=*/true};
}

// Whether another replica is on this machine and port.
bool Whereabouts::shares_its_port() {
  if (port_was_taken_) return true;
  const std::vector<config::Group> all = groups();
  for (size_t group = 0; group < all.size(); ++group) {
    for (size_t id = 0; id < all[group].names.size(); ++id) {
      const std::string& name = all[group].names[id];
      if ((group != options_.group || id != options_.replica) &&
          config::parse_name(name).port == options_.port &&
          std::ranges::any_of(atlas_.look_up(name).ips, net::is_local)) {
        return true;
      }
    }
  }
  return false;
}

std::optional<Binding> Whereabouts::binding() const {
  const std::lock_guard lock(mutex_);
  return binding_;
}

std::string Whereabouts::name_of(ReplicaId id) {
  if (id != options_.replica) return atlas_.name_of(options_.group, id);
  const std::lock_guard lock(mutex_);
  return name_;
}

std::vector<config::Group> Whereabouts::groups() const {
  std::vector<config::Group> groups;
  while (std::optional<config::Group> next = group(groups.size()))
    groups.push_back(std::move(*next));
  return groups;
}

std::optional<config::Group> Whereabouts::group(GroupId id) const {
  if (id >= atlas_.group_count()) return std::nullopt;
  config::Group found = atlas_.group(id);
  if (found.retired) found.names.clear();
  if (id != options_.group) found.names = gazetteer_->names_given(id, std::move(found.names));
  return found;
}

std::vector<Address> Whereabouts::addresses() {
  std::vector<Address> found(options_.group_size());
  for (size_t id = 0; id < found.size(); ++id) found[id] = resolve(name_of(id));
  return found;
}

// Whether others reach this machine, although its own name leads to loopback here.
bool Whereabouts::hides_behind(uint32_t loopback) {
  const auto elsewhere = [](Address peer) { return !net::is_loopback(peer.ip); };
  return loopback == kDebianOwnIp || std::ranges::any_of(addresses(), elsewhere);
}

Binding Whereabouts::await_binding(int stop_fd) const {
  for (;;) {
    if (const std::optional<Binding> found = binding()) return *found;
    pollfd stop{.fd = stop_fd, .events = POLLIN};
    net::wait({&stop, 1}, net::now() + kWatchPeriod / 4);
    if (stop.revents != 0) throw StoppedWaiting();
  }
}

std::vector<std::string> Whereabouts::unresolved(const Membership& membership) {
  std::vector<std::string> problems;
  for (size_t id = 0; id < membership.size(); ++id) {
    std::string problem = atlas_.problem_with(membership.members[id].name_given(name_of(id)));
    if (!problem.empty()) problems.push_back(std::move(problem));
  }
  return problems;
}

}  // namespace tessera::server
