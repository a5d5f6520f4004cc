// A program of 0.2.0 states no listing, also when it retries an addition that this release sent.
#pragma once

#include <boost/mp11/algorithm.hpp>

#include "tessera/tickets/api/command.h"
#include "tessera/tickets/tenants/tenant.h"

namespace tessera::service {

// Before format 4 no addition with a listing takes effect, and each answer must be 0.2.0's.
inline bool is_unstated_addition(const Request& request) {
  return !request.command.empty() &&
         request.command[0] == boost::mp11::mp_find<api::Command, api::AddSeats>::value &&
         request.format >= 4;
}

// As Tenant::apply. If the ID has other content, this asks again for the same manifest as a whole
// venue. The ID is used, so that takes no effect.
void apply_unstated_addition(tenants::Tenant& tenant, const Request& request, Stamp stamp,
                             AnswerSink& sink,
                             absl::FunctionRef<api::Result(tenants::Turn&)> decide);

}  // namespace tessera::service
