#include "tessera/host/client/roster.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace tessera::client {
namespace {

// Longer than a change of leader.
constexpr Duration kBriefTimeout = 3s;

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

api::Roster require_every_group(Client& client, const config::Cluster& file) {
  api::Roster roster = read_roster(client);
  compare(roster, file);
  return roster;
}

void require_every_group_heard_of(Client& client, const config::Cluster& file) {
  const Reply reply = client.call({.command = api::ReadGroup{}, .timeout = kBriefTimeout});
  if (const auto* info = reply.get<api::GroupInfo>()) compare(info->roster, file);
}

void claim_last_group(Client& client, const config::Cluster& grown) {
  const auto group = static_cast<GroupId>(grown.groups.size() - 1);
  const Reply reply = client.call({.command = api::ClaimGroup{{group, grown.groups[group].names}}});
  if (reply.outcome == Outcome::kDone) return;
  throw std::runtime_error(reply.result ? describe_lack(read_roster(client), group)
                                        : silence_of(reply));
}

}  // namespace tessera::client
