// tessera can-stop
#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <set>

#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/frontends/cli/commands.h"
#include "tessera/host/admin/client.h"
#include "tessera/host/config/zones.h"

namespace tessera::cli {
namespace {

enum class Prospect : uint8_t { kSells = 0, kAtRisk = 2, kStops = 3 };

struct CanStopFlags {
  ClusterFlags cluster;
  std::vector<std::string> replicas;
  std::vector<std::string> zones;
};

// A name that matches nothing would stop nothing, and so get a yes.
std::vector<ReplicaSet> to_be_stopped(const CanStopFlags& flags, const admin::Client& client) {
  const std::vector<config::Group>& groups = client.cluster().groups;
  std::set<std::string> named;
  for (const std::string& replica : flags.replicas) named.insert("replica " + replica);
  for (const std::string& zone : flags.zones) named.insert("zone " + absl::AsciiStrToLower(zone));
  if (named.empty()) throw std::runtime_error("name replicas, such as g0-r3, or a --zone");
  std::set<std::string> unknown = named;
  std::vector<ReplicaSet> stopped(groups.size());
  for (const auto [group, id] : client.all_targets()) {
    const std::vector<std::string>& zones = groups[group].zones;
    if (zones.empty() && !flags.zones.empty()) {
      throw std::runtime_error(
          fmt::format("{} gives group {} no zones. Write its replicas as HOST:PORT@ZONE",
                      flags.cluster.file, group));
    }
    for (const std::string& name :
         {"replica " + config::replica_name(group, id), zones.empty() ? "" : "zone " + zones[id]}) {
      if (named.contains(name)) stopped[group] |= only(id);
      unknown.erase(name);
    }
    if (!flags.zones.empty() && zones[id] == config::kUnknownZone) stopped[group] |= only(id);
  }
  if (unknown.empty()) return stopped;
  throw std::runtime_error(
      fmt::format("{} has no {}", flags.cluster.file, fmt::join(unknown, ", ")));
}

// Prints what speaks against it.
Prospect prospect_of(GroupId group, std::span<const admin::Answered<admin::Status>> statuses,
                     ReplicaSet stopped) {
  if (stopped == 0) return Prospect::kSells;
  size_t left = 0;
  std::string unfit;
  std::vector<std::string> without_proof;
  for (size_t id = 0; id < statuses.size(); ++id) {
    const std::optional<admin::Status>& status = statuses[id].value;
    const std::string name = config::replica_name(group, id);
    if (contains(stopped, id)) continue;
    if (!status || !status->report.ready || !status->damage.empty()) {
      unfit +=
          fmt::format(" {} {}.", name, status ? "is not ready, or is damaged" : "does not answer");
      continue;
    }
    ++left;
    if (status->keeps_no_proof) without_proof.push_back(name);
  }
  // As many as make a majority are also the witnesses of one that comes back without its proof.
  const size_t needed = majority_of(statuses.size());
  if (left < needed) {
    fmt::print("Group {} needs {} ready replicas, and would have {}.{}\n", group, needed, left,
               unfit);
    return Prospect::kStops;
  }
  if (left > needed || without_proof.empty()) return Prospect::kSells;
  fmt::print(
      "Group {} would have no replica to spare, and {} would come back from a restart without a "
      "proof.\n",
      group, fmt::join(without_proof, ", "));
  return Prospect::kAtRisk;
}

void can_stop(const CanStopFlags& flags) {
  admin::Client client(config::load_cluster(flags.cluster.file),
                       config::load_keys(flags.cluster.key_folder(), config::Holder::kOperator));
  const std::vector<ReplicaSet> stopped = to_be_stopped(flags, client);
  const auto answers = client.call_all(client.all_targets(), admin::GetStatus{});
  for (const auto& answer : answers) {
    if (answer.value && answer.value->load.groups > stopped.size()) {
      throw std::runtime_error(fmt::format("{} lacks group {}. Use the newest file",
                                           flags.cluster.file, stopped.size()));
    }
  }
  Prospect worst = Prospect::kSells;
  std::span rest(answers);
  for (size_t group = 0; group < stopped.size(); ++group) {
    const size_t size = client.targets(group).size();
    worst = std::max(worst, prospect_of(group, rest.first(size), stopped[group]));
    rest = rest.subspan(size);
  }
  if (worst == Prospect::kSells)
    return fmt::print("Yes: each group concerned keeps a ready majority.\n");
  fmt::print("{}\n", worst == Prospect::kStops
                         ? "No: sales would stop."
                         : "Not safely: one restart would stop sales until the others return.");
  throw CLI::RuntimeError(static_cast<int>(worst));
}

}  // namespace

void add_can_stop(CLI::App& app) {
  const auto flags = std::make_shared<CanStopFlags>();
  CLI::App& command = *app.add_subcommand(
      "can-stop", "Tell whether replicas or a zone can be stopped or rebooted now");
  command.footer(
      "Exits with 0 for yes, with 3 if sales would stop, and with 2 if they would then depend on a "
      "replica that keeps no proof.");
  flags->cluster.add_to(command);
  command.add_option("replicas", flags->replicas, "Such as g0-r3 g1-r3");
  command.add_option("--zone", flags->zones, "All the replicas in this zone")
      ->allow_extra_args(false);
  command.callback([flags] { can_stop(*flags); });
}

}  // namespace tessera::cli
