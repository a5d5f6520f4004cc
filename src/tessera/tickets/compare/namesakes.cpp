#include "tessera/tickets/compare/namesakes.h"

#include <absl/container/flat_hash_map.h>

#include "tessera/tickets/compare/likeness.h"

namespace tessera::compare {

std::set<std::string> namesake_pools(const api::Manifest& manifest) {
  if (manifest.pools.empty()) return {};
  absl::flat_hash_map<std::string, uint64_t> seats;
  for (const api::Section& section : manifest.sections) {
    uint64_t& count = seats[likeness(section.name)];
    for (const api::Row& row : section.rows) count += row.seats.size();
  }
  std::set<std::string> names;
  for (const api::Pool& pool : manifest.pools) {
    if (seats[likeness(pool.name)] == pool.capacity) names.insert(pool.name);
  }
  return names;
}

}  // namespace tessera::compare
