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

Incarnation founder_for(Generation generation, std::string_view name, Incarnation present) {
  // The top bit keeps it apart from kNone and kFounder.
  return Incarnation{digest_of(encode(generation, name, present)).words[0] | uint64_t{1} << 63};
}

}  // namespace tessera::recovery
