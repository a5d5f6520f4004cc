#pragma once

#include "tessera/host/admin/messages.h"
#include "tessera/host/net/loss.h"

namespace tessera::server {

// Decides which datagrams the injected network faults drop.
class FaultFilter {
 public:
  FaultFilter(const admin::Faults& faults, std::vector<Address> peers, uint64_t seed);

  [[nodiscard]] bool lets_in(Address from, KeyKind key);
  [[nodiscard]] bool lets_out(Address to, KeyKind key);
  [[nodiscard]] bool loses_arrivals() const { return faults_.loss_ppm > 0; }

 private:
  [[nodiscard]] bool names(ReplicaSet peers, Address address) const;

  admin::Faults faults_;
  std::vector<Address> peers_;
  net::LossModel loss_;
};

}  // namespace tessera::server
