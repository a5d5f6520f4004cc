#include "tessera/host/client/roster.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "tessera/compat/client/older_groups.h"
#include "tessera/compat/client/stranded_groups.h"
#include "tessera/replication/wire/request.h"

namespace tessera::client {
namespace {

// Well over a change of leader.
constexpr Duration kWitnessTimeout = 10s;

std::string silence_of(const Reply& reply) {
  return fmt::format("group 0 does not answer ({}), and only it knows which groups there are{}{}",
                     name_of(reply.cause), reply.detail.empty() ? "" : ": ", reply.detail);
}

std::string describe_lack(const api::Roster& roster, size_t listed) {
  std::string text = fmt::format(
      "this cluster file is old: it lacks the cluster's group {}. Use the newest file", listed);
  if (roster.claimed && roster.claimed->group == listed) {
    text += fmt::format(". If no file has that group, finish adding it: tessera add-group {}",
                        fmt::join(roster.claimed->replicas, ","));
  } else if (std::ranges::count(roster.begun, listed) == 0) {
    text +=
        fmt::format(". If no file has that group, write it off: tessera group retire {}", listed);
  }
  return text;
}

// The other groups that must log a new one. Until the switch none does.
std::vector<GroupId> witnesses_of(Client& client, const config::Cluster& grown, uint8_t format) {
  if (format < api::kSettlementFormat) return {};
  const api::Roster roster = read_roster(client);
  std::vector<GroupId> groups = roster.begun;
  std::erase_if(groups, [&](GroupId group) {
    return group == api::kHeir || size_t{group} + 1 >= grown.groups.size() ||
           grown.groups[group].retired || roster.is_gone(group);
  });
  return groups;
}

void tell_witnesses(Client& client, const config::Cluster& grown, const api::ClaimGroup& claim) {
  for (const GroupId group : witnesses_of(client, grown, claim.format)) {
    const Reply reply = client.call({api::group_scope(group), claim});
    // One that has yet to switch refuses, and will not pass for a witness.
    if (reply.outcome == Outcome::kDone || reply.is(api::Status::kInvalid)) continue;
    throw std::runtime_error(fmt::format(
        "group {} must record the new group, but does not answer. Repeat the command with the same "
        "addresses",
        group));
  }
}

void compare(const api::Roster& roster, const config::Cluster& file) {
  if (roster.count > file.groups.size())
    throw std::runtime_error(describe_lack(roster, file.groups.size()));
}

}  // namespace

api::Roster read_roster(Client& client) {
  const Reply reply = client.call({.command = api::ReadGroup{}});
  const auto* info = reply.get<api::GroupInfo>();
  if (info == nullptr) throw std::runtime_error(silence_of(reply));
  return info->roster;
}

std::optional<api::GroupState> state_of(Client& client, GroupId group, Duration timeout) {
  const Reply reply =
      client.call({.event = api::group_scope(group), .command = api::Locate{}, .timeout = timeout});
  const auto* located = reply.get<api::Located>();
  return located != nullptr ? std::optional(located->state) : std::nullopt;
}

api::Roster require_every_group(Client& client, const config::Cluster& file) {
  api::Roster roster = read_roster(client);
  compare(roster, file);
  return roster;
}

void require_every_group_heard_of(Client& client, const config::Cluster& file) {
  const Reply reply = client.call({.command = api::ReadGroup{}, .timeout = kBriefTimeout});
  if (const auto* info = reply.get<api::GroupInfo>()) compare(info->roster, file);
}

void claim_last_group(Client& client, const config::Cluster& grown, uint8_t format,
                      bool was_listed) {
  const auto group = static_cast<GroupId>(grown.groups.size() - 1);
  api::ClaimGroup claim{{group, grown.groups[group].names}};
  claim.format = api::format_as_named(format);
  // A claim makes every cluster file old, so it is made only if the rest is likely to work.
  for (const GroupId witness : witnesses_of(client, grown, format)) {
    if (state_of(client, witness, kWitnessTimeout)) continue;
    throw std::runtime_error(fmt::format(
        "group {} must record the new group, but does not answer. Nothing has been changed",
        witness));
  }
  const Reply reply = client.call({.command = claim});
  if (reply.outcome == Outcome::kDone) return tell_witnesses(client, grown, claim);
  if (reply.is(api::Status::kInvalid))
    throw std::runtime_error("group 0 has just switched its format. Repeat the command");
  if (!reply.result) throw std::runtime_error(silence_of(reply));
  if (was_listed)
    throw std::runtime_error(
        fmt::format("group {} has these addresses, and has begun or been written off, so it cannot "
                    "be founded again",
                    group));
  throw std::runtime_error(describe_lack(read_roster(client), group));
}

bool send_write_off(Client& client, GroupId to, const api::WriteOffGroup& command) {
  const Reply reply = client.call({api::group_scope(to), command});
  if (reply.outcome == Outcome::kDone) return true;
  if (reply.is(api::Status::kInvalid)) return false;
  throw std::runtime_error(
      reply.is(api::Status::kNameTaken)
          ? fmt::format("group {} has just begun. Repeat the command", command.group)
          : fmt::format("group {} does not answer. Repeat the command", to));
}

size_t write_off(Client& client, const config::Cluster& file, GroupId absent, bool accept_loss) {
  const api::Roster roster = read_roster(client);
  if (is_stranded(client, file, roster, absent)) {
    write_off_stranded(client, file, roster, absent);
    return 0;
  }
  for (const GroupId group : roster.begun) {
    if ((group < file.groups.size() && !file.groups[group].retired) || roster.is_gone(group))
      continue;
    throw std::runtime_error(fmt::format(
        "group {} has run, but this cluster file lacks its addresses. Use the newest file", group));
  }
  const bool is_known = absent < std::max<size_t>(roster.count, file.groups.size());
  if (std::ranges::count(roster.begun, absent) > 0 && !roster.is_gone(absent) &&
      state_of(client, absent, kBriefTimeout) == api::GroupState::kWaiting) {
    write_off_enrolled(client, absent);
    return 0;
  }
  if (is_known && !roster.is_gone(absent)) {
    // It has never sold if group 0's record or its own word says that it waits to be accepted.
    if (send_write_off(client, api::kHeir, {.group = absent, .only_if_it_waits = true})) return 0;
    if (state_of(client, absent, kBriefTimeout) == api::GroupState::kWaiting &&
        send_write_off(client, api::kHeir, {absent}))
      return 0;
  }
  return write_off_older(client, file, roster, absent, accept_loss);
}

}  // namespace tessera::client
