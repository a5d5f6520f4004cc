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

Incarnation founder_for(Generation generation, std::string_view name, Incarnation present) {
  // The top bit keeps it apart from kNone and kFounder.
  return Incarnation{digest_of(encode(generation, name, present)).words[0] | uint64_t{1} << 63};
}

}  // namespace tessera::recovery
