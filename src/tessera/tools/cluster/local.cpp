#include "tessera/tools/cluster/local.h"

#include <csignal>
#include <map>

#include "tessera/host/config/layout.h"
#include "tessera/host/net/poll.h"
#include "tessera/host/storage/real_memory.h"
#include "tessera/tools/cluster/founding.h"
#include "tessera/tools/cluster/ports.h"
#include "tessera/tools/cluster/replicas.h"

namespace tessera::cluster {

namespace fs = std::filesystem;

struct LocalCluster::Parts {
  struct Replica {
    explicit Replica(const Launch& launch) : process(launch) {}
    Child process;
    bool paused = false;
  };

  ~Parts() {
    for (const auto& [target, replica] : replicas) replica.process.signal(SIGKILL);
    replicas.clear();
    std::error_code ignored;
    if (!founded || options.keep_files) return;
    fs::remove_all(options.folder, ignored);
    if (admin == nullptr) return;
    for (const Target target : admin->all_targets()) {
      fs::remove(storage::memory_file({cluster.id, target.group, target.replica}), ignored);
    }
  }

  void set_paused(Target target, bool paused) {
    const auto replica = replicas.find(target);
    if (replica == replicas.end()) return;
    replica->second.process.signal(paused ? SIGSTOP : SIGCONT);
    replica->second.paused = paused;
  }

  LocalOptions options;
  bool founded = false;
  PortLeases ports;
  config::Cluster cluster;
  config::Keys keys;
  std::unique_ptr<admin::Client> admin;
  std::map<Target, Replica> replicas;  // Those that were started, and not ended on purpose.
};

LocalCluster::LocalCluster(LocalOptions options) : parts_(std::make_unique<Parts>()) {
  Parts& parts = *parts_;
  parts.options = std::move(options);
  const LocalOptions& chosen = parts.options;
  // The destructor removes the folder, so nothing of anyone else's may be in it.
  if (fs::exists(chosen.folder) && !fs::is_empty(chosen.folder)) {
    throw std::runtime_error(chosen.folder.string() + " is not empty");
  }
  parts.cluster = found_cluster(config_file(),
                                chosen.named_groups.empty()
                                    ? parts.ports.lease_groups(chosen.groups, chosen.replicas)
                                    : chosen.named_groups,
                                chosen.settings, chosen.format);
  parts.founded = true;
  parts.keys =
      config::load_keys(config::default_key_folder(config_file()), config::Holder::kReplica);
  parts.admin = std::make_unique<admin::Client>(parts.cluster, parts.keys);
  for (const Target target : admin().all_targets()) start(target);
}

LocalCluster::~LocalCluster() = default;

void LocalCluster::wait_ready(Duration timeout) {
  std::vector<Target> awake;
  for (const auto& [target, replica] : parts_->replicas) {
    if (!replica.paused) awake.push_back(target);
  }
  wait_until_ready(admin(), parts_->options.folder, awake, timeout,
                   [this](Target target) { return running(target); });
}

void LocalCluster::start(Target target, const std::vector<std::string>& flags) {
  if (running(target)) return;
  const LocalOptions& options = parts_->options;
  Launch launch = serve_launch(options.folder, target);
  launch.program = options.program;
  if (!options.default_marks) {
    launch.arguments.insert(launch.arguments.end(), {"--marks", options.folder / "marks"});
  }
  if (options.allow_faults) launch.arguments.emplace_back("--allow-faults");
  if (options.power_cuts) launch.arguments.emplace_back("--hold-unsynced-writes");
  launch.arguments.insert(launch.arguments.end(), flags.begin(), flags.end());
  parts_->replicas.erase(target);
  parts_->replicas.try_emplace(target, options.place ? options.place(target, launch) : launch);
}

void LocalCluster::kill(Target target) { parts_->replicas.erase(target); }

void LocalCluster::stop(Target target) {
  const auto replica = parts_->replicas.find(target);
  if (replica == parts_->replicas.end()) return;
  resume(target);
  replica->second.process.stop();
  parts_->replicas.erase(replica);
}

int LocalCluster::await_exit(Target target, Duration timeout) {
  for (const Instant deadline = net::now() + timeout; running(target);
       std::this_thread::sleep_for(3ms)) {
    if (net::now() < deadline) continue;
    throw std::runtime_error("a replica did not exit in time; " + end_of_log(log_file(target)));
  }
  const int code = parts_->replicas.at(target).process.wait();
  parts_->replicas.erase(target);
  return code;
}

void LocalCluster::pause(Target target) { parts_->set_paused(target, true); }

void LocalCluster::resume(Target target) { parts_->set_paused(target, false); }

void LocalCluster::wipe(Target target) {
  kill(target);
  fs::remove_all(data_folder(target));
}

void LocalCluster::power_cut(const std::vector<Target>& targets) {
  if (!parts_->options.power_cuts)
    throw std::runtime_error("power_cut needs the option power_cuts");
  for (const Target target : targets) {
    if (running(target)) parts_->replicas.at(target).process.signal(SIGKILL);
  }
  for (const Target target : targets) kill(target);
}

bool LocalCluster::running(Target target) {
  const auto replica = parts_->replicas.find(target);
  return replica != parts_->replicas.end() && replica->second.process.running();
}

GroupId LocalCluster::add_group() {
  Parts& parts = *parts_;
  const GroupId group = parts.cluster.groups.size();
  parts.cluster =
      found_group(config_file(), parts.ports.lease_group(parts.options.replicas),
                  [&](const config::Cluster& /*grown*/) { return parts.options.format; });
  parts.admin = std::make_unique<admin::Client>(parts.cluster, parts.keys);
  for (const Target target : admin().targets(group)) start(target);
  return group;
}

const config::Cluster& LocalCluster::config() const { return parts_->cluster; }

const config::Keys& LocalCluster::keys() const { return parts_->keys; }

fs::path LocalCluster::config_file() const {
  return config::cluster_file_in(parts_->options.folder);
}

fs::path LocalCluster::data_folder(Target target) const {
  return config::default_data_folder(config_file(), target.group, target.replica);
}

fs::path LocalCluster::log_file(Target target) const {
  return log_file_in(parts_->options.folder, config::replica_name(target.group, target.replica));
}

admin::Client& LocalCluster::admin() { return *parts_->admin; }

}  // namespace tessera::cluster
