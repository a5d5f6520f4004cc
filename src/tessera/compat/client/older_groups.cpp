#include "tessera/compat/client/older_groups.h"

#include <fmt/format.h>

#include "tessera/host/client/roster.h"

namespace tessera::client {
namespace {

using Trace = api::WriteOffGroup::Trace;

template <class T>
T ask(Client& client, GroupId group, api::Command command) {
  const Reply reply = client.call({api::group_scope(group), std::move(command)});
  if (const T* result = reply.get<T>()) return *result;
  throw std::runtime_error(fmt::format(
      "group {} does not answer, and every other group must, before one is written off", group));
}

bool has_returned(const api::Roster& roster, GroupId group) {
  return std::ranges::count(roster.written_off, group) > 0 &&
         std::ranges::count(roster.begun, group) > 0;
}

// The groups that can say where events are.
std::vector<GroupId> witnesses(Client& client, const config::Cluster& file,
                               const api::Roster& roster, GroupId absent) {
  std::vector<GroupId> groups;
  size_t known = file.groups.size();
  for (size_t group = 0; group < file.groups.size(); ++group) {
    if (group == absent || file.groups[group].retired || roster.is_gone(group)) continue;
    groups.push_back(group);
    known =
        std::max<size_t>(known, ask<api::GroupInfo>(client, group, api::ReadGroup{}).roster.count);
  }
  if (absent >= known) throw std::runtime_error(fmt::format("the cluster has no group {}", absent));
  return groups;
}

// Nothing if the event has nothing to do with `absent`.
std::optional<Trace> trace(const api::EventEntry& entry, size_t index,
                           const std::map<GroupId, api::Located>& reports, GroupId absent) {
  bool concerned = api::group_of(entry.event) == absent;
  // A group that has the event outweighs all hearsay.
  std::tuple<bool, uint64_t, GroupId> best;
  for (const auto& [group, report] : reports) {
    const api::Elsewhere place = report.places.at(index);
    if (place.group == absent && place.underway) {
      throw std::runtime_error(fmt::format(
          "{:?} is frozen on its way to group {}, which may be selling it. Bring that group back, "
          "or restore a backup",
          entry.name, absent));
    }
    concerned |= place.group == absent;
    best = std::max(best, {place.group == group || place.underway, place.epoch, place.group});
  }
  if (!concerned) return std::nullopt;
  return Trace{entry.event, std::get<1>(best), std::get<2>(best)};
}

}  // namespace

std::vector<GroupId> enrol_older_groups(Client& client, const config::Cluster& file) {
  const api::Roster roster = require_every_group(client, file);
  const auto listed = static_cast<GroupId>(file.groups.size());
  const auto unaccounted = [](GroupId group) {
    return std::runtime_error(fmt::format(
        "this cluster file lacks group {0}, which has not retired. Use the newest file. If no file "
        "has that group, write it off: tessera group retire {0}",
        group));
  };
  std::vector<GroupId> live;
  for (GroupId group = 0; group < listed; ++group) {
    if (file.groups[group].retired && std::ranges::count(roster.closed, group) == 0)
      throw unaccounted(group);
    if (file.groups[group].retired || roster.is_gone(group)) continue;
    const Reply reply = client.call({api::group_scope(group), api::ReadGroup{}});
    const auto* info = reply.get<api::GroupInfo>();
    if (info == nullptr) {
      throw std::runtime_error(fmt::format(
          "group {0} does not answer. Start it, or if it is not there, write it off: tessera group "
          "retire {0}",
          group));
    }
    if (info->roster.count > listed) throw unaccounted(listed);
    const api::NoteGroups note{group, listed, info->state < api::GroupState::kClosed};
    if (!client.call({.command = note}).result)
      throw std::runtime_error("group 0 does not answer. Repeat the command");
    live.push_back(group);
  }
  // If one was written off meanwhile, its note has counted as its return.
  require_none_returned(require_every_group(client, file));
  return live;
}

void require_none_returned(const api::Roster& roster) {
  for (const GroupId group : roster.written_off) {
    if (!has_returned(roster, group)) continue;
    throw std::runtime_error(fmt::format(
        "group {0} was written off, but has started since and has not retired, so it may have "
        "orders that a backup would lack. With a cluster file that lists it, pause, export and "
        "archive its events. If it is gone again: tessera group retire {0} --accept-loss",
        group));
  }
}

std::optional<size_t> write_off_older(Client& client, const config::Cluster& file,
                                      const api::Roster& roster, GroupId absent, bool accept_loss) {
  // An empty part changes nothing. It fails if the group has begun, before any ban is stored.
  if (!send_write_off(client, api::kHeir, {.group = absent, .last = false})) return std::nullopt;
  const std::vector<GroupId> groups = witnesses(client, file, roster, absent);
  if (has_returned(roster, absent) && !accept_loss) {
    throw std::runtime_error(fmt::format(
        "group {} has run since it was written off, and may have orders that no backup holds. "
        "With a cluster file that lists it, export and archive its events. If it no longer "
        "exists, --accept-loss writes it off again",
        absent));
  }
  std::vector<api::WriteOffGroup> parts;
  std::vector<std::string> lost;
  for (api::EventId after = 0;;) {
    const auto page = ask<api::EventPage>(client, api::kHeir, api::ListEvents{after}).events;
    api::WriteOffGroup& part = parts.emplace_back(api::WriteOffGroup{absent, {}, page.empty()});
    if (page.empty()) break;
    after = page.back().event;
    api::Locate question;
    for (const api::EventEntry& entry : page) question.events.push_back(entry.event);
    std::map<GroupId, api::Located> reports;
    for (const GroupId group : groups) reports[group] = ask<api::Located>(client, group, question);
    for (size_t i = 0; i < page.size(); ++i) {
      const std::optional<Trace> found = trace(page[i], i, reports, absent);
      if (!found) continue;
      part.traces.push_back(*found);
      if (found->group == absent && !page[i].retired) lost.push_back(page[i].name);
    }
  }
  if (!lost.empty() && !accept_loss) {
    throw std::runtime_error(fmt::format(
        "group {} cannot be reached, and has {} live event{}, such as {:?}. Start it, or use a "
        "cluster file that has it. If it no longer exists, --accept-loss archives its events, "
        "whose orders are then lost",
        absent, lost.size(), lost.size() > 1 ? "s" : "", lost.front()));
  }
  // To do it again would forget a return that group 0 has only just heard of.
  if (std::ranges::count(roster.written_off, absent) > 0 && !accept_loss) return 0;
  // Nothing is archived until no other group would let it in.
  for (const api::WriteOffGroup& part : parts) {
    if (std::ranges::count(part.traces, absent, &Trace::group) == 0) continue;
    for (const GroupId group : groups) {
      if (group != api::kHeir) send_write_off(client, group, part);
    }
  }
  for (const api::WriteOffGroup& part : parts) send_write_off(client, api::kHeir, part);
  return lost.size();
}

}  // namespace tessera::client
