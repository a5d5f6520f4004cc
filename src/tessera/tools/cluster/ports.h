#pragma once

#include "tessera/host/config/cluster.h"
#include "tessera/host/net/poll.h"

namespace tessera::cluster {

// Finds free loopback ports. While it lives, no other PortLeases on this machine hands out the same
// ones, even when the replicas that use them are down.
class PortLeases {
 public:
  // Below Linux's ephemeral ports, so that no client's socket takes the port of a stopped replica.
  static constexpr std::pair<uint16_t, uint16_t> kUsualRange{10'000, 31'999};

  // From the first port to the last. Leases from different ranges may overlap.
  explicit PortLeases(std::pair<uint16_t, uint16_t> range) : range_(range) {}
  PortLeases() = default;

  // Throws std::runtime_error if there are none.
  config::Group lease_group(size_t replicas);
  std::vector<config::Group> lease_groups(size_t groups, size_t replicas);

 private:
  std::pair<uint16_t, uint16_t> range_ = kUsualRange;
  std::vector<net::Descriptor> leases_;
};

}  // namespace tessera::cluster
