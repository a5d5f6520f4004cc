#include "tessera/host/config/zones.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <functional>

#include "tessera/host/config/error.h"

namespace tessera::config {

Group group_of(std::vector<std::string> entries) {
  Group group{std::move(entries)};
  for (std::string& entry : group.names) {
    const size_t sign = entry.find('@');
    if (sign == std::string::npos) continue;
    // Two spellings of one zone would pass for a spread.
    const std::string& zone =
        group.zones.emplace_back(absl::AsciiStrToLower(entry.substr(sign + 1)));
    if (zone.empty() ||
        zone.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-_") != std::string::npos) {
      throw Error(
          fmt::format("the zone in '{}' must be made of letters, digits, '.', '-' and '_'", entry));
    }
    entry.resize(sign);
  }
  if (!group.zones.empty() && group.zones.size() != group.names.size()) {
    throw Error(fmt::format(
        "give all of a group's replicas a zone, as HOST:PORT@ZONE, or none: {} of {} have one",
        group.zones.size(), fmt::join(group.names, ",")));
  }
  return group;
}

std::vector<std::string> entries_of(const Group& group) {
  std::vector<std::string> entries = group.names;
  for (size_t id = 0; id < std::min(entries.size(), group.zones.size()); ++id) {
    entries[id] += '@' + group.zones[id];
  }
  return entries;
}

void require_minority_in(const std::string& zone, const Group& group) {
  const size_t count = std::ranges::count_if(group.zones, std::bind_front(may_be_in, zone));
  if (count == 1 || 2 * count < group.names.size()) return;
  throw Error(
      fmt::format("zone {} would have {} of the replicas {}, so its loss would stop their group. "
                  "Spread them over at least three zones",
                  zone, count, fmt::join(entries_of(group), ",")));
}

void require_spread(const Group& group) {
  for (const std::string& zone : group.zones) require_minority_in(zone, group);
}

void require_readable_zones(const Group& group, uint8_t format) {
  constexpr uint8_t kZonesFormat = 6;
  if (group.zones.empty() || format >= kZonesFormat) return;
  throw Error(
      fmt::format("zones need log format {}, since the release before it cannot read them. Leave "
                  "them out, and add them to the cluster file after: tessera upgrade finish",
                  kZonesFormat));
}

}  // namespace tessera::config
