// The API's paths, and the command that each stands for. openapi.yaml describes the same.
#pragma once

#include "tessera/frontends/gateway/call.h"

namespace tessera::gateway {

struct Match {
  const Route* route = nullptr;
  size_t operation = 0;   // The route's number, from 1.
  std::string reference;  // As in Call.
  std::string item;
  std::string allowed;  // Without a route: the methods that the path does take, if any.
};

// `segments` are the path's, decoded.
Match match(std::string_view method, std::span<const std::string_view> segments);
const Route& route_of(size_t operation);
// Its callers repeat it without a key, or with the keys inside it, so any call may be a retry.
bool is_repeated_without_key(const Route& route);
// Someone who has a hold waits for it. An offer is a hold too, and runs out while the shop has not
// heard of it.
inline bool is_urgent(const Route& route) {
  return route.path.find("{hold}/") != std::string::npos || route.path.ends_with("/leave") ||
         route.path.starts_with("/v1/events/{event}/offers");
}

}  // namespace tessera::gateway
