// The cluster file. It holds no secret.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "tessera/ports/settings.h"
#include "tessera/wire/ids.h"

namespace tessera::config {

constexpr size_t kMaxGroups = 1024;

struct Group {
  std::vector<std::string> names;  // "HOST:PORT", as written in the file.
  std::vector<Address> replicas;   // The same, resolved.
};

struct Cluster {
  Uid id;
  std::vector<Group> groups;  // By GroupId.
  Settings settings;
};

// All of these throw Error.
Group resolve_group(std::vector<std::string> names);
Address address_of(const Cluster& cluster, size_t group, size_t replica);
// Checks the groups' sizes, and that no two replicas share a port.
void validate(const Cluster& cluster);
Cluster load_cluster(const std::filesystem::path& file);
// Validates, then replaces the file atomically and durably.
void save_cluster(const Cluster& cluster, const std::filesystem::path& file);

}  // namespace tessera::config
