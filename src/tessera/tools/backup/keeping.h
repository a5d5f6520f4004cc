#pragma once

#include <thread>

#include "tessera/host/client/client.h"

namespace tessera::backup {

// While it lives, a group keeps its copy of each event that leaves. So whichever order the groups
// are copied in, one of them has the event. It throws std::runtime_error.
class Keeping {
 public:
  // A group goes on for `kept_for` after the last word from this.
  Keeping(client::Client& client, std::vector<GroupId> groups, Duration kept_for = 60s);
  ~Keeping();

  // Throws unless each group says that it has kept them all the time.
  void end();

 private:
  client::Reply ask(GroupId group, api::Command command, Duration timeout);
  void release();

  client::Client& client_;
  std::vector<GroupId> groups_;  // Those that have yet to be released.
  uint64_t name_ = config::random_uid().low;
  std::jthread renewer_;
};

// Why the backup fails, for a group that gave no result.
std::string silence_of(GroupId group, const client::Reply& reply);

}  // namespace tessera::backup
