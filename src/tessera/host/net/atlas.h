#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "tessera/host/config/address.h"
#include "tessera/host/config/cluster.h"
#include "tessera/host/net/resolver.h"
#include "tessera/replication/ports/directory.h"

namespace tessera::net {

struct AtlasOptions {
  std::filesystem::path file;  // If set, refresh() takes new names and groups from it.
  // A name in use is resolved again this often. Thousands of web processes share a name server.
  Duration max_age = 5s;
  Resolver* resolver = &Resolver::of_process();
};

// The cluster file's names and where they lead, as both change. Any thread may call it.
class Atlas {
 public:
  explicit Atlas(config::Cluster cluster, AtlasOptions options = {})
      : options_(std::move(options)), cluster_(std::move(cluster)) {}

  // These two may block.

  // Gives the first look-ups of every group's names, or of one's, a few seconds to end.
  void await_names(std::optional<GroupId> only = {});
  // Reads the file again if it has changed. One thread at a time.
  void refresh();

  // The rest never do.

  // As the file that was last taken has it, so without the names of retired groups.
  [[nodiscard]] config::Cluster cluster() const;
  [[nodiscard]] size_t group_count() const;
  [[nodiscard]] config::Group group(GroupId group) const;
  [[nodiscard]] std::string name_of(GroupId group, ReplicaId id) const;
  // Why the file as it now stands was not taken, or nothing.
  [[nodiscard]] std::string file_problem() const;

  // Of a "HOST:PORT". A malformed one has only a problem.
  Resolution look_up(const std::string& name);
  // The last that is known, or zero.
  Address resolve(const std::string& name);
  std::vector<Address> addresses(GroupId group);
  // A sentence that says why the name does not resolve, or nothing if it does.
  std::string problem_with(const std::string& name);

 private:
  // A malformed one has port 0.
  config::Name parse(const std::string& name);

  const AtlasOptions options_;
  mutable std::mutex mutex_;
  config::Cluster cluster_;
  std::string file_problem_;
  absl::flat_hash_map<std::string, config::Name> parsed_;
};

// One group of an atlas.
class GroupDirectory : public Directory {
 public:
  GroupDirectory(Atlas& atlas, GroupId group) : atlas_(atlas), group_(group) {}

  std::string name_of(ReplicaId id) override { return atlas_.name_of(group_, id); }
  Address resolve(const std::string& name) override { return atlas_.resolve(name); }

 private:
  Atlas& atlas_;
  GroupId group_;
};

}  // namespace tessera::net
