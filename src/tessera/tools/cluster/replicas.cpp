#include "tessera/tools/cluster/replicas.h"

#include <fmt/format.h>

#include <map>

#include "tessera/host/config/layout.h"
#include "tessera/host/net/poll.h"
#include "tessera/host/os/generation.h"

namespace tessera::cluster {

namespace fs = std::filesystem;

namespace {

// Those that rejoin need a majority of others to admit them, so waiting would not help.
void check_majorities(const admin::Client& admin, const fs::path& folder,
                      const std::vector<admin::Target>& targets,
                      const std::vector<admin::Answered<admin::Status>>& statuses) {
  std::map<GroupId, size_t> emptied;
  for (size_t i = 0; i < targets.size(); ++i) {
    const std::optional<admin::Status>& status = statuses[i].value;
    const auto [group, replica] = targets[i];
    const bool empty =
        status && status->incarnation > Incarnation::kFounder && status->report.last == Index{};
    if (!empty || ++emptied[group] <= admin.targets(group).size() / 2) continue;
    throw std::runtime_error(fmt::format(
        "most replicas of group {} cannot trust their files. If those were only moved or copied, "
        "start the replicas with `tessera serve`, and run `tessera recover --accept-loss`; {}",
        group, end_of_log(log_file_in(folder, config::replica_name(group, replica)))));
  }
}

}  // namespace

fs::path log_file_in(const fs::path& folder, const std::string& name) {
  return folder / "logs" / (name + ".log");
}

Launch serve_launch(const fs::path& folder, admin::Target target) {
  Launch launch{
      .arguments = {"serve", "--config", config::cluster_file_in(fs::absolute(folder)), "--group",
                    std::to_string(target.group), "--replica", std::to_string(target.replica)},
      .log = log_file_in(folder, config::replica_name(target.group, target.replica))};
  // A restore of this machine would take back all the replicas, so none could make up for another.
  if (os::generation_error()) launch.arguments.emplace_back("--without-vmclock");
  return launch;
}

void wait_until_ready(admin::Client& admin, const fs::path& folder,
                      const std::vector<admin::Target>& targets, Duration timeout,
                      const std::function<bool(admin::Target)>& running) {
  const Instant deadline = net::now() + timeout;
  for (;; std::this_thread::sleep_for(20ms)) {
    const auto statuses = admin.call_all(targets, admin::GetStatus{}, 250ms);
    check_majorities(admin, folder, targets, statuses);
    bool all_ready = true;
    for (size_t i = 0; i < targets.size(); ++i) {
      const std::optional<admin::Status>& status = statuses[i].value;
      if (status && status->report.ready && status->load.state != api::GroupState::kWaiting)
        continue;
      all_ready = false;
      if (status && !status->report.diverged.empty()) {
        throw std::runtime_error(fmt::format(
            "{} has diverged: {}", config::replica_name(targets[i].group, targets[i].replica),
            status->report.diverged));
      }
      const bool exited = !running(targets[i]);
      if (!exited && net::now() < deadline) continue;
      const std::string name = config::replica_name(targets[i].group, targets[i].replica);
      throw std::runtime_error(fmt::format("{} {}; {}", name,
                                           exited ? "exited" : "was not ready in time",
                                           end_of_log(log_file_in(folder, name))));
    }
    if (all_ready) return;
  }
}

}  // namespace tessera::cluster
