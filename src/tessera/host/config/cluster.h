// The cluster file. It holds no secret.
#pragma once

#include <array>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "tessera/replication/ports/settings.h"
#include "tessera/replication/wire/ids.h"

namespace tessera::config {

constexpr size_t kMaxGroups = 1024;

struct Group {
  std::vector<std::string> names;  // "HOST:PORT", by ReplicaId. net/atlas.h resolves them.
  bool retired = false;            // The file then has no names for it.
  std::vector<std::string> zones;  // One for each name, or none.
  bool operator==(const Group&) const = default;
};

// Changes whenever a file is written or replaced. Zero if there is no file.
using FileStamp = std::array<int64_t, 3>;
FileStamp stamp_of(const std::filesystem::path& file);

struct Cluster {
  Uid id;
  std::vector<Group> groups;  // By GroupId.
  Settings settings;
  FileStamp stamp{};  // Of the file that it was loaded from.
};

// All of these throw Error, and none resolves a name.
const std::string& name_of(const Cluster& cluster, size_t group, size_t replica);
// Checks the groups' sizes and names, and that no two replicas share a port.
void validate(const Cluster& cluster);
Cluster load_cluster(const std::filesystem::path& file);
// Validates, then writes the whole file afresh, as for a new cluster.
void save_cluster(const Cluster& cluster, const std::filesystem::path& file);
// Lets `change` alter or add groups in the file's newest contents, while no other process edits it.
// The rest of its text stays as it is. Returns the result.
Cluster edit_cluster(const std::filesystem::path& file,
                     const std::function<void(Cluster&)>& change);

}  // namespace tessera::config
