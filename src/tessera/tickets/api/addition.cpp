#include "tessera/tickets/api/addition.h"

#include "tessera/base/codec.h"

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

uint64_t confirmation_of(const Manifest& event, const Manifest& new_places) {
  return digest_of(encode(event.sections, event.pools, manifest_digest(new_places))).words[0];
}

}  // namespace tessera::api
