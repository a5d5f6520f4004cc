// The file that says whose a data directory is.
#pragma once

#include <optional>

#include "tessera/base/checksum.h"
#include "tessera/host/storage/disk.h"
#include "tessera/replication/wire/generation.h"
#include "tessera/replication/wire/request.h"

namespace tessera::storage {

struct Owner {
  Uid cluster;
  GroupId group = 0;
  ReplicaId replica = 0;
  bool operator==(const Owner&) const = default;
};

enum class Stage : uint8_t {
  kFounded,   // Never started, so it needs no mark yet.
  kClearing,  // Files of an earlier life may still be in place.
  kLive,
  kRestored,  // As kFounded, but it belongs with a backup's state.
  kFounding,  // As kClearing, and a recovery's state may have yet to be put in their place.
};

struct Identity {
  Owner owner;
  Incarnation incarnation = Incarnation::kNone;
  Stage stage = Stage::kClearing;
  // The newest log format that the directory may hold. It is stored as the file's version.
  uint8_t pledged = kOldestFormat;
  uint8_t group_size = 0;  // As it was founded. Zero if this directory has no record of that.
  Lineage lineage;

  bool operator==(const Identity&) const = default;
  [[nodiscard]] bool unused() const {
    return stage == Stage::kFounded || stage == Stage::kRestored;
  }
};

// Names one life of one replica, in its mark and its frames.
Checksum life_of(const Identity& identity);
std::string describe(const Owner& owner);

Path identity_file(const Path& folder);
// Empty if the file is missing or damaged. Throws Refusal for a newer format.
std::optional<Identity> read_identity(Disk& disk, const Path& folder);
// The same for the copy that a replica keeps from its first start on. No founder's directory has
// one, so it survives when such a directory is copied over this one.
std::optional<Identity> read_spare_identity(Disk& disk, const Path& folder);
// As read_identity, but the spare if the replica's own founding identity has been copied back.
std::optional<Identity> read_newest_identity(Disk& disk, const Path& folder);
// That, or the spare if the file itself is missing or damaged.
std::optional<Identity> read_any_identity(Disk& disk, const Path& folder);
// Atomic and durable. Unless it is unused, it then becomes the spare too.
void write_identity(Disk& disk, const Path& folder, const Identity& identity);

}  // namespace tessera::storage
