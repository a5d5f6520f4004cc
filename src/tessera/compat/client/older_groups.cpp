#include "tessera/compat/client/older_groups.h"

#include <fmt/format.h>

#include "tessera/compat/client/stranded_groups.h"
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

// What the other groups know of the events of one that is absent.
struct Inquest {
  GroupId absent = 0;
  std::vector<GroupId> witnesses;
  std::vector<GroupId> also_absent;  // Group 0 has not heard from these either.
  std::vector<api::WriteOffGroup> parts;
  // These three are live events.
  std::vector<api::EventEntry> lost;       // They were last seen in the absent group.
  std::vector<api::EventEntry> untraced;   // They may have gone there from one that is also absent.
  std::vector<api::EventEntry> emigrants;  // They have left it, and group 0 has no record of that.
};

void find_witnesses(Client& client, const config::Cluster& file, const api::Roster& roster,
                    Inquest& inquest) {
  size_t known = file.groups.size();
  for (size_t group = 0; group < file.groups.size(); ++group) {
    if (group == inquest.absent || file.groups[group].retired || roster.is_gone(group)) continue;
    const bool has_run = group == api::kHeir || std::ranges::count(roster.begun, group) > 0;
    if (!has_run && !state_of(client, group, kBriefTimeout)) {
      inquest.also_absent.push_back(group);
      continue;
    }
    inquest.witnesses.push_back(group);
    known =
        std::max<size_t>(known, ask<api::GroupInfo>(client, group, api::ReadGroup{}).roster.count);
  }
  if (inquest.absent >= known)
    throw std::runtime_error(fmt::format("the cluster has no group {}", inquest.absent));
}

void trace(const api::EventEntry& entry, size_t index,
           const std::map<GroupId, api::Located>& reports, Inquest& inquest) {
  const GroupId absent = inquest.absent;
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
  const auto [at_first_hand, epoch, home] = best;
  if (concerned) inquest.parts.back().traces.push_back({entry.event, epoch, home});
  if (entry.retired) return;
  if (home == absent) {
    inquest.lost.push_back(entry);
  } else if (std::ranges::count(inquest.also_absent, home) > 0) {
    inquest.untraced.push_back(entry);
  }
  if (home != absent && reports.at(api::kHeir).places.at(index) == api::Elsewhere{absent})
    inquest.emigrants.push_back(entry);
}

Inquest inquire(Client& client, const config::Cluster& file, const api::Roster& roster,
                GroupId absent) {
  Inquest inquest{absent};
  find_witnesses(client, file, roster, inquest);
  for (api::EventId after = 0;;) {
    const auto page = ask<api::EventPage>(client, api::kHeir, api::ListEvents{after}).events;
    inquest.parts.push_back({absent, {}, page.empty()});
    if (page.empty()) return inquest;
    after = page.back().event;
    api::Locate question;
    for (const api::EventEntry& entry : page) question.events.push_back(entry.event);
    std::map<GroupId, api::Located> reports;
    for (const GroupId group : inquest.witnesses)
      reports[group] = ask<api::Located>(client, group, question);
    for (size_t i = 0; i < page.size(); ++i) trace(page[i], i, reports, inquest);
  }
}

void require_no_loss(const Inquest& inquest, const api::Roster& roster) {
  if (has_returned(roster, inquest.absent)) {
    throw std::runtime_error(fmt::format(
        "group {} has run since it was written off, and may have orders that no backup holds. "
        "With a cluster file that lists it, export and archive its events. If it no longer "
        "exists, --accept-loss writes it off again",
        inquest.absent));
  }
  if (const auto& lost = inquest.lost; !lost.empty()) {
    throw std::runtime_error(fmt::format(
        "group {} cannot be reached, and has {} live event{}, such as {:?}. Start it, or use a "
        "cluster file that has it. If it no longer exists, --accept-loss archives its events, "
        "whose orders are then lost",
        inquest.absent, lost.size(), lost.size() > 1 ? "s" : "", lost.front().name));
  }
  if (!inquest.untraced.empty()) {
    throw std::runtime_error(fmt::format(
        "{:?} may have moved to group {} from a group that does not answer either. Start that "
        "one. If neither exists any more, use --accept-loss",
        inquest.untraced.front().name, inquest.absent));
  }
}

// From format 4 on, group 0 takes a write-off's parts only after one entry has closed the group.
// That entry lets group 0 create anew each live event of that group of which it has no record.
void close_first(Client& client, const Inquest& inquest) {
  if (!inquest.emigrants.empty()) {
    throw std::runtime_error(fmt::format(
        "group 0 does not know that {:?} has left group {}. First run: tessera event move evt_{} "
        "--to 0",
        inquest.emigrants.front().name, inquest.absent, inquest.emigrants.front().event));
  }
  for (const api::EventEntry& entry : inquest.lost)
    ask<api::Status>(client, api::kHeir, api::RetireEvent{entry.event});
  send_write_off(client, api::kHeir, {inquest.absent});
}

void send_parts(Client& client, const Inquest& inquest) {
  // Nothing is archived until no other group would let it in.
  for (const api::WriteOffGroup& part : inquest.parts) {
    if (std::ranges::count(part.traces, inquest.absent, &Trace::group) == 0) continue;
    for (const GroupId group : inquest.witnesses) {
      if (group != api::kHeir) send_write_off(client, group, part);
    }
  }
  for (const api::WriteOffGroup& part : inquest.parts) send_write_off(client, api::kHeir, part);
}

api::Roster require_all_but_the_stranded(Client& client, const config::Cluster& file) {
  api::Roster roster = read_roster(client);
  for (size_t group = file.groups.size(); group < roster.count; ++group) {
    if (!is_stranded(client, file, roster, group)) return require_every_group(client, file);
  }
  return roster;
}

}  // namespace

Enrolled enrol_older_groups(Client& client, const config::Cluster& file) {
  const api::Roster roster = require_all_but_the_stranded(client, file);
  const auto listed = static_cast<GroupId>(file.groups.size());
  const auto unaccounted = [](GroupId group) {
    return std::runtime_error(fmt::format(
        "this cluster file lacks group {0}, which has not retired. Use the newest file. If no file "
        "has that group, write it off: tessera group retire {0}",
        group));
  };
  const GroupId count = std::max(listed, roster.count);
  Enrolled enrolled;
  for (GroupId group = 0; group < count; ++group) {
    // It can be written off only once the others have switched.
    if (group >= listed || is_stranded(client, file, roster, group)) {
      enrolled.stranded = group;
      continue;
    }
    if (file.groups[group].retired && std::ranges::count(roster.closed, group) == 0)
      throw unaccounted(group);
    if (file.groups[group].retired || roster.is_gone(group)) continue;
    const std::optional<api::GroupState> state = state_of(client, group);
    const Reply reply = state ? client.call({api::group_scope(group), api::ReadGroup{}}) : Reply{};
    const auto* info = reply.get<api::GroupInfo>();
    if (info == nullptr) {
      throw std::runtime_error(fmt::format(
          "group {0} does not answer. Start it, or if it is not there, write it off: tessera group "
          "retire {0}",
          group));
    }
    if (info->roster.count > count) throw unaccounted(count);
    enrolled.live.push_back(group);
    // It asks group 0 itself, and until then it must stay possible to write it off.
    if (state == api::GroupState::kWaiting) continue;
    const api::NoteGroups note{group, listed, info->state < api::GroupState::kClosed};
    if (!client.call({.command = note}).result)
      throw std::runtime_error("group 0 does not answer. Repeat the command");
  }
  // If one was written off meanwhile, its note has counted as its return.
  require_none_returned(require_all_but_the_stranded(client, file));
  return enrolled;
}

bool has_had_events(Client& client, const config::Cluster& file, const api::Roster& roster,
                    GroupId absent) {
  return std::ranges::any_of(inquire(client, file, roster, absent).parts,
                             [](const api::WriteOffGroup& part) { return !part.traces.empty(); });
}

void require_none_returned(const api::Roster& roster) {
  for (const GroupId group : roster.written_off) {
    if (!has_returned(roster, group)) continue;
    throw std::runtime_error(fmt::format(
        "group {0} was written off, but has started since and has not retired, so it may have "
        "orders that a backup would lack. With a cluster file that lists it, pause, export and "
        "archive any events of its own, and then run: tessera group retire {0}. If it is gone "
        "again: tessera group retire {0} --accept-loss",
        group));
  }
}

size_t write_off_older(Client& client, const config::Cluster& file, const api::Roster& roster,
                       GroupId absent, bool accept_loss) {
  // An empty part changes nothing. It throws if the group has begun, before any ban is stored.
  const bool takes_parts = send_write_off(client, api::kHeir, {.group = absent, .last = false});
  const Inquest inquest = inquire(client, file, roster, absent);
  if (!accept_loss) {
    require_no_loss(inquest, roster);
    // To do it again would forget a return that group 0 has only just heard of.
    if (std::ranges::count(roster.written_off, absent) > 0) return 0;
  }
  if (!takes_parts) close_first(client, inquest);
  send_parts(client, inquest);
  // A group that only the operator and group 0 cannot reach may have taken an event in meanwhile.
  if (const Inquest again = inquire(client, file, roster, absent); !again.lost.empty()) {
    throw std::runtime_error(fmt::format(
        "{:?} has just moved to group {}, which therefore runs. Move the event out, switch that "
        "group's machines off, and repeat the command",
        again.lost.front().name, absent));
  }
  return inquest.lost.size();
}

}  // namespace tessera::client
