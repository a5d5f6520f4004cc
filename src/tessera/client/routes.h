#pragma once

#include <memory>

#include "tessera/channel/channel.h"
#include "tessera/client/options.h"
#include "tessera/net/endpoint.h"

namespace tessera::client {

// One socket, and over it a channel to each group that has been used.
class Routes {
 public:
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
  [[nodiscard]] size_t datagram_bytes(GroupId group) const;

 private:
  class Route;

  void learn_added_groups();

  Options options_;
  Uid uid_;
  net::Endpoint endpoint_;
  std::vector<std::unique_ptr<Route>> routes_;  // By group. Null until it is used.
  std::optional<std::filesystem::file_time_type> file_read_at_;
};

}  // namespace tessera::client
