#include "tessera/replication/recovery/messages.h"

#include "tessera/base/codec.h"
#include "tessera/base/digest.h"

namespace tessera::recovery {

Charter hearsay(Generation generation, const std::vector<std::string>& names) {
  Charter charter{generation};
  for (const std::string& name : names) charter.seats.push_back({name});
  return charter;
}

Charter hearsay(Generation generation, const Membership& members, std::vector<std::string> listed) {
  for (size_t id = 0; id < std::min(listed.size(), members.size()); ++id) {
    listed[id] = std::string(members.members[id].name_given(listed[id]));
  }
  return hearsay(generation, listed);
}

// Two operators draw the same once in 67 million times, and over 60 such steps fit in a second.
Generation generation_just_after(Generation highest, uint64_t random) {
  return Generation{number(highest) + 1 + (random >> 38)};
}

// A second call undoes the first, but for the top bit, which no call reads. So a founder also shows
// which directory it was, and count.cpp relies on that.
Incarnation founder_for(Generation generation, std::string_view name, Incarnation present) {
  const uint64_t mask = digest_of(encode(generation, name)).words[0];
  // The top bit keeps it apart from kNone and kFounder.
  return Incarnation{(static_cast<uint64_t>(present) ^ mask) | uint64_t{1} << 63};
}

}  // namespace tessera::recovery
