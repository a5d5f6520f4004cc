#pragma once

#include <memory>

#include "tessera/host/client/options.h"
#include "tessera/host/config/key_watch.h"
#include "tessera/host/net/atlas.h"
#include "tessera/host/net/scout.h"
#include "tessera/tickets/routing/router.h"

namespace tessera::client {

// One socket, over it a channel to each group that has been used, and the router over those.
class Routes final : private routing::Channels {
 public:
  // Waits a little for the names, if this process has not asked for them before.
  Routes(Options options, routing::Router::Listener listener);
  ~Routes() override;

  routing::Router& router() { return router_; }
  // Takes a fresh look at the cluster file.
  GroupId group_count();
  bool is_retired(GroupId group) override;
  void learn(const api::GroupNames& names, bool current) override;

  // As EmbeddedClient::poll.
  Instant poll(bool readable);

  [[nodiscard]] int fd() const { return endpoint_.socket().fd(); }
  [[nodiscard]] channel::Traffic traffic() const;
  size_t datagram_bytes(GroupId group);
  // What is known to keep the group from answering, or nothing.
  std::string explain_silence(GroupId group);

 private:
  class Route;

  channel::Channel* find(GroupId group) override;
  size_t bound() override { return routes_.size(); }

  net::Endpoint open_endpoint();
  void start_new_run();
  void follow_changes(Instant now);
  void follow_generations();
  // Returns when to do so again.
  Instant ask_around(Instant now);
  // From the cluster file, or else as another group gave them, and then as they have moved.
  [[nodiscard]] std::vector<std::string> names_of(GroupId group) const;

  Options options_;
  net::Atlas atlas_;
  config::KeyWatch keys_{options_.keys};
  net::Endpoint endpoint_;
  std::shared_ptr<net::Gazetteer> gazetteer_;
  net::Scout scout_{atlas_, *gazetteer_, endpoint_, options_.role};
  Instant round_due_;
  Instant round_began_ = kNever;                // Until it has had an answer.
  std::vector<std::unique_ptr<Route>> routes_;  // By group. Null until it is used.
  std::map<GroupId, std::vector<std::string>> learnt_;
  routing::Router router_;
  Instant refresh_due_;
  bool has_new_generation_ = false;
  uint64_t path_changes_ = 0;
  net::Stranger stranger_;
  Instant stranger_heard_ = Instant::min();
};

}  // namespace tessera::client
