#include "tessera/host/server/other_groups.h"

#include <fmt/format.h>

#include "tessera/host/client/client.h"

namespace tessera::server {
namespace {

// The next page of the events that have come to a group. Nothing if the group does not answer.
std::optional<api::GroupInfo> arrivals_in(client::Client& client, GroupId group, uint64_t after) {
  const client::Reply reply =
      client.call({.event = api::group_scope(group), .command = api::ReadGroup{after}});
  const auto* info = reply.get<api::GroupInfo>();
  return info != nullptr ? std::optional(*info) : std::nullopt;
}

std::runtime_error event_has_left(const api::Arrival& arrival) {
  return std::runtime_error(fmt::format(
      "evt_{} moved to group {} after these files end, so with them two groups could sell its "
      "seats. Use files that ran later: after a move of replicas, move the copies back. If all "
      "such files are lost, restore a backup",
      arrival.event, arrival.to));
}

std::runtime_error group_is_silent(GroupId group) {
  return std::runtime_error(fmt::format(
      "group {0} does not answer, and only it knows whether it has taken an event that these files "
      "would sell too. Start it, or use a cluster file with its present addresses. If it has not "
      "run since these files last did, add --stopped-groups {0}",
      group));
}

}  // namespace

void check_no_event_has_left(const Options& options, UnixMs log_time,
                             std::span<const GroupId> stopped) {
  const std::vector<config::Group>& groups = options.cluster.groups;
  if (groups.size() == 1) return;
  client::Client client(
      {.cluster = options.cluster, .keys = options.keys, .role = KeyKind::kOperator});
  // An event from a group that is not asked, such as one that has retired, may have come there
  // from this one.
  const auto is_asked = [&](size_t group) {
    return group != options.group && group < groups.size() && !groups[group].retired;
  };
  for (size_t group = 0; group < groups.size(); ++group) {
    if (!is_asked(group)) continue;
    for (uint64_t after = 0;;) {
      const std::optional<api::GroupInfo> info = arrivals_in(client, group, after);
      if (!info && std::ranges::count(stopped, group) == 0) throw group_is_silent(group);
      if (!info || info->page.empty()) break;
      for (const api::Arrival& arrival : info->page) {
        // Its floor is the log time at which the event stopped selling in its former group.
        if (arrival.floor > log_time && !is_asked(arrival.from)) throw event_has_left(arrival);
      }
      after = info->page.back().number;
    }
  }
}

}  // namespace tessera::server
