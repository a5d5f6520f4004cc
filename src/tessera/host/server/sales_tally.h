#pragma once

#include "tessera/host/admin/messages.h"
#include "tessera/tickets/tenants/tenants.h"

namespace tessera::server {

// Adds up a group's events a few at a time, since the apply thread must not pause for all of them.
class SalesTally {
 public:
  // Returns the sums of the last whole round.
  admin::Sales step(const tenants::Tenants& tenants);

 private:
  std::vector<api::EventId> left_;
  admin::Sales so_far_;
  admin::Sales whole_;
};

}  // namespace tessera::server
