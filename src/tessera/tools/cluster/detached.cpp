#include "tessera/tools/cluster/detached.h"

#include <algorithm>
#include <csignal>
#include <set>

#include "tessera/host/config/layout.h"
#include "tessera/host/config/text_file.h"
#include "tessera/host/net/poll.h"
#include "tessera/tools/cluster/replicas.h"

namespace tessera::cluster {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPidFolder = "run";
constexpr Duration kStartTimeout = 120s;
constexpr Duration kStopTimeout = 10s;

bool stop_with(const std::vector<Daemon>& daemons, int signal) {
  for (const Daemon& daemon : daemons) daemon.signal(signal);
  const Instant deadline = net::now() + kStopTimeout;
  while (std::ranges::any_of(daemons, &Daemon::running)) {
    if (net::now() > deadline) return false;
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

}  // namespace

Daemon DetachedCluster::daemon(const std::string& name) const {
  return Daemon(folder_ / kPidFolder / (name + ".pid"));
}

void DetachedCluster::start_replicas(bool allow_faults,
                                     const std::vector<GroupId>& left_out) const {
  const fs::path file = config::cluster_file_in(folder_);
  admin::Client admin(
      config::load_cluster(file),
      config::load_keys(config::default_key_folder(file), config::Holder::kOperator));
  const auto daemon_of = [this](admin::Target target) {
    return daemon(config::replica_name(target.group, target.replica));
  };
  // One that runs at first may be ending, so each gets its one start whenever it is found down.
  std::set<admin::Target> started;
  const auto runs_or_starts = [&](admin::Target target) {
    if (daemon_of(target).running()) return true;
    if (!started.insert(target).second) return false;
    Launch launch = serve_launch(folder_, target);
    if (allow_faults) launch.arguments.emplace_back("--allow-faults");
    daemon_of(target).start(launch);
    return true;
  };
  std::vector<admin::Target> targets = admin.all_targets();
  std::erase_if(targets, [&](admin::Target target) {
    return std::ranges::count(left_out, target.group) > 0;
  });
  for (const admin::Target target : targets) runs_or_starts(target);
  wait_until_ready(admin, folder_, targets, kStartTimeout, runs_or_starts);
}

std::string DetachedCluster::start_gateway(const std::vector<uint16_t>& ports) const {
  const Daemon gateway = daemon("gateway");
  const fs::path url_file = fs::absolute(folder_ / "gateway.url");
  const fs::path log = log_file_in(folder_, "gateway");
  for (const uint16_t port : ports) {
    if (!gateway.running()) {
      fs::remove(url_file);
      gateway.start({.arguments = {"gateway", "-c", fs::absolute(config::cluster_file_in(folder_)),
                                   "--port", std::to_string(port), "--url-file", url_file},
                     .log = log});
    }
    for (const Instant deadline = net::now() + kStartTimeout;
         gateway.running() && net::now() < deadline; std::this_thread::sleep_for(10ms)) {
      if (!fs::exists(url_file)) continue;
      const std::string line = config::read_text(url_file);
      return line.substr(0, line.find('\n'));
    }
  }
  throw std::runtime_error("the gateway did not start:\n" + end_of_log(log));
}

size_t DetachedCluster::stop_all() const {
  std::vector<Daemon> daemons;
  std::error_code never_started;
  for (const auto& entry : fs::directory_iterator(folder_ / kPidFolder, never_started)) {
    if (Daemon found(entry.path()); found.running()) daemons.push_back(std::move(found));
  }
  if (!stop_with(daemons, SIGTERM) && !stop_with(daemons, SIGKILL)) {
    throw std::runtime_error("some processes of " + folder_.string() + " would not stop");
  }
  fs::remove_all(folder_ / kPidFolder);
  return daemons.size();
}

}  // namespace tessera::cluster
