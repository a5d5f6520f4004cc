// Pools that may be the sum of a section's seats.
#pragma once

#include <set>

#include "tessera/tickets/api/manifest.h"

namespace tessera::compare {

// The names of the pools that have both the name and the size of a section.
std::set<std::string> namesake_pools(const api::Manifest& manifest);

}  // namespace tessera::compare
