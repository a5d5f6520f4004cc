#include "tessera/host/storage/identity.h"

#include <fmt/format.h>

#include "tessera/base/codec.h"
#include "tessera/host/storage/files.h"

namespace tessera::storage {
namespace {

constexpr const char* kSpare = "spare-identity";

std::optional<Identity> read_file(Disk& disk, const Path& file) {
  if (!disk.exists(file)) return std::nullopt;
  Identity identity;
  const auto contents =
      read_wrapped(*disk.open(file), 0, Magic::kIdentity, disk.block_bytes(), &identity.pledged);
  if (!contents) return std::nullopt;
  Reader reader(*contents);
  if (!reader.get(identity.owner, identity.incarnation, identity.stage)) return std::nullopt;
  if (!reader.done() && !reader.get(identity.group_size)) return std::nullopt;
  if (!reader.done() && !reader.get(identity.lineage)) return std::nullopt;
  // No release rewrote the file before it had a pledge to record.
  identity.pledged = std::max(identity.pledged, kOldestFormat);
  return identity;
}

}  // namespace

Checksum life_of(const Identity& identity) {
  return checksum_of(encode(identity.owner, identity.incarnation));
}

std::string describe(const Owner& owner) {
  return fmt::format("replica {} of group {} in cluster {:016x}{:016x}", owner.replica, owner.group,
                     owner.cluster.high, owner.cluster.low);
}

Path identity_file(const Path& folder) { return folder / "identity"; }

std::optional<Identity> read_identity(Disk& disk, const Path& folder) {
  return read_file(disk, identity_file(folder));
}

std::optional<Identity> read_spare_identity(Disk& disk, const Path& folder) {
  return read_file(disk, folder / kSpare);
}

std::optional<Identity> read_newest_identity(Disk& disk, const Path& folder) {
  auto identity = read_identity(disk, folder);
  if (!identity || !identity->unused()) return identity;
  const auto spare = read_spare_identity(disk, folder);
  return spare && spare->owner == identity->owner ? spare : identity;
}

std::optional<Identity> read_any_identity(Disk& disk, const Path& folder) {
  const auto identity = read_newest_identity(disk, folder);
  return identity ? identity : read_spare_identity(disk, folder);
}

void write_identity(Disk& disk, const Path& folder, const Identity& identity) {
  Bytes contents = encode(identity.owner, identity.incarnation, identity.stage);
  // Release 0.2.0 takes one more byte for damage, and its directories have no size to record.
  const bool was_recovered = identity.lineage != Lineage{};
  if (identity.group_size != 0 || was_recovered) Writer(contents).put(identity.group_size);
  if (was_recovered) Writer(contents).put(identity.lineage);
  replace_file(disk, identity_file(folder), Magic::kIdentity, contents, identity.pledged);
  if (identity.unused()) return;
  replace_file(disk, folder / kSpare, Magic::kIdentity, contents, identity.pledged);
}

}  // namespace tessera::storage
