// Each replica's role and counters, for the page and for scripts.
#pragma once

#include "tessera/frontends/gateway/call.h"
#include "tessera/host/admin/client.h"
#include "tessera/host/net/atlas.h"

namespace tessera::gateway {

void serve_cluster(const SharedCall& call);

// Shared by all threads. However many ask, the replicas are asked at most once in kMaxAge.
class ClusterView {
 public:
  static constexpr Duration kMaxAge = 250ms;
  // A replica that takes longer is shown as down. It is twice the longest path's round trip.
  static constexpr Duration kTimeout = 1s;

  explicit ClusterView(const client::Options& options);

  void serve(const SharedCall& call);

 private:
  void follow_file();
  // Blocks for up to kTimeout, so only one thread at a time does it, for all who wait.
  http::Response describe();
  void answer_all(const http::Response& response);

  const client::Options& options_;
  net::Atlas atlas_;
  std::unique_ptr<admin::Client> admin_;
  std::mutex mutex_;
  std::vector<SharedCall> waiting_;  // Bounded by the connections.
  http::Response latest_;
  Instant good_until_{};
};

}  // namespace tessera::gateway
