// tessera status
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/json.hpp>

#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/frontends/cli/commands.h"
#include "tessera/frontends/cli/status_load.h"
#include "tessera/frontends/cli/status_sellers.h"
#include "tessera/host/admin/client.h"
#include "tessera/host/admin/names.h"
#include "tessera/host/admin/procedures.h"
#include "tessera/host/admin/rotation.h"
#include "tessera/host/admin/warnings.h"
#include "tessera/host/config/address.h"
#include "tessera/host/os/clock.h"
#include "tessera/tickets/json/scalars.h"

namespace tessera::cli {
namespace {

enum ExitCode { kAllWell = 0, kNeedsAttention = 2, kGroupDown = 3, kDiverged = 4 };

struct Row {
  admin::Target target;
  std::string address;
  admin::Answered<admin::Status> status;
  int64_t clock_offset_ms = 0;  // The least that it can be, given how long the answer took.
  std::vector<std::string> warnings;
  std::string zone;
  bool has_rival = false;  // Another group sells one of its events too.

  [[nodiscard]] bool ready() const { return status.value && status.value->report.ready; }
  [[nodiscard]] bool diverged() const {
    return status.value && !status.value->report.diverged.empty();
  }
};

// A replica with another replica key hears nobody, and would only say that it waits for them.
void warn_of_waits(std::vector<Row>& rows) {
  for (Row& row : rows) {
    if (!row.status.value) continue;
    const admin::Status& status = *row.status.value;
    int margin = 0;  // Those whose key it has, less the others.
    for (const Row& other : rows) {
      if (other.target.group != row.target.group || !other.status.value ||
          other.status.value->replica_key == 0)
        continue;
      margin += admin::has_replica_key_of(status, *other.status.value) ? 1 : -1;
    }
    if (status.replica_key != 0 && margin <= 0) {
      row.warnings.emplace_back(
          "its replica.key is not the one that most of its group has, so it does not hear them");
    } else if (status.report.awaited != 0) {
      row.warnings.push_back(
          admin::describe_wait(row.target.group, row.target.replica, status.report));
    }
  }
}

// The newest that any replica of the group has reported. Null if none has answered.
const Membership* members_of(GroupId group, const std::vector<Row>& rows) {
  const Membership* newest = nullptr;
  for (const Row& row : rows) {
    if (row.target.group != group || !row.status.value || row.diverged()) continue;
    const Membership& members = row.status.value->report.membership;
    // Another's may be from an entry that this leader has overwritten.
    if (row.ready() && row.status.value->report.role == Role::kLeader) return &members;
    if (newest == nullptr || members.since > newest->since) newest = &members;
  }
  return newest;
}

// The group sends nothing to a name that `replace` has left, whatever a file says.
void warn_of_left_names(std::vector<Row>& rows) {
  for (Row& row : rows) {
    const Membership* membership = members_of(row.target.group, rows);
    if (row.ready() || membership == nullptr || row.target.replica >= membership->size()) continue;
    const std::string& name = membership->members[row.target.replica].name_given(row.address);
    if (name == row.address) continue;
    row.warnings.push_back(
        fmt::format("its place has moved to {}. Use the newest cluster file, or move it back: "
                    "tessera replace -g {} -r {} {}",
                    name, row.target.group, row.target.replica, row.address));
  }
}

// The newest members that a replica of the group has committed, or that its best log has.
Membership newest_members(GroupId group, const std::vector<Row>& rows) {
  Membership newest;
  const replica::Report* best = nullptr;
  for (const Row& row : rows) {
    if (row.target.group != group || !row.status.value) continue;
    const replica::Report& report = row.status.value->report;
    if (!report.diverged.empty()) continue;
    if (report.commit >= report.membership.since && report.membership.since > newest.since)
      newest = report.membership;
    if (best == nullptr ||
        Reach(report.last_term, report.last) > Reach(best->last_term, best->last))
      best = &report;
  }
  return best != nullptr && best->membership.since > newest.since ? best->membership : newest;
}

// An earlier incarnation never gets the entry that withdrew its vote, so it reports itself a voter.
void warn_of_withdrawn_votes(std::vector<Row>& rows) {
  for (Row& row : rows) {
    if (!row.status.value || row.ready()) continue;
    const admin::Status& status = *row.status.value;
    const Membership& own = status.report.membership;
    const Membership newest = newest_members(row.target.group, rows);
    if (newest.since > own.since && own.votes(row.target.replica, status.incarnation) &&
        !newest.votes(row.target.replica, status.incarnation)) {
      row.warnings.push_back(
          "the group has withdrawn its vote, so it counts in no majority until a leader admits it");
    }
  }
}

// The newest that any replica of each group has committed. One that has just begun cannot tell.
std::map<GroupId, uint8_t> formats_in(const std::vector<Row>& rows) {
  std::map<GroupId, uint8_t> formats;
  for (const Row& row : rows) {
    if (!row.status.value || row.status.value->report.commit == Index{}) continue;
    uint8_t& format = formats[row.target.group];
    format = std::max(format, row.status.value->report.format);
  }
  return formats;
}

void warn_of_old_releases(std::vector<Row>& rows) {
  std::map<GroupId, uint8_t> formats = formats_in(rows);
  for (Row& row : rows) {
    const uint8_t format = formats[row.target.group];
    if (!row.status.value) continue;
    const uint8_t newest = row.status.value->report.newest_format;
    if (newest < kPreviousFormat) {
      row.warnings.emplace_back(
          "its release is too old to run beside this one. Stop all replicas, and upgrade them");
    } else if (newest < format) {
      row.warnings.push_back(fmt::format(
          "its group has switched to format {}, so it takes no part until it runs this release",
          format));
    }
  }
}

// What is left to do, as sentences. Empty unless an upgrade is under way.
std::vector<std::string> rest_of_upgrade(const std::vector<Row>& rows) {
  std::vector<std::string> rest;
  bool unfinished = false;
  for (const auto& [group, format] : formats_in(rows)) {
    if (format >= kLogFormat) continue;
    unfinished = true;
    std::vector<admin::Answered<admin::Status>> statuses;
    for (const Row& row : rows) {
      if (row.target.group == group) statuses.push_back(row.status);
    }
    std::ranges::move(admin::obstacles_to_switch(group, statuses), std::back_inserter(rest));
  }
  if (unfinished) rest.emplace_back("the last step is: tessera upgrade finish");
  return rest;
}

std::vector<std::string> rest_of_rotation(const std::vector<Row>& rows) {
  admin::Roll roll;
  for (const Row& row : rows) roll[row.target] = row.status;
  return admin::rest_of_rotation(roll);
}

void warn_of_rival_sellers(std::vector<Row>& rows, const ClusterFlags& flags) {
  constexpr size_t kMostNamed = 20;
  const auto leads = [](const Row& row) {
    return row.ready() && row.status.value->report.role == Role::kLeader;
  };
  std::set<GroupId> groups;
  bool recovered = false;
  for (const Row& row : rows) {
    if (!leads(row)) continue;
    groups.insert(row.target.group);
    recovered |= row.status.value->generation != Generation{};
  }
  if (!recovered || groups.size() < 2) return;
  std::map<std::set<GroupId>, std::vector<std::string>> by_sellers;
  for (const auto& [event, sellers] : find_rival_sellers(groups, flags))
    by_sellers[sellers].push_back(json::event_text(event));
  for (const auto& [sellers, events] : by_sellers) {
    const auto named = std::span(events).first(std::min(events.size(), kMostNamed));
    for (Row& row : rows) {
      if (!leads(row) || !sellers.contains(row.target.group)) continue;
      row.has_rival = true;
      row.warnings.push_back(fmt::format(
          "SEATS CAN BE SOLD TWICE: groups {} each sell {}{}, since a recovery has forgotten a "
          "move. Stop one of those groups now",
          fmt::join(sellers, " and "), fmt::join(named, ", "),
          named.size() < events.size() ? fmt::format(" and {} more", events.size() - named.size())
                                       : ""));
    }
  }
}

std::vector<Row> survey(const ClusterFlags& flags) {
  admin::Client client(config::load_cluster(flags.file),
                       config::load_keys(flags.key_folder(), config::Holder::kOperator));
  const std::vector<admin::Target> targets = client.all_targets();
  const UnixMs from = os::wall_clock();
  auto answers = client.call_all(targets, admin::GetStatus{});
  const admin::Asked asked{from, os::wall_clock()};
  std::vector<Row> rows;
  for (auto& answer : answers) {
    const admin::Target target = targets[rows.size()];
    Row row{target, config::name_of(client.cluster(), target.group, target.replica),
            std::move(answer)};
    const std::vector<std::string>& zones = client.cluster().groups[target.group].zones;
    if (!zones.empty()) row.zone = zones[target.replica];
    if (row.status.value) {
      row.clock_offset_ms = asked.offset_ms(row.status.value->report.clock);
      row.warnings = admin::warnings_of(*row.status.value, asked);
    }
    if (const size_t listed = client.cluster().groups.size();
        row.status.value && row.status.value->load.groups > listed) {
      row.warnings.push_back(fmt::format(
          "it knows of group {}, which this cluster file lacks. Use the newest file", listed));
    }
    rows.push_back(std::move(row));
  }
  warn_of_waits(rows);
  warn_of_left_names(rows);
  warn_of_withdrawn_votes(rows);
  warn_of_old_releases(rows);
  warn_of_rival_sellers(rows, flags);
  return rows;
}

bool is_available(const std::vector<Row>& rows) {
  std::map<GroupId, int> margins;  // Ready replicas, less the others.
  for (const Row& row : rows) margins[row.target.group] += row.ready() ? 1 : -1;
  return std::ranges::all_of(margins, [](const auto& group) { return group.second > 0; });
}

ExitCode verdict_on(const std::vector<Row>& rows) {
  if (std::ranges::any_of(rows, &Row::diverged) || std::ranges::any_of(rows, &Row::has_rival))
    return kDiverged;
  if (!is_available(rows)) return kGroupDown;
  const auto well = [](const Row& row) { return row.ready() && row.warnings.empty(); };
  return std::ranges::all_of(rows, well) ? kAllWell : kNeedsAttention;
}

const char* state_of(const replica::Report& report) {
  if (!report.diverged.empty()) return "diverged";
  if (report.ready) return "ready";
  return report.catching_up ? "catching up" : "not ready";
}

void print_table(const std::vector<Row>& rows) {
  constexpr std::string_view kName = "{:<5} {:<7} {:<21} ";
  constexpr std::string_view kState = "{:<9} {:<11} {:>5} {:>10} {:>10} {:>12} {:>12} {:>8}  {}\n";
  fmt::print(kName, "GROUP", "REPLICA", "ADDRESS");
  fmt::print(kState, "ROLE", "STATE", "TERM", "COMMIT", "APPLIED", "REQUESTS", "REPLIES",
             "PEAK MIB", "BUILD");
  std::string notes;
  for (const Row& row : rows) {
    fmt::print(kName, row.target.group, row.target.replica,
               row.zone.empty() ? row.address : row.address + '@' + row.zone);
    const std::string name = config::replica_name(row.target.group, row.target.replica);
    for (const std::string& warning : row.warnings) notes += fmt::format("{}: {}\n", name, warning);
    if (!row.status.value) {
      fmt::print("{}\n", row.status.error);
      continue;
    }
    const replica::Report& report = row.status.value->report;
    fmt::print(kState, admin::name_of(report.role), state_of(report),
               static_cast<uint64_t>(report.term), number(report.commit), number(report.applied),
               report.counters.requests_applied, report.counters.replies,
               row.status.value->host.peak_memory_bytes / kMiB,
               admin::name_of(row.status.value->build));
    if (report.headway.stage != Headway::Stage::kNone) {
      notes += fmt::format("{}: {}\n", name, admin::progress_of(report.headway));
    }
    if (row.diverged()) {
      notes += fmt::format("{} has diverged, and its log ends at index {}: {}\n", name,
                           number(report.last), report.diverged);
    }
  }
  if (std::ranges::none_of(rows, [](const Row& row) { return row.status.value.has_value(); })) {
    notes += fmt::format(
        "Replicas that run are silent if a firewall blocks their second port, if the keys differ, "
        "or if they speak a wire version before {}.\n",
        kWireVersion);
  }
  if (const std::vector<std::string> rest = rest_of_upgrade(rows); !rest.empty()) {
    notes += fmt::format("The upgrade to format {} is not finished:\n  {}\n", kLogFormat,
                         fmt::join(rest, "\n  "));
  }
  if (const std::vector<std::string> rest = rest_of_rotation(rows); !rest.empty()) {
    notes += fmt::format("A rotation of keys is not finished:\n  {}\n", fmt::join(rest, "\n  "));
  }
  if (!notes.empty()) fmt::print("\n{}", notes);
}

boost::json::object to_json(const Row& row) {
  boost::json::object json{{"group", row.target.group},
                           {"replica", row.target.replica},
                           {"address", row.address},
                           {"ready", row.ready()}};
  json["warnings"] = boost::json::array(row.warnings.begin(), row.warnings.end());
  if (!row.zone.empty()) json["zone"] = row.zone;
  if (!row.status.value) {
    json["error"] = row.status.error;
    return json;
  }
  const replica::Report& report = row.status.value->report;
  json["role"] = admin::name_of(report.role);
  json["leader"] = nullptr;
  if (report.leader != kNoReplica) json["leader"] = report.leader;
  json["catching_up"] = report.catching_up;
  const admin::Build& build = row.status.value->build;
  json["build"] = {{"version", build.version}, {"commit", build.commit}};
  json["clock_offset_ms"] = row.clock_offset_ms;
  if (row.diverged()) json["divergence"] = report.diverged;
  boost::json::array& members = json["members"].emplace_array();
  for (const Address address : report.addresses) members.emplace_back(config::to_string(address));
  for (const admin::Figure& figure : admin::figures_of(*row.status.value)) {
    json[figure.name] = figure.value;
  }
  return json;
}

// As each group's newest leader has it.
std::map<GroupId, GroupStatus> loads_in(const std::vector<Row>& rows) {
  std::map<GroupId, GroupStatus> loads;
  std::map<GroupId, Term> terms;
  for (const Row& row : rows) {
    const std::optional<admin::Status>& status = row.status.value;
    if (!status || status->report.role != Role::kLeader ||
        status->report.term < terms[row.target.group])
      continue;
    terms[row.target.group] = status->report.term;
    loads[row.target.group] = {status->load, status->report.format};
  }
  return loads;
}

void print_json(const std::vector<Row>& rows, const json::Array& groups) {
  boost::json::array replicas;
  for (const Row& row : rows) replicas.push_back(to_json(row));
  const boost::json::object json{{"available", is_available(rows)},
                                 {"replicas", std::move(replicas)},
                                 {"groups", groups},
                                 {"upgrade", boost::json::value_from(rest_of_upgrade(rows))},
                                 {"rotation", boost::json::value_from(rest_of_rotation(rows))}};
  fmt::print("{}\n", boost::json::serialize(json));
}

}  // namespace

void add_status(CLI::App& app) {
  const auto flags = std::make_shared<ClusterFlags>();
  CLI::App& command =
      *app.add_subcommand("status", "Show every replica's role and progress, and the groups' load");
  command.footer(
      "Exits with 2 if a replica is not ready or has a warning, with 3 if a group has no majority, "
      "and with 4 if a replica has diverged or two groups sell one event.");
  flags->add_to(command);
  const auto json = std::make_shared<bool>();
  command.add_flag("--json", *json, "Print JSON, with every counter");
  command.callback([flags, json] {
    const std::vector<Row> rows = survey(*flags);
    const auto groups = describe_loads(loads_in(rows), *flags);
    *json ? print_json(rows, groups) : (print_table(rows), print_loads(groups));
    if (const ExitCode code = verdict_on(rows); code != kAllWell) throw CLI::RuntimeError(code);
  });
}

}  // namespace tessera::cli
