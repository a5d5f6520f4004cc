#include "tessera/compat/client/stranded_groups.h"

#include <fmt/format.h>

#include <thread>

#include "tessera/compat/client/older_groups.h"
#include "tessera/compat/client/origins.h"
#include "tessera/host/client/roster.h"

namespace tessera::client {
namespace {

constexpr Duration kLookGap = 100ms;
constexpr int kLooksForAClosure = 100;

// Group 0 gives a group's addresses with the place of an event that would be born there.
bool has_addresses_of(Client& client, GroupId group) {
  const api::EventId unborn = api::event_id(api::serial_of(UINT64_MAX), group);
  const Reply reply = client.call({.command = api::Locate{{unborn}}});
  const auto* located = reply.get<api::Located>();
  if (located == nullptr) throw std::runtime_error("group 0 does not answer. Repeat the command");
  return std::ranges::count(located->groups, group, &api::GroupNames::group) > 0;
}

bool is_listed(const config::Cluster& file, GroupId group) {
  return group < file.groups.size() && !file.groups[group].retired;
}

void require_switched(Client& client, GroupId group, GroupId enrolled) {
  static_assert(api::kNotesKeptFormat == api::kOriginFormat);
  const Reply reply =
      client.call({api::group_scope(group),
                   group == api::kHeir ? asking_about_origins() : asking_about_origins(0)});
  if (!reply.result) {
    throw std::runtime_error(fmt::format(
        "group {} does not answer, and every other group must, before one is written off", group));
  }
  if (!reply.is(api::Status::kInvalid)) return;
  throw std::runtime_error(
      fmt::format("an earlier `upgrade finish` has enrolled group {}, and only format 5 can undo "
                  "that. Run this release's `tessera upgrade finish`, and repeat the command",
                  enrolled));
}

void close_while_it_waits(Client& client, GroupId group) {
  const api::EventId scope = api::group_scope(group);
  for (int look = 0; look < kLooksForAClosure; ++look, std::this_thread::sleep_for(kLookGap)) {
    if (!client.call({scope, api::SetGroupState{api::GroupState::kRetiring}}).result) break;
    const Reply reply = client.call({scope, api::ReadGroup{}});
    const auto* info = reply.get<api::GroupInfo>();
    // In this order, since a group that has stopped waiting never waits again.
    if (info == nullptr || state_of(client, group) != api::GroupState::kWaiting) break;
    if (info->state == api::GroupState::kClosed) return;
  }
  throw std::runtime_error(
      fmt::format("group {} has just begun, or does not answer. Repeat the command", group));
}

}  // namespace

bool is_stranded(Client& client, const config::Cluster& file, const api::Roster& roster,
                 GroupId group) {
  return group != api::kHeir && std::ranges::count(roster.begun, group) > 0 &&
         std::ranges::count(roster.closed, group) == 0 && !has_addresses_of(client, group) &&
         (!is_listed(file, group) || !state_of(client, group, kBriefTimeout));
}

void write_off_stranded(Client& client, const config::Cluster& file, const api::Roster& roster,
                        GroupId absent) {
  for (size_t group = 0; group < std::max<size_t>(roster.count, file.groups.size()); ++group) {
    if (group == absent || roster.is_gone(group)) continue;
    if (is_listed(file, group)) {
      require_switched(client, group, absent);
    } else if (std::ranges::count(roster.closed, group) == 0) {
      throw std::runtime_error(
          fmt::format("this cluster file lacks group {}. Use the newest file", group));
    }
  }
  if (!has_had_events(client, file, roster, absent)) {
    const Reply reply =
        client.call({.command = api::WriteOffGroup{.group = absent, .is_stranded = true}});
    if (reply.outcome == Outcome::kDone) return;
    if (!reply.result) throw std::runtime_error("group 0 does not answer. Repeat the command");
  }
  throw std::runtime_error(fmt::format(
      "group {} may have events, or may take some, so it cannot be written off. Start it, and use "
      "the newest file",
      absent));
}

void write_off_enrolled(Client& client, GroupId waiting) {
  require_switched(client, api::kHeir, waiting);
  const bool closes = has_addresses_of(client, waiting);
  if (closes) close_while_it_waits(client, waiting);
  if (!send_write_off(client, api::kHeir,
                      {.group = waiting, .says_it_waits = true, .has_closed = closes}))
    throw std::runtime_error(fmt::format("group 0 refuses to write group {} off", waiting));
}

}  // namespace tessera::client
