// A cluster of real processes on this machine's loopback interface.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "tessera/host/admin/client.h"
#include "tessera/tools/cluster/process.h"

namespace tessera::cluster {

using admin::Target;

struct LocalOptions {
  std::filesystem::path folder;   // It must be absent or empty.
  std::filesystem::path program;  // The `tessera` program. Empty: the running one.
  size_t groups = 1;
  size_t replicas = 5;
  Settings settings{.warm_bytes = 0, .priority = 0};
  // With kPreviousFormat the groups are as if just upgraded. admin::switch_format switches one.
  uint8_t format = kLogFormat;
  bool allow_faults = true;
  // Replicas keep unsynced writes in their own memory, so every kill is a power cut. It costs a
  // copy.
  bool power_cuts = false;
  // Otherwise the marks are in `folder` too, so that nothing is left behind.
  bool default_marks = false;
  bool keep_files = false;  // Otherwise the destructor removes `folder`.
  // For machines other than loopback: their groups, and how a replica is started on its own.
  std::vector<config::Group> named_groups;
  std::function<Launch(Target, Launch)> place;
};

// The processes die with this object, and with the process that made it. Any thread may make it
// or call it, one at a time. Failures throw std::runtime_error.
class LocalCluster {
 public:
  // Founds the cluster on free ports and starts every replica. It does not wait for them.
  explicit LocalCluster(LocalOptions options);
  ~LocalCluster();

  // Waits until every replica that is running and not paused is ready. If time runs out or a
  // replica exits, it throws with the end of that replica's log.
  void wait_ready(Duration timeout = 60s);

  // Does nothing if it is running. The flags are for `tessera serve`.
  void start(Target target, const std::vector<std::string>& flags = {});
  void kill(Target target);  // SIGKILL, and waits for the exit.
  void stop(Target target);  // SIGTERM, and waits for the exit.
  // For a replica that is meant to end by itself. Returns what Child::wait does.
  int await_exit(Target target, Duration timeout = 30s);
  void pause(Target target);
  void resume(Target target);
  // Kills it and empties its data directory. start() brings it back.
  void wipe(Target target);
  // Kills them all at once and drops the writes that they had not synced. Needs power_cuts.
  // start() brings each back.
  void power_cut(const std::vector<Target>& targets);
  [[nodiscard]] bool running(Target target);

  // Founds and starts one more group, and adds it to the cluster file.
  GroupId add_group();

  [[nodiscard]] const config::Cluster& config() const;
  [[nodiscard]] const config::Keys& keys() const;
  // Has the key folder beside it.
  [[nodiscard]] std::filesystem::path config_file() const;
  [[nodiscard]] std::filesystem::path data_folder(Target target) const;
  [[nodiscard]] std::filesystem::path log_file(Target target) const;
  // For status, find_leader and Faults. It lasts until add_group.
  [[nodiscard]] admin::Client& admin();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tessera::cluster
