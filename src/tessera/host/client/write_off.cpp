#include "tessera/host/client/write_off.h"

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

std::runtime_error has_run(GroupId group) {
  return std::runtime_error(fmt::format(
      "group {} has run, but this cluster file lacks its addresses. Use the newest file", group));
}

// The groups that can say where events are.
std::vector<GroupId> witnesses(Client& client, const config::Cluster& file,
                               const api::Roster& roster, GroupId absent) {
  const auto is_listed = [&](GroupId group) {
    return group < file.groups.size() && !file.groups[group].retired;
  };
  for (const GroupId group : roster.begun) {
    if (!is_listed(group) && !roster.is_gone(group)) throw has_run(group);
  }
  std::vector<GroupId> groups;
  size_t known = file.groups.size();
  for (size_t group = 0; group < file.groups.size(); ++group) {
    if (group == absent || !is_listed(group) || roster.is_gone(group)) continue;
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

size_t write_off(Client& client, const config::Cluster& file, GroupId absent, bool accept_loss) {
  const api::Roster roster = read_roster(client);
  const std::vector<GroupId> groups = witnesses(client, file, roster, absent);
  // Group 0 would refuse, but only after the others had shut its events out.
  if (std::ranges::count(roster.begun, absent) > 0 && !roster.has_returned(absent))
    throw std::runtime_error(fmt::format("group {} has just begun. Repeat the command", absent));
  if (roster.has_returned(absent) && !accept_loss) {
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
  const auto tell = [&](GroupId group, const api::WriteOffGroup& part) {
    const Reply reply = client.call({api::group_scope(group), part});
    if (reply.outcome == Outcome::kDone) return;
    throw std::runtime_error(
        reply.is(api::Status::kNameTaken)
            ? fmt::format("group {} has just begun. Repeat the command", absent)
            : fmt::format("group {} does not answer. Repeat the command", group));
  };
  // Nothing is archived until no other group would let it in.
  for (const api::WriteOffGroup& part : parts) {
    if (std::ranges::count(part.traces, absent, &Trace::group) == 0) continue;
    for (const GroupId group : groups) {
      if (group != api::kHeir) tell(group, part);
    }
  }
  for (const api::WriteOffGroup& part : parts) tell(api::kHeir, part);
  return lost.size();
}

}  // namespace tessera::client
