// A program of 0.2.0 makes other bytes when it retries an addition or import of this release.
#pragma once

#include <boost/mp11/algorithm.hpp>

#include "tessera/tickets/api/command.h"
#include "tessera/tickets/inventory/catalogue.h"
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

inline bool is_reservation(const Request& request) {
  return request.scope == api::kCatalogue && request.format >= 4 &&
         api::tag_of(request.command) ==
             boost::mp11::mp_find<api::Command, api::ReserveEvent>::value;
}

// As Tenant::apply. That program reads a row with two sides otherwise, so its retry of an import
// matches nothing. It then gets no refusal, but an answer that leaves the outcome unknown.
void apply_reservation(const inventory::Catalogue& catalogue, tenants::Tenant& tenant,
                       const Request& request, Stamp stamp, AnswerSink& sink,
                       absl::FunctionRef<api::Result(tenants::Turn&)> decide);

}  // namespace tessera::service
