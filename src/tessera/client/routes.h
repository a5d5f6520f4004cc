#pragma once

#include <memory>

#include "tessera/channel/channel.h"
#include "tessera/client/options.h"
#include "tessera/net/atlas.h"
#include "tessera/net/endpoint.h"

namespace tessera::client {

// One socket, and over it a channel to each group that has been used.
class Routes {
 public:
  // Waits a little for the names, if this process has not asked for them before.
  explicit Routes(Options options);
  ~Routes();

  // Null if there is no such group, even after a fresh look at the cluster file.
  channel::Channel* find(GroupId group);
  // Also takes a fresh look.
  GroupId group_count();

  // As EmbeddedClient::poll.
  Instant poll(bool readable);
  void close();

  [[nodiscard]] int fd() const { return endpoint_.socket().fd(); }
  [[nodiscard]] Uid uid() const { return uid_; }
  [[nodiscard]] channel::Traffic traffic() const;
  size_t datagram_bytes(GroupId group);
  // What is known to keep the group from answering, or nothing.
  std::string explain_silence(GroupId group);

 private:
  class Route;

  net::Endpoint open_endpoint();
  void follow_changes(Instant now);

  Options options_;
  Uid uid_;
  net::Atlas atlas_;
  net::Endpoint endpoint_;
  std::vector<std::unique_ptr<Route>> routes_;  // By group. Null until it is used.
  Instant refresh_due_;
  uint64_t path_changes_ = 0;
  net::Stranger stranger_;
  Instant stranger_heard_ = Instant::min();
};

}  // namespace tessera::client
