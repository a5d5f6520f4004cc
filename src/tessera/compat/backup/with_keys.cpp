#include "tessera/compat/backup/with_keys.h"

#include "tessera/base/codec.h"

namespace tessera::backup {
namespace {

struct GroupWithKey {
  Snapshot snapshot;
  std::vector<Checksum> digests;
  config::Secret service_key{};
};

}  // namespace

std::optional<Contents> decode_with_keys(ByteView bytes) {
  Contents contents;
  std::vector<GroupWithKey> groups;
  if (Reader reader(bytes); !reader.get(contents.cluster, groups) || !reader.done())
    return std::nullopt;
  for (GroupWithKey& group : groups) {
    contents.groups.push_back(
        {std::move(group.snapshot), std::move(group.digests), heritage_of(group.service_key)});
  }
  return contents;
}

}  // namespace tessera::backup
