#include "tessera/host/server/whereabouts.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "tessera/host/net/socket.h"

namespace tessera::server {
namespace {

// Replicas are few, and a peer that has moved is missed.
constexpr Duration kNameMaxAge = 1s;
constexpr Duration kWatchPeriod = 500ms;
constexpr Duration kReportPeriod = 10s;
// Debian's /etc/hosts gives a machine this address under its own name.
constexpr uint32_t kDebianOwnIp = 0x7f000101;

}  // namespace

Whereabouts::Whereabouts(const Options& options)
    : options_(options),
      name_(config::name_of(options.cluster, options.group, options.replica)),
      atlas_(options.cluster, {.file = options.cluster_file, .max_age = kNameMaxAge}) {
  atlas_.await_names(options.group);
  home_ = find_home();
  watcher_ = std::jthread(std::bind_front(&Whereabouts::watch, this));
}

void Whereabouts::watch(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "names");
  // A literal address that is bound needs no watching.
  const bool may_matter = options_.listen_ip == 0 || !config::parse_name(name_).ip;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never;
  while (!never.wait_for(lock, stop, kWatchPeriod, [&] { return stop.stop_requested(); })) {
    atlas_.refresh();
    if (may_matter) home_ = find_home();
  }
}

uint32_t Whereabouts::find_home() {
  const std::vector<uint32_t> ips = atlas_.look_up(name_).ips;
  const auto found = std::ranges::find_if(ips, net::is_local);
  return found == ips.end() ? 0 : *found;
}

std::string Whereabouts::name_of(ReplicaId id) {
  return id == options_.replica ? name_ : atlas_.name_of(options_.group, id);
}

std::vector<config::Group> Whereabouts::groups() const { return atlas_.cluster().groups; }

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

// It does not fall back to every address for a name that leads elsewhere. That may be a machine
// that has been replaced, or the wrong one, and the two would take turns in one place.
uint32_t Whereabouts::await_listening_ip(int stop_fd) {
  if (options_.listen_ip) return *options_.listen_ip;
  if (const std::optional<uint32_t> literal = config::parse_name(name_).ip) return *literal;
  for (Instant report_at{};;) {
    const std::vector<uint32_t> ips = atlas_.look_up(name_).ips;
    const uint32_t home = home_ = find_home();
    if (ips.empty()) return 0;
    if (home != 0) {
      const bool only_there = ips.size() == 1 && !(net::is_loopback(home) && hides_behind(home));
      return only_there ? home : 0;
    }
    if (net::now() >= report_at) {
      spdlog::warn(
          "{} leads to {}, which is not an address of this machine: waiting for the name to move "
          "here. If that address is forwarded to this machine, start with --listen 0.0.0.0",
          name_, config::ip_to_string(ips.front()));
      report_at = net::now() + kReportPeriod;
    }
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
