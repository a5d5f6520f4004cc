// tessera status
#include <fmt/format.h>

#include <boost/json.hpp>

#include "tessera/admin/client.h"
#include "tessera/admin/names.h"
#include "tessera/cli/cluster_flags.h"
#include "tessera/cli/commands.h"
#include "tessera/config/address.h"

namespace tessera::cli {
namespace {

enum ExitCode { kAllReady = 0, kSomeNotReady = 2, kGroupDown = 3 };

struct Row {
  admin::Target target;
  std::string address;
  admin::Answered<admin::Status> status;

  [[nodiscard]] bool ready() const { return status.value && status.value->report.ready; }
};

std::vector<Row> survey(const ClusterFlags& flags) {
  admin::Client client(config::load_cluster(flags.file),
                       config::load_keys(flags.key_folder(), config::Holder::kOperator));
  const std::vector<admin::Target> targets = client.all_targets();
  std::vector<Row> rows;
  for (auto& status : client.call_all(targets, admin::GetStatus{})) {
    const admin::Target target = targets[rows.size()];
    rows.push_back(
        {target, client.cluster().groups[target.group].names[target.replica], std::move(status)});
  }
  return rows;
}

ExitCode verdict_on(const std::vector<Row>& rows) {
  std::map<GroupId, int> margins;  // Ready replicas, less the others.
  for (const Row& row : rows) margins[row.target.group] += row.ready() ? 1 : -1;
  if (std::ranges::any_of(margins, [](const auto& group) { return group.second <= 0; })) {
    return kGroupDown;
  }
  return std::ranges::all_of(rows, &Row::ready) ? kAllReady : kSomeNotReady;
}

void print_table(const std::vector<Row>& rows) {
  constexpr std::string_view kName = "{:<5} {:<7} {:<21} ";
  constexpr std::string_view kState = "{:<9} {:<11} {:>5} {:>10} {:>10} {:>12} {:>12} {:>8}\n";
  fmt::print(kName, "GROUP", "REPLICA", "ADDRESS");
  fmt::print(kState, "ROLE", "STATE", "TERM", "COMMIT", "APPLIED", "REQUESTS", "REPLIES",
             "PEAK MIB");
  for (const Row& row : rows) {
    fmt::print(kName, row.target.group, row.target.replica, row.address);
    if (!row.status.value) {
      fmt::print("no answer\n");
      continue;
    }
    const replica::Report& report = row.status.value->report;
    const char* not_ready = report.catching_up ? "catching up" : "not ready";
    fmt::print(kState, admin::name_of(report.role), report.ready ? "ready" : not_ready,
               static_cast<uint64_t>(report.term), number(report.commit), number(report.applied),
               report.counters.requests_applied, report.counters.replies,
               row.status.value->host.peak_memory_bytes / kMiB);
  }
}

boost::json::object to_json(const Row& row) {
  boost::json::object json{{"group", row.target.group},
                           {"replica", row.target.replica},
                           {"address", row.address},
                           {"ready", row.ready()}};
  if (!row.status.value) {
    json["error"] = row.status.error;
    return json;
  }
  const replica::Report& report = row.status.value->report;
  json["role"] = admin::name_of(report.role);
  json["leader"] = nullptr;
  if (report.leader != kNoReplica) json["leader"] = report.leader;
  json["catching_up"] = report.catching_up;
  boost::json::array& members = json["members"].emplace_array();
  for (const Address address : report.addresses) members.emplace_back(config::to_string(address));
  for (const admin::Figure& figure : admin::figures_of(*row.status.value)) {
    json[figure.name] = figure.value;
  }
  return json;
}

void print_json(const std::vector<Row>& rows) {
  boost::json::array replicas;
  for (const Row& row : rows) replicas.push_back(to_json(row));
  const boost::json::object json{{"available", verdict_on(rows) != kGroupDown},
                                 {"replicas", std::move(replicas)}};
  fmt::print("{}\n", boost::json::serialize(json));
}

}  // namespace

void add_status(CLI::App& app) {
  const auto flags = std::make_shared<ClusterFlags>();
  CLI::App& command = *app.add_subcommand("status", "Show every replica's role and progress");
  command.footer("Exits with 2 if a replica is not ready, and with 3 if a group has no majority.");
  flags->add_to(command);
  const CLI::Option* json =
      command.add_flag("--json")->description("Print JSON, with every counter");
  command.callback([flags, json] {
    const std::vector<Row> rows = survey(*flags);
    json->count() > 0 ? print_json(rows) : print_table(rows);
    if (const ExitCode code = verdict_on(rows); code != kAllReady) throw CLI::RuntimeError(code);
  });
}

}  // namespace tessera::cli
