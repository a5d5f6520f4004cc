#include "tessera/replication/wire/membership.h"

#include "tessera/base/digest.h"

namespace tessera {

NameTag tag_of(std::string_view name) {
  return {static_cast<uint32_t>(digest_of(bytes_of(name)).words[0])};
}

Member Member::moved(std::vector<NameTag> names, std::string name) const {
  if (!moved_to.empty()) names.push_back(tag_of(moved_to));
  names.insert(names.end(), left.begin(), left.end());
  Member next{.moved_to = std::move(name)};
  for (const NameTag old : names) {
    if (old != tag_of(next.moved_to) && !next.has_left(old) && next.left.size() < kMaxLeft) {
      next.left.push_back(old);
    }
  }
  return next;
}

}  // namespace tessera
