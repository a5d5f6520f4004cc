// tessera event move, where, pin and unpin; tessera group drain, open and retire
#include "tessera/frontends/cli/placement.h"

#include <fmt/core.h>

#include <thread>

#include "tessera/compat/client/stranded_groups.h"
#include "tessera/frontends/cli/commands.h"
#include "tessera/frontends/cli/replacements.h"
#include "tessera/frontends/cli/sale_session.h"
#include "tessera/host/admin/client.h"
#include "tessera/host/client/roster.h"
#include "tessera/host/net/poll.h"

namespace tessera::cli {
namespace {

using api::GroupState;
using Kind = SaleSession::Kind;

constexpr Duration kLookGap = 50ms;
// Then the work goes on without the command.
constexpr Duration kStuckAfter = 30s;
constexpr Duration kAcceptancePatience = 5s;
// For followers to apply what their leader has.
constexpr Duration kDismissalPatience = 3s;
constexpr Duration kDeletionPatience = 10s;
constexpr Duration kDeletionRound = 1s;

client::Reply ask(SaleSession& session, api::Command command) {
  return session.require_done(session.client().call(
      {.event = session.event(), .command = std::move(command), .timeout = session.timeout()}));
}

struct MoveFlags {
  GroupId to = 0;
  bool pin = false;
  bool no_wait = false;
};

void move_event(SaleSession& session, const MoveFlags& flags) {
  const config::Cluster cluster = config::load_cluster(session.cluster_file());
  if (flags.to >= cluster.groups.size()) {
    session.refuse(api::Status::kInvalid,
                   fmt::format("the cluster file has no group {}", flags.to));
  }
  if (cluster.groups[flags.to].retired) {
    session.refuse(api::Status::kGroupClosed, fmt::format("group {} has been retired", flags.to));
  }
  client::Reply reply = ask(session, api::MoveEvent{.to = flags.to, .pin = flags.pin});
  const auto placement = [&] { return reply.as<api::Placement>(); };
  while (placement().bound_for == flags.to && !flags.no_wait) {
    std::this_thread::sleep_for(kLookGap);
    client::Reply next = session.client().call(
        {.event = session.event(), .command = api::ReadPlacement{}, .timeout = session.timeout()});
    if (!next.result) next.outcome = client::Outcome::kUnknown;
    reply = session.require_done(std::move(next));
  }
  if (placement().group == flags.to || placement().bound_for == flags.to)
    return session.print(reply);
  session.fail(false, "not_moved",
               placement().problem == api::MoveProblem::kNone ? "Another move took its place"
                                                              : "The move was undone",
               session.to_json(reply));
}

struct GroupFlags {
  ClusterFlags cluster;
  GroupId group = 0;
  bool no_wait = false;
  bool accept_loss = false;
};

class GroupSession {
 public:
  explicit GroupSession(const GroupFlags& flags)
      : group_(flags.group),
        client_(client::load_options(flags.cluster.file, KeyKind::kOperator,
                                     flags.cluster.key_folder())) {}

  client::Client& client() { return client_; }
  // Whether it answers, and group 0 has accepted it or does so in a moment.
  bool runs() {
    for (const Instant end = net::now() + kAcceptancePatience; net::now() < end;
         std::this_thread::sleep_for(kLookGap)) {
      const client::Reply reply = client_.call({api::group_scope(group_), api::Locate{}});
      const auto* located = reply.get<api::Located>();
      if (located == nullptr || located->state != GroupState::kWaiting) return located != nullptr;
    }
    return false;
  }
  void set(GroupState state) { call(api::SetGroupState{state}); }

  // Until the group is retired, or for kDraining until it is empty.
  void await(GroupState state) {
    Instant progressed = net::now();
    bool forgiven = false;  // A failed move, since an event last left.
    for (api::GroupInfo last;; std::this_thread::sleep_for(kLookGap)) {
      const api::GroupInfo info = call(api::ReadGroup{}).as<api::GroupInfo>();
      if (info.state == GroupState::kRetired ||
          (state == GroupState::kDraining && info.events == 0))
        return;
      if (info.state < state)
        throw std::runtime_error(
            fmt::format("group {} has been made {} again", group_, name_of(info.state)));
      if (info.events > 0 && info.events == info.pinned) {
        throw std::runtime_error(fmt::format(
            "group {} still has {} pinned events. Move or unpin them; it stays {} meanwhile",
            group_, info.pinned, name_of(info.state)));
      }
      const bool backup = info.problem == api::MoveProblem::kBackup;
      if (backup && last.problem != info.problem)
        fmt::print(stderr, "A backup is under way. Events leave group {} once it ends.\n", group_);
      if (info.events != last.events || info.state != last.state || info.moving > 0 || backup)
        progressed = net::now();
      forgiven &= info.events == last.events;
      if (net::now() > progressed + kStuckAfter) {
        if (std::exchange(forgiven, true) || !moves_again(info))
          throw std::runtime_error(explain(info));
        progressed = net::now();
      }
      last = info;
    }
  }

 private:
  client::Reply call(api::Command command) {
    client::Reply reply = client_.call({api::group_scope(group_), std::move(command)});
    if (reply.outcome == client::Outcome::kDone) return reply;
    if (!reply.result) throw std::runtime_error(fmt::format("group {} does not answer", group_));
    throw std::runtime_error(
        reply.detail.empty() ? fmt::format("group {} has closed for good", group_) : reply.detail);
  }

  // After a move has failed, a group counts none as under way until its state is set again.
  bool moves_again(const api::GroupInfo& info) {
    if (info.problem == api::MoveProblem::kNone || info.state > GroupState::kRetiring) return false;
    set(info.state);
    return call(api::ReadGroup{}).as<api::GroupInfo>().moving > 0;
  }

  [[nodiscard]] std::string explain(const api::GroupInfo& info) const {
    const std::string why =
        info.problem != api::MoveProblem::kNone
            ? fmt::format("The last move was undone because {}", meaning_of(info.problem))
            : "That needs group 0, and another open group";
    return fmt::format("group {} is {} and keeps trying, but still has {} events. {}", group_,
                       name_of(info.state), info.events, why);
  }

  GroupId group_;
  client::Client client_;
};

// Also checks that the file has the group.
bool others_exist(const config::Cluster& cluster, GroupId group) {
  config::name_of(cluster, group, 0);
  return std::ranges::count(cluster.groups, false, &config::Group::retired) > 1;
}

void drain(const GroupFlags& flags) {
  if (!others_exist(config::load_cluster(flags.cluster.file), flags.group)) {
    throw std::runtime_error("there is no other group to take its events");
  }
  GroupSession session(flags);
  session.set(GroupState::kDraining);
  if (!flags.no_wait) session.await(GroupState::kDraining);
  fmt::print("Group {} {}, and takes none until: tessera group open {}\n", flags.group,
             flags.no_wait ? "is giving up its events" : "has no events", flags.group);
}

void write_off(const GroupFlags& flags, GroupSession& session) {
  size_t lost = 0;
  config::edit_cluster(flags.cluster.file, [&](config::Cluster& cluster) {
    lost = client::write_off(session.client(), cluster, flags.group, flags.accept_loss);
    if (flags.group == cluster.groups.size()) cluster.groups.emplace_back();
    cluster.groups.at(flags.group) = {.retired = true};
  });
  fmt::print(
      "Group 0 has never heard from group {}, so it is written off, with {} live events.\n"
      "{} says that it is retired. Give that file to every host.\n",
      flags.group, lost, flags.cluster.file);
}

// Asks each replica again until `settles` takes its answer. Returns those for which it never did.
template <class R>
std::vector<admin::Target> ask_until(admin::Client& admin, std::vector<admin::Target> left,
                                     Duration patience, const auto& settles) {
  for (const Instant deadline = net::now() + patience; !left.empty() && net::now() < deadline;
       std::this_thread::sleep_for(kLookGap)) {
    const auto answers = admin.call_all(left, R{});
    for (size_t i = left.size(); i-- > 0;) {
      if (answers[i].value && settles(left[i], *answers[i].value)) left.erase(left.begin() + i);
    }
  }
  return left;
}

// Has the replicas of a group that has retired delete their files, and says which have not.
void dismiss(const GroupFlags& flags, const config::Cluster& cluster, GroupSession& session) {
  using Files = admin::DeleteFiles::Answer;
  admin::Client admin(cluster,
                      config::load_keys(flags.cluster.key_folder(), config::Holder::kOperator));
  const auto warn = [&](admin::Target target, std::string_view what) {
    fmt::print(stderr, "Warning: {} {}.\n", config::name_of(cluster, target.group, target.replica),
               what);
  };
  std::vector<admin::Target> unconfirmed;
  const auto absent = ask_until<admin::Dismiss>(
      admin, admin.targets(flags.group), kDismissalPatience,
      [&](admin::Target target, admin::SetAside set_aside) {
        if (set_aside != admin::SetAside::kNone) {
          warn(target,
               "keeps its set-aside folder, which may hold orders that the group lacked. Settle "
               "those before you delete it");
        }
        unconfirmed.push_back(target);
        return true;
      });
  bool told = false;
  for (Instant until = net::now() + kDeletionPatience;
       !unconfirmed.empty() && net::now() < until;) {
    bool backup = false;
    unconfirmed = ask_until<admin::DeleteFiles>(admin, unconfirmed, kDeletionRound,
                                                [&](admin::Target /*target*/, Files files) {
                                                  backup |= files == Files::kAfterBackup;
                                                  return files == Files::kDone;
                                                });
    if (!backup || unconfirmed.empty()) continue;
    if (!std::exchange(told, true))
      fmt::print(stderr, "A backup is under way, and needs group {} until it ends.\n", flags.group);
    // A dead backup's lease lapses by log time, which stands still in an idle group.
    if (session.runs()) until = net::now() + kDeletionPatience;
  }
  unconfirmed.insert(unconfirmed.end(), absent.begin(), absent.end());
  for (const admin::Target target : unconfirmed) {
    warn(target,
         "did not confirm. Delete its data directory and its mark, unless it has diverged or has a "
         "set-aside folder");
  }
}

void retire(const GroupFlags& flags) {
  if (flags.group == api::kHeir) {
    throw std::runtime_error("group 0 has the catalogue, so it can be drained but not retired");
  }
  record_missed_replacements(flags.cluster, flags.group);
  const config::Cluster before = config::load_cluster(flags.cluster.file);
  GroupSession session(flags);
  const api::Roster roster = client::read_roster(session.client());
  const bool listed = flags.group < before.groups.size();
  const bool marked = listed && before.groups[flags.group].retired;
  // One that was written off may have come back, taken events in, and gone again.
  const bool written_off = std::ranges::count(roster.written_off, flags.group) > 0;
  if (!marked || written_off || std::ranges::count(roster.closed, flags.group) == 0) {
    if (flags.group <= before.groups.size() &&
        client::is_stranded(session.client(), before, roster, flags.group))
      return write_off(flags, session);
    // Release 0.3.0's `upgrade finish` recorded groups as begun that still waited.
    const bool has_run = !written_off && std::ranges::count(roster.begun, flags.group) > 0 &&
                         (!listed || marked ||
                          client::state_of(session.client(), flags.group, client::kBriefTimeout) !=
                              GroupState::kWaiting);
    if (flags.group > before.groups.size() || (!listed && has_run)) {
      client::require_every_group(session.client(), before);
      config::name_of(before, flags.group, 0);
    }
    if (!listed || marked || (!has_run && !session.runs())) return write_off(flags, session);
    // The file is to be given to every host. Its lock waits out an add-group.
    config::edit_cluster(flags.cluster.file, [&](const config::Cluster& cluster) {
      client::require_every_group(session.client(), cluster);
    });
    // With its whole bequest in group 0, it may have been stopped already.
    if (std::ranges::count(roster.inherited, flags.group) == 0) {
      session.set(GroupState::kRetiring);
      if (written_off)
        fmt::print(stderr, "It was written off. Its events stay until you archive them.\n");
      session.await(GroupState::kRetiring);
    }
    dismiss(flags, before, session);
    config::edit_cluster(flags.cluster.file, [&](config::Cluster& cluster) {
      cluster.groups.at(flags.group) = {.retired = true};
    });
  }
  fmt::print(
      "Group {} is retired, and {} says so.\nEach replica deletes its log and its state, which "
      "hold "
      "payloads that no erasure would reach.\nGive that file to every host, then stop the group's "
      "replicas.\n",
      flags.group, flags.cluster.file);
}

}  // namespace

void add_event_placement(CLI::App& event) {
  const auto flags = std::make_shared<MoveFlags>();
  CLI::App& move = SaleSession::add(event, "move", "Move it to another group, while it sells",
                                    Kind::kPlain, KeyKind::kOperator,
                                    [=](SaleSession& session) { move_event(session, *flags); });
  move.add_option("--to", flags->to, "The group")->required();
  move.add_flag("--pin", flags->pin, "Keep the balancer from moving it on");
  move.add_flag("--no-wait", flags->no_wait, "Only start the move");
  const auto add = [&](const char* name, const char* help, const api::Command& command) {
    SaleSession::add(event, name, help, Kind::kPlain, KeyKind::kOperator,
                     [command](SaleSession& session) { session.print(ask(session, command)); });
  };
  add("where", "Show its group, and any move under way", api::ReadPlacement{});
  add("pin", "Keep the balancer from moving it", api::PinEvent{true});
  add("unpin", "Let the balancer move it", api::PinEvent{false});
}

void add_group_commands(CLI::App& app) {
  const auto flags = std::make_shared<GroupFlags>();
  CLI::App& group =
      *app.add_subcommand("group", "Empty a group while it sells")->require_subcommand(1);
  const auto add = [&](const char* name, const char* help, void (*action)(const GroupFlags&)) {
    CLI::App* command = group.add_subcommand(name, help)->callback([=] { action(*flags); });
    command->add_option("group", flags->group, "Its number")->required();
    flags->cluster.add_to(*command);
    return command;
  };
  add("drain", "Move its events to the others, and give it no more", drain)
      ->add_flag("--no-wait", flags->no_wait, "Only start");
  add("open", "Let a drained group take events again", [](const GroupFlags& given) {
    GroupSession session(given);
    session.set(GroupState::kOpen);
    fmt::print("Group {} takes {}.\n", given.group,
               session.runs() ? "events" : "no events until group 0 has accepted it");
  });
  add("retire", "Drain it, and take it out of the cluster for good", retire)
      ->add_flag(
          "--accept-loss", flags->accept_loss,
          "If a group that may have sold no longer exists, archive the events that were in it");
}

}  // namespace tessera::cli
