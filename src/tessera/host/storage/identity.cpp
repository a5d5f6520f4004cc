#include "tessera/host/storage/identity.h"

#include <fmt/format.h>

#include "tessera/base/codec.h"
#include "tessera/host/storage/files.h"

namespace tessera::storage {

Checksum life_of(const Identity& identity) {
  return checksum_of(encode(identity.owner, identity.incarnation));
}

std::string describe(const Owner& owner) {
  return fmt::format("replica {} of group {} in cluster {:016x}{:016x}", owner.replica, owner.group,
                     owner.cluster.high, owner.cluster.low);
}

Path identity_file(const Path& folder) { return folder / "identity"; }

std::optional<Identity> read_identity(Disk& disk, const Path& folder) {
  if (!disk.exists(identity_file(folder))) return std::nullopt;
  Identity identity;
  const auto contents = read_wrapped(*disk.open(identity_file(folder)), 0, Magic::kIdentity,
                                     disk.block_bytes(), &identity.pledged);
  if (!contents || !Reader(*contents).get(identity.owner, identity.incarnation, identity.stage)) {
    return std::nullopt;
  }
  // No release rewrote the file before it had a pledge to record.
  identity.pledged = std::max(identity.pledged, kOldestFormat);
  return identity;
}

void write_identity(Disk& disk, const Path& folder, const Identity& identity) {
  replace_file(disk, identity_file(folder), Magic::kIdentity,
               encode(identity.owner, identity.incarnation, identity.stage), identity.pledged);
}

}  // namespace tessera::storage
