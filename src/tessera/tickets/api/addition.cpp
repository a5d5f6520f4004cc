#include "tessera/tickets/api/addition.h"

namespace tessera::api {

void extend(Manifest& manifest, const Addition& addition) {
  const auto add = [](auto& list, const auto& more) {
    list.insert(list.end(), more.begin(), more.end());
  };
  add(manifest.tiers, addition.tiers);
  add(manifest.sections, addition.sections);
  add(manifest.pools, addition.pools);
  for (const auto [pool, count] : addition.grown) manifest.pools[pool].capacity += count;
}

}  // namespace tessera::api
