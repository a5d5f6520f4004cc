#pragma once

#include "tessera/host/config/cluster.h"
#include "tessera/host/net/poll.h"

namespace tessera::cluster {

// Finds free loopback ports. While it lives, no other PortLeases on this machine hands out the same
// ones, even when the replicas that use them are down.
class PortLeases {
 public:
  // The first port and the last. Leases from different ranges may overlap.
  using Range = std::pair<uint16_t, uint16_t>;
  // Below Linux's ephemeral ports, so that no client's socket takes the port of a stopped replica.
  static constexpr Range kUsualRange{10'000, 31'999};

  PortLeases() = default;
  // For a cluster that outlives this object. Its ports then stay its own, among this user's
  // clusters and until the machine reboots, for as long as that file lists them.
  explicit PortLeases(const std::filesystem::path& cluster_file, Range range = kUsualRange)
      : cluster_file_(std::filesystem::absolute(cluster_file)), range_(range) {}

  // Throws std::runtime_error if there are none.
  config::Group lease_group(size_t replicas);
  std::vector<config::Group> lease_groups(size_t groups, size_t replicas);

 private:
  std::filesystem::path cluster_file_;
  Range range_ = kUsualRange;
  std::vector<net::Descriptor> leases_;
};

}  // namespace tessera::cluster
