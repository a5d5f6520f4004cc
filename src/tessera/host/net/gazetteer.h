#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "tessera/replication/wire/whereabouts.h"

namespace tessera::net {

// What this host has heard of groups that have moved. It is kept in a file, so that a process that
// restarts on an old cluster file still finds them. Any thread may call it.
class Gazetteer {
 public:
  // With no file, it forgets all when the process ends.
  explicit Gazetteer(std::filesystem::path file = {});
  // In the user's state directory, if there is one. What came under the sale key, which every web
  // host has, must not mislead a replica. So each role has a file of its own.
  static std::filesystem::path file_for(Uid cluster, KeyKind role);

  // It never goes back to an older version. Members since index 0 say that only the generation is
  // known, so it keeps the names that it has.
  void learn(const Whereabouts& heard);

  [[nodiscard]] std::optional<Whereabouts> of(GroupId group) const;
  [[nodiscard]] std::vector<Whereabouts> all() const;
  // Where the group's replicas are, for a host whose cluster file says `listed`.
  [[nodiscard]] std::vector<std::string> names_given(GroupId group,
                                                     std::vector<std::string> listed) const;
  // Why its file could not be written the last time, or nothing.
  [[nodiscard]] std::string problem() const;

 private:
  bool take(const Whereabouts& heard);
  void load();
  void save();

  const std::filesystem::path file_;
  std::mutex file_mutex_;
  mutable std::mutex mutex_;  // Never held while the disk is waited for.
  std::map<GroupId, Whereabouts> groups_;
  std::string problem_;
};

}  // namespace tessera::net
