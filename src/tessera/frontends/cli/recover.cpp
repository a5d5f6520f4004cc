// tessera recover
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <thread>

#include "tessera/frontends/cli/commands.h"
#include "tessera/frontends/cli/init.h"
#include "tessera/frontends/cli/serve.h"
#include "tessera/host/admin/procedures.h"
#include "tessera/host/client/client.h"
#include "tessera/host/config/address.h"
#include "tessera/host/config/zones.h"
#include "tessera/host/net/gazetteer.h"
#include "tessera/host/net/poll.h"
#include "tessera/replication/recovery/recoverer.h"

namespace tessera::cli {
namespace {

constexpr Duration kSettlingPatience = 60s;
constexpr Duration kSwitchPatience = 10s;

struct RecoverFlags {
  ClusterFlags cluster;
  std::optional<GroupId> group;
  std::vector<std::string> addresses;
  std::vector<std::string> old;
  std::string from;
  bool accept_loss = false;
  size_t group_count = 0;
  std::string lend;
  std::string marks;
  std::string name;
  std::string listen;
};

class RealRecovererPorts final : public recovery::RecovererPorts {
 public:
  RealRecovererPorts(admin::Client& client, GroupId group) : client_(client), group_(group) {}

  Instant now() override { return net::now(); }
  UnixMs wall_clock() override { return net::wall_clock(); }
  uint64_t draw() override { return config::random_uid().low; }
  void pause(Duration time) override { std::this_thread::sleep_for(time); }
  void say(std::string_view line) override { fmt::print(stderr, "{}.\n", line); }

  std::vector<std::optional<recovery::Holding>> ask(const std::vector<Addressed>& calls) override {
    std::vector<admin::Client::Call> named;
    named.reserve(calls.size());
    for (const auto& [name, call] : calls) named.push_back({{group_, kNoReplica}, call, name});
    std::vector<std::optional<recovery::Holding>> answers;
    for (auto& answer :
         client_.call_named<recovery::Holding>(named, admin::Client::kDefaultTimeout)) {
      answers.push_back(std::move(answer.value));
    }
    return answers;
  }

  recovery::OtherGroups call_other_groups(const recovery::Call& call) override {
    std::vector<admin::Target> targets = client_.all_targets();
    std::erase_if(targets, [this](admin::Target target) { return target.group == group_; });
    auto answers = client_.call_all(targets, call);
    recovery::OtherGroups others;
    for (size_t i = 0; i < targets.size(); ++i)
      others[targets[i].group].push_back(std::move(answers[i].value));
    return others;
  }

  recovery::Charter ask_other_groups() override {
    // This host remembers too.
    net::Gazetteer known(net::Gazetteer::file_for(client_.cluster().id, KeyKind::kOperator));
    if (const std::optional<Whereabouts> told = client_.ask_around(group_)) known.learn(*told);
    const std::optional<Whereabouts> heard = known.of(group_);
    if (!heard) return {};
    return recovery::hearsay(heard->generation, heard->members,
                             client_.cluster().groups[group_].names);
  }

 private:
  admin::Client& client_;
  GroupId group_;
};

// The other groups log a part of the settlement.
void switch_the_others(admin::Client& client, GroupId recovered) {
  for (size_t group = 0; group < client.cluster().groups.size(); ++group) {
    if (group == recovered || client.cluster().groups[group].retired) continue;
    try {
      if (admin::format_of(client, group, kSwitchPatience) >= api::kSettlementFormat) continue;
      fmt::print(stderr, "Switching group {} to format {}.\n", group, kLogFormat);
      admin::switch_format(client, group, kSwitchPatience);
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "Warning: {}.\n", error.what());
    }
  }
}

std::string what_it_waits_for(admin::Client& client, GroupId group) {
  const std::optional<admin::Target> leader = client.find_leader(group);
  const auto status = leader ? client.call(*leader, admin::GetStatus{}).value : std::nullopt;
  if (!status) return "it has no leader";
  return status->load.stalls.empty() ? "it needs every other group"
                                     : fmt::to_string(fmt::join(status->load.stalls, "; "));
}

// Returns once the group sells, with its record of its last loss.
api::Settlement await_sales(const ClusterFlags& flags, GroupId group) {
  const client::Options options =
      client::load_options(flags.file, KeyKind::kOperator, flags.key_folder());
  client::Client client(options);
  admin::Client admin(options.cluster, options.keys);
  const Instant deadline = net::now() + kSettlingPatience;
  for (bool waits = false; net::now() < deadline; std::this_thread::sleep_for(50ms)) {
    const client::Reply reply =
        client.call({api::group_scope(group), api::ReadGroup{.with_settlement = true}});
    if (reply.cause != client::Cause::kAnswered) continue;
    api::Settlement settlement = reply.as<api::GroupInfo>().settlement;
    if (settlement.settled || settlement.generation == Generation{}) return settlement;
    if (std::exchange(waits, true)) continue;
    fmt::print(stderr, "Settling with the other groups.\n");
    switch_the_others(admin, group);
  }
  throw std::runtime_error(
      fmt::format("group {} has been recovered, but does not sell yet: {}. It goes on settling by "
                  "itself. Run this again for its report",
                  group, what_it_waits_for(admin, group)));
}

// The group's own record tells of a loss, since the run that accepted it may have been cut short.
void report(GroupId group, const recovery::Plan& plan, const recovery::Outcome& outcome,
            const api::Settlement& last_loss) {
  const bool has_lost = last_loss.generation != Generation{};
  if (has_lost) {
    fmt::print("Group {} gave up sales when generation {} was founded with --accept-loss.\n", group,
               number(last_loss.generation));
  }
  for (const api::Finding& finding : last_loss.findings) fmt::print("{}\n", api::describe(finding));
  if (!outcome.founded)
    return fmt::print("Group {} already has a leader at those addresses.\n", group);
  std::string verdict = has_lost ? "Nothing has been lost since then" : "Nothing was lost";
  if (!outcome.has_witness) {
    verdict +=
        " from the machines that it has fenced. No other group can say whether an earlier "
        "--accept-loss has left those out";
  }
  if (outcome.lost_after) verdict = recovery::describe_loss(plan, outcome.lost_after);
  fmt::print("Group {} sells again, in generation {}. {}.\n", group, number(outcome.generation),
             verdict);
}

// A bad address, or a file that cannot be written, must show before the group has changed.
config::Group planned_group(const RecoverFlags& flags, const config::Group& listed) {
  config::Group planned = flags.addresses.empty() ? listed : config::group_of(flags.addresses);
  if (planned.names.size() != listed.names.size()) {
    throw std::runtime_error(fmt::format("group {} has {} places, so it needs as many addresses",
                                         *flags.group, listed.names.size()));
  }
  for (const std::string& name : planned.names) {
    if (name.size() <= Member::kMaxNameBytes) continue;
    throw std::runtime_error(
        fmt::format("a HOST:PORT has {} bytes, and a group can record at most {}", name.size(),
                    Member::kMaxNameBytes));
  }
  if (planned == listed) return planned;
  config::require_spread(planned);
  config::edit_cluster(flags.cluster.file, [&](config::Cluster trial) {
    trial.groups.at(*flags.group) = planned;
    config::validate(trial);
  });
  return planned;
}

void recover_group(const RecoverFlags& flags) {
  if (!flags.group) throw std::runtime_error("give --group, or --lend");
  const GroupId group = *flags.group;
  const config::Cluster file = config::load_cluster(flags.cluster.file);
  config::name_of(file, group, 0);
  const config::Group& listed = file.groups[group];
  const config::Group planned = planned_group(flags, listed);
  for (const std::string& name : flags.old) config::parse_name(name);
  if (!flags.from.empty()) config::parse_name(flags.from);

  admin::Client client(file,
                       config::load_keys(flags.cluster.key_folder(), config::Holder::kOperator));
  RealRecovererPorts ports(client, group);
  const recovery::Plan plan{.listed = listed.names,
                            .names = planned.names,
                            .others = flags.old,
                            .accept_loss = flags.accept_loss,
                            .from = flags.from,
                            .groups = file.groups.size(),
                            .in_place = flags.addresses.empty(),
                            .group = group,
                            .counted_groups = flags.group_count};
  const recovery::Outcome outcome = recovery::recover(plan, ports);
  if (planned != listed) {
    config::edit_cluster(flags.cluster.file,
                         [&](config::Cluster& now) { now.groups.at(group) = planned; });
    fmt::print("{} has the new addresses. Give it to every host now.\n", flags.cluster.file);
    warn_of_one_host(planned);
  }
  for (size_t place = 0; place < planned.names.size(); ++place) {
    if (!contains(outcome.absent, place)) continue;
    fmt::print("Replica {} is not ready. It joins once `tessera serve` runs at {}.\n", place,
               planned.names[place]);
  }
  if (outcome.switched) {
    fmt::print(
        "Group {} now has format {}, and cannot go back to an older release. Run `tessera upgrade "
        "finish`, since events move only between groups of one format.\n",
        group, kGenerationsFormat);
  }
  std::fflush(stdout);  // The settlement may wait for the operator to act on those lines.
  report(
      group, plan, outcome,
      outcome.generation == Generation{} ? api::Settlement{} : await_sales(flags.cluster, group));
}

}  // namespace

void add_recover(CLI::App& app, const admin::Build& build) {
  const auto flags = std::make_shared<RecoverFlags>();
  CLI::App& command = *app.add_subcommand(
      "recover", "Found a group anew from its best log: after a lost majority, or to move it cold");
  flags->cluster.add_to(command);
  CLI::Option* lend_flag = command.add_option(
      "--lend", flags->lend, "Only offer this stopped replica's data directory to a recovery");
  command.add_option("--marks", flags->marks, "With --lend: as for serve")->needs(lend_flag);
  command.add_option("--name", flags->name, "With --lend: as for serve")->needs(lend_flag);
  command.add_option("--listen", flags->listen, "With --lend: as for serve")->needs(lend_flag);
  for (CLI::Option* option :
       {command.add_option("-g,--group", flags->group, "The group"),
        command
            .add_option(
                "addresses", flags->addresses,
                "Its new places in order, as HOST:PORT[@ZONE],... (default: the listed ones)")
            ->delimiter(','),
        command
            .add_option("--old", flags->old, "Other machines that have its files, as HOST:PORT,...")
            ->delimiter(',')
            ->allow_extra_args(false),
        command.add_flag(
            "--accept-loss", flags->accept_loss,
            "Go on even if too few replicas can be fenced, and give up their last sales"),
        command
            .add_option("--group-count", flags->group_count,
                        "How many groups the cluster has ever had, if group 0 may have forgotten")
            ->check(CLI::Range(size_t{1}, size_t{config::kMaxGroups})),
        command.add_option("--from", flags->from,
                           "If there are two histories: the machine whose history is to stand")}) {
    option->excludes(lend_flag);
  }
  command.callback([flags, build] {
    if (flags->lend.empty()) return recover_group(*flags);
    lend(flags->cluster, flags->lend, flags->marks, flags->name, flags->listen, build);
  });
}

}  // namespace tessera::cli
