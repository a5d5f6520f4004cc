// What a recovery learns from the other groups. A group's own machines cannot tell what happened
// without them: that the missing ones added a group, or that an operator gave up this group's log.
// So every group logs either before it takes effect, and a recovery asks one. See docs/protocol.md.
#pragma once

#include <map>

#include "tessera/replication/recovery/messages.h"

namespace tessera::recovery {

// For each of the other groups that is not retired, its machines' answers by place.
using OtherGroups = std::map<GroupId, std::vector<std::optional<Holding>>>;

struct Hearing {
  bool has_other_groups = false;
  // A witness is a group of which a majority gives whole testimony.
  bool has_witness = false;
  // A witness also counts the groups.
  bool knows_all_groups = false;
  // The most groups that any machine knows of, and that machine's group.
  size_t groups = 0;
  GroupId told_by = 0;
  std::map<GroupId, Generation> losses;  // The last of each group that has had one.
};

Hearing hear(const OtherGroups& others);

}  // namespace tessera::recovery
