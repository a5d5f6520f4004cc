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
  // A replica that takes longer is shown as down.
  static constexpr Duration kTimeout = 250ms;

  explicit ClusterView(const client::Options& options);

  // Blocks for up to kTimeout.
  http::Response describe();

 private:
  void follow_file();

  const client::Options& options_;
  std::mutex mutex_;
  net::Atlas atlas_;
  std::unique_ptr<admin::Client> admin_;
  http::Response latest_;
  Instant good_until_{};
};

}  // namespace tessera::gateway
