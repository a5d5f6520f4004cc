#include "tessera/host/config/cluster.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <toml++/toml.h>

#include <algorithm>
#include <bit>
#include <sstream>

#include "tessera/host/config/address.h"
#include "tessera/host/config/error.h"
#include "tessera/host/config/settings.h"
#include "tessera/host/config/text_file.h"
#include "tessera/host/config/zones.h"
#include "tessera/host/os/lock.h"
#include "tessera/replication/wire/limits.h"

namespace tessera::config {
namespace {

constexpr int64_t kFileVersion = 1;

using UidBytes = std::array<uint8_t, sizeof(Uid)>;

void allow_only(const toml::table& table, std::initializer_list<std::string_view> keys) {
  for (const auto& [key, value] : table) {
    if (std::ranges::find(keys, key.str()) == keys.end()) {
      throw Error(fmt::format("unknown key '{}' on line {}", key.str(), key.source().begin.line));
    }
  }
}

Group parse_group(const toml::table& table) {
  allow_only(table, {"replicas", "retired"});
  if (table.contains("retired")) {
    if (table["retired"].value_exact<bool>() == true && table.size() == 1) return {.retired = true};
    throw Error(fmt::format("a retired group has only retired = true, unlike that on line {}",
                            table.source().begin.line));
  }
  const toml::array* replicas = table["replicas"].as_array();
  if (replicas == nullptr || !replicas->is_homogeneous<std::string>()) {
    throw Error(fmt::format("the group on line {} needs replicas = [\"HOST:PORT\", ...]",
                            table.source().begin.line));
  }
  std::vector<std::string> names;
  for (const toml::node& name : *replicas) names.push_back(name.ref<std::string>());
  return group_of(std::move(names));
}

Settings parse_settings(const toml::node& node) {
  if (!node.is_table()) throw Error("'settings' must be a table");
  Settings settings;
  for (const auto& [key, value] : *node.as_table()) {
    if (value.is_integer()) {
      set(settings, key.str(), std::to_string(value.ref<int64_t>()));
    } else if (value.is_string()) {
      set(settings, key.str(), value.ref<std::string>());
    } else {
      throw Error(fmt::format("setting {} must be a whole number or a string", key.str()));
    }
  }
  return settings;
}

Cluster parse_cluster(const toml::table& file) {
  if (file["version"].value_exact<int64_t>() != kFileVersion) {
    throw Error(fmt::format("this program reads cluster files with version = {}", kFileVersion));
  }
  allow_only(file, {"version", "id", "settings", "group"});
  Cluster cluster;
  UidBytes id{};
  if (!from_hex(file["id"].value_or(std::string()), id)) {
    throw Error("'id' must be 32 hexadecimal digits");
  }
  cluster.id = std::bit_cast<Uid>(id);
  if (const toml::node* settings = file.get("settings")) {
    cluster.settings = parse_settings(*settings);
  }
  if (!file["group"].is_array_of_tables()) throw Error("there must be at least one [[group]]");
  for (const toml::node& group : *file["group"].as_array()) {
    cluster.groups.push_back(parse_group(*group.as_table()));
  }
  validate(cluster);
  return cluster;
}

Cluster parse_text(std::string_view text, const std::filesystem::path& file) {
  try {
    return parse_cluster(toml::parse(text));
  } catch (const toml::parse_error& error) {
    throw Error(
        fmt::format("{}:{}: {}", file.string(), error.source().begin.line, error.description()));
  } catch (const Error& error) {
    throw Error(fmt::format("{}: {}", file.string(), error.what()));
  }
}

toml::table to_toml(const Group& group) {
  toml::array names;
  for (const std::string& name : entries_of(group)) names.push_back(name);
  return group.retired ? toml::table{{"retired", true}} : toml::table{{"replicas", names}};
}

std::string to_text(const toml::table& table) {
  std::ostringstream text;
  text << toml::toml_formatter(table, toml::format_flags::none);
  return text.str();
}

// Only ASCII comes before a group's key, or the end of its value, on their lines.
size_t offset_of(toml::source_position place, std::string_view text) {
  size_t line_start = 0;
  for (size_t line = 1; line < place.line; ++line) line_start = text.find('\n', line_start) + 1;
  return line_start + place.column - 1;
}

// Rewrites only the groups that differ, from the last to the first, so that places stay true.
std::string with_groups(std::string text, const std::vector<Group>& groups) {
  const toml::table file = toml::parse(text);
  const toml::array& listed = *file["group"].as_array();
  const toml::table& last = *listed.back().as_table();
  const size_t end = last.is_inline() ? offset_of(last.source().end, text) : text.size();
  for (size_t id = groups.size(); id-- > 0;) {
    const std::string fresh = to_text(to_toml(groups[id]));
    if (id >= listed.size()) {
      text.insert(end, last.is_inline() ? ", {" + fresh + "}" : "\n[[group]]\n" + fresh + "\n");
    } else if (const toml::table& old = *listed[id].as_table(); parse_group(old) != groups[id]) {
      const size_t from = offset_of(old.begin()->first.source().begin, text);
      text.replace(from, offset_of(old.begin()->second.source().end, text) - from, fresh);
    }
  }
  return text;
}

toml::table to_toml(const Cluster& cluster) {
  toml::table settings;
  for (const auto& [key, text] : changed_settings(cluster.settings)) {
    int64_t number = 0;
    absl::SimpleAtoi(text, &number) ? settings.insert(key, number) : settings.insert(key, text);
  }
  toml::array groups;
  for (const Group& group : cluster.groups) groups.push_back(to_toml(group));
  return toml::table{{"version", kFileVersion},
                     {"id", to_hex(std::bit_cast<UidBytes>(cluster.id))},
                     {"settings", settings},
                     {"group", groups}};
}

}  // namespace

FileStamp stamp_of(const std::filesystem::path& file) {
  struct stat status {};
  if (stat(file.c_str(), &status) != 0) return {};
  return {static_cast<int64_t>(status.st_ino), status.st_size,
          status.st_ctim.tv_sec * 1'000'000'000 + status.st_ctim.tv_nsec};
}

const std::string& name_of(const Cluster& cluster, size_t group, size_t replica) {
  if (group < cluster.groups.size() && cluster.groups[group].names.empty()) {
    throw Error(fmt::format("group {} has been retired", group));
  }
  if (group >= cluster.groups.size() || replica >= cluster.groups[group].names.size()) {
    throw Error(fmt::format("the cluster file has no replica {} in group {}", replica, group));
  }
  return cluster.groups[group].names[replica];
}

void validate(const Cluster& cluster) {
  if (cluster.groups.empty() || cluster.groups.size() > kMaxGroups) {
    throw Error(fmt::format("a cluster has 1 to {} groups", kMaxGroups));
  }
  if (cluster.settings.election_timeout < 3 * cluster.settings.heartbeat) {
    throw Error("election_timeout_ms must be at least three times heartbeat_ms");
  }
  if (cluster.groups[0].retired) throw Error("group 0 has the catalogue, and cannot be retired");
  std::vector<std::pair<std::string, uint16_t>> all;
  for (const Group& group : cluster.groups) {
    if (group.retired) continue;
    if (group.names.size() % 2 == 0 || group.names.size() > kMaxReplicas) {
      throw Error(fmt::format("a group has an odd number of replicas, up to {}, not {}",
                              kMaxReplicas, group.names.size()));
    }
    for (const std::string& text : group.names) {
      const Name name = parse_name(text);
      if (name.ip == 0) throw Error("0.0.0.0 is not an address that others can send to");
      all.emplace_back(name.ip ? ip_to_string(*name.ip) : absl::AsciiStrToLower(name.host),
                       name.port);
    }
  }
  std::ranges::sort(all);
  const auto clash = std::ranges::adjacent_find(all, [](const auto& a, const auto& b) {
    return a.first == b.first && b.second - a.second < kPortsPerReplica;
  });
  if (clash != all.end()) {
    throw Error(fmt::format("{0}:{1} and {0}:{2} overlap: each replica takes {3} ports in a row",
                            clash[0].first, clash[0].second, clash[1].second, kPortsPerReplica));
  }
}

Cluster load_cluster(const std::filesystem::path& file) {
  const FileStamp stamp = stamp_of(file);  // First, so that no later change can hide behind it.
  Cluster cluster = parse_text(read_text(file), file);
  cluster.stamp = stamp;
  return cluster;
}

void save_cluster(const Cluster& cluster, const std::filesystem::path& file) {
  validate(cluster);
  replace_text(file, to_text(to_toml(cluster)) + '\n');
}

Cluster edit_cluster(const std::filesystem::path& file,
                     const std::function<void(Cluster&)>& change) {
  const os::Descriptor lock = os::lock_folder(
      std::filesystem::weakly_canonical(std::filesystem::absolute(file)).parent_path());
  const std::string before = read_text(file);
  Cluster cluster = parse_text(before, file);
  check_replaceable(file);  // A change may have effects beyond the file.
  change(cluster);
  validate(cluster);
  const std::string after = with_groups(before, cluster.groups);
  if (parse_text(after, file).groups != cluster.groups)
    throw Error(file.string() + " is laid out in a way that cannot be edited; change it by hand");
  if (read_text(file) != before) throw Error(file.string() + " was edited by hand meanwhile");
  replace_text(file, after);
  return cluster;
}

}  // namespace tessera::config
