#include "tessera/host/server/fault_filter.h"

namespace tessera::server {

FaultFilter::FaultFilter(const admin::Faults& faults, std::vector<Address> peers, uint64_t seed)
    : faults_(faults),
      peers_(std::move(peers)),
      loss_({.rate = faults.link_loss_ppm / 1e6,
             .burst = faults.link_burst_thousandths / 1e3,
             .shared = faults.loss_ppm / 1e6,
             .seed = seed}) {}

bool FaultFilter::lets_in(Address from, KeyKind key) {
  const bool blocked =
      key == KeyKind::kReplica ? names(faults_.deaf_to, from) : faults_.deaf_to_clients;
  return !blocked && !loss_.lost_for_all();
}

bool FaultFilter::lets_out(Address to, KeyKind key) {
  const bool blocked =
      key == KeyKind::kReplica ? names(faults_.mute_to, to) : faults_.mute_to_clients;
  return !blocked && !loss_.lost_for_all() && loss_.copies_for(to) > 0;
}

bool FaultFilter::names(ReplicaSet peers, Address address) const {
  if (peers == admin::kIsolated.deaf_to) return true;  // Also one that has moved since.
  for (size_t id = 0; id < peers_.size(); ++id) {
    const Address peer = peers_[id];
    if (address == peer || address == control_of(peer)) return contains(peers, id);
  }
  return false;
}

}  // namespace tessera::server
