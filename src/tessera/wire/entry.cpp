#include "tessera/wire/entry.h"

#include <algorithm>

namespace tessera::wire {

bool Entry::valid(size_t group_size) const {
  return bodies.size() <= kMaxBodiesPerEntry && (bodies.empty() || replier < group_size) &&
         (!membership || membership->size() == group_size) &&
         std::ranges::all_of(bodies, [](const BodyRef& body) {
           return body.shape.valid() && body.key.digest != Checksum{};
         });
}

std::optional<StoredEntry> take_stored_entry(ByteView& bytes) {
  StoredEntry stored;
  Reader reader(bytes);
  if (!reader.get(stored.entry)) return std::nullopt;
  bytes = reader.rest();
  for (const BodyRef& body : stored.entry.bodies) {
    if (bytes.size() < body.shape.core_size) return std::nullopt;
    stored.cores.push_back(bytes.first(body.shape.core_size));
    bytes = bytes.subspan(body.shape.core_size);
    if (checksum_of(stored.cores.back()) != body.key.digest) return std::nullopt;
  }
  return stored;
}

}  // namespace tessera::wire
