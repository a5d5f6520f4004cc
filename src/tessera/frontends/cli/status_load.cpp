#include "tessera/frontends/cli/status_load.h"

#include <fmt/core.h>

#include <boost/json/serialize.hpp>
#include <cmath>

#include "tessera/frontends/cli/terminal.h"
#include "tessera/host/client/embedded_client.h"
#include "tessera/host/net/poll.h"
#include "tessera/tickets/json/scalars.h"

namespace tessera::cli {
namespace {

constexpr Duration kNamesTimeout = 300ms;
constexpr size_t kEventsPrinted = 10;

void add_names(json::Array& groups, const ClusterFlags& flags) {
  std::optional<client::EmbeddedClient> client;
  for (json::Value& group : groups) {
    for (json::Value& item : group.at("hottest").as_array()) {
      if (!client)
        client.emplace(client::load_options(flags.file, KeyKind::kOperator, flags.key_folder()));
      const api::EventId event = json::parse_event(item.at("event").as_string()).value_or(0);
      client->submit(
          {.command = api::ListEvents{event - 1, 1}, .timeout = kNamesTimeout},
          [&item, event](client::Reply&& reply) {
            const auto* page = reply.get<api::EventPage>();
            if (page == nullptr || page->events.empty() || page->events[0].event != event) return;
            item.as_object()["name"] = json::utf8_only(page->events[0].name);
          });
    }
  }
  if (!client) return;
  for (Instant next = client->poll(); client->open_calls() > 0; next = client->poll()) {
    net::wait_readable(client->fd(), next);
  }
}

uint64_t number(const json::Value& item, std::string_view key) {
  return item.at(key).to_number<uint64_t>();
}

// In requests of the size that it is now offered. Null until it has been full, or while it is idle.
json::Value capacity_of(const api::GroupLoad& load) {
  if (!load.capacity || load.capacity->limit == 0 || load.rate.requests_per_s == 0) return nullptr;
  const auto work = static_cast<double>(std::max(load.capacity->limit, load.capacity->carried));
  return std::llround(work * static_cast<double>(load.rate.requests_per_s) / work_of(load.rate));
}

}  // namespace

json::Array describe_loads(const std::map<GroupId, GroupStatus>& loads, const ClusterFlags& flags) {
  json::Array groups;
  for (const auto& [group, status] : loads) {
    json::Object described{
        {"group", group}, {"format", status.format}, {"standby", status.load.spare}};
    json::write_load(described, status.load);
    described["capacity_per_s"] = capacity_of(status.load);
    groups.push_back(std::move(described));
  }
  if (loads.contains(0)) add_names(groups, flags);
  return groups;
}

void print_loads(const json::Array& groups) {
  if (groups.empty()) return;
  constexpr std::string_view kGroup = "{:<5} {:<9} {:>7} {:>7} {:>10} {:>8} {:>7} {:>10}\n";
  fmt::print("\n");
  fmt::print(kGroup, "GROUP", "STATE", "EVENTS", "LEAVING", "REQUESTS/S", "MB/S", "FORMAT",
             "CAPACITY/S");
  std::multimap<uint64_t, std::pair<uint64_t, const json::Object*>, std::greater<>> hottest;
  for (const json::Value& group : groups) {
    fmt::print(kGroup, number(group, "group"), group.at("state").as_string().c_str(),
               number(group, "events"), number(group, "leaving"), number(group, "requests_per_s"),
               fmt::format("{:.1f}", static_cast<double>(number(group, "bytes_per_s")) / 1e6),
               number(group, "format"),
               group.at("capacity_per_s").is_null()
                   ? "-"
                   : std::to_string(number(group, "capacity_per_s")));
    for (const json::Value& event : group.at("hottest").as_array()) {
      hottest.insert(
          {number(event, "requests_per_s"), {number(group, "group"), &event.as_object()}});
    }
  }
  for (const json::Value& group : groups) {
    if (!group.at("standby").as_bool()) continue;
    fmt::print(
        "Group {} was restored, and its holds stand still until the cluster's first write.\n",
        number(group, "group"));
  }
  if (hottest.empty()) return;
  constexpr std::string_view kEvent = "{:<16} {:>5} {:>10}  {:<17} {}\n";
  fmt::print("\n");
  fmt::print(kEvent, "HOTTEST", "GROUP", "REQUESTS/S", "", "NAME");
  while (hottest.size() > kEventsPrinted) hottest.erase(std::prev(hottest.end()));
  for (const auto& [rate, entry] : hottest) {
    const json::Object& event = *entry.second;
    const json::Value* to = event.if_contains("moving_to");
    const std::string note = to != nullptr ? fmt::format("moving to {}", to->to_number<int>())
                                           : (event.at("pinned").as_bool() ? "pinned" : "");
    const std::string name =
        event.contains("name") ? escape_controls(boost::json::serialize(event.at("name"))) : "";
    fmt::print(kEvent, event.at("event").as_string().c_str(), entry.first, rate, note, name);
  }
}

}  // namespace tessera::cli
