// What makes a request with a manifest the same request again. Its bytes will not do: they depend
// on the sender's zstd, on its count of the groups, and on how its release reads a file.
#pragma once

#include <boost/mp11/algorithm.hpp>

#include "tessera/tickets/api/command.h"
#include "tessera/tickets/results/content.h"

namespace tessera::tenants {

// By the tag alone, so it is quick.
inline bool may_have_identity(const Request& request) {
  using boost::mp11::mp_find;
  const uint8_t tag = api::tag_of(request.command);
  return (tag == mp_find<api::Command, api::AddSeats>::value ||
          tag == mp_find<api::Command, api::ReserveEvent>::value ||
          tag == mp_find<api::Command, api::CreateEvent>::value) &&
         request.format >= api::kOriginFormat;
}

// Empty for a request that is known by its bytes.
std::optional<results::Identity> identity_of(const Request& request);

}  // namespace tessera::tenants
