// A backup is a folder: each group's checkpoint files in gN/, and a `contents` file that lists
// them.
#pragma once

#include <filesystem>

#include "tessera/host/config/keys.h"
#include "tessera/replication/ports/service.h"
#include "tessera/replication/wire/checkpoint_meta.h"

namespace tessera::backup {

using Path = std::filesystem::path;

struct SavedGroup {
  Snapshot snapshot;
  std::vector<Checksum> digests;  // One for each of the snapshot's files.
  Heritage heritage;

  [[nodiscard]] bool retired() const { return snapshot.meta.empty(); }
};

struct Contents {
  Uid cluster;
  std::vector<SavedGroup> groups;
};

// Everything here throws std::runtime_error.

// What a file of records holds, or nothing if it is damaged.
struct Envelope {
  Bytes contents;
  uint8_t version = 0;
};
std::optional<Envelope> read_envelope(const Path& file);

Contents read_contents(const Path& folder);
void write_contents(const Path& folder, const Contents& contents);

Path group_folder(const Path& folder, GroupId group);
// Throws unless the name stays within the group's folder.
Path path_of(const Path& folder, GroupId group, const SnapshotFile& file);
CheckpointMeta checkpoint_of(const Snapshot& snapshot);

// Replaces the group's folder with the snapshot's files, and fills in their digests. `fetch` hands
// `take` each piece of the file with that number.
using TakePiece = std::function<void(uint64_t offset, ByteView bytes)>;
void write_group(const Path& folder, GroupId group, SavedGroup& saved,
                 const std::function<void(uint32_t file, const TakePiece& take)>& fetch);

// Reads a file of the stated size, hands `take` each piece, and returns its digest.
Checksum scan_file(const Path& path, uint64_t size, const TakePiece& take = {});

}  // namespace tessera::backup
