// A trail is the folder of a following backup, or with one point that of an encrypted single one:
//   trail               which cluster it follows, and whether it is encrypted
//   points/NUMBER-TIME  each lists one checkpoint's files for every group
//   files/NUMBER        a replica's file, as a row of pieces. It only grows, so points share it
#pragma once

#include "tessera/replication/wire/ids.h"
#include "tessera/tools/backup/cipher.h"

namespace tessera::backup {

// The start of one of the trail's files.
struct StoredFile {
  uint64_t number = 0;
  uint64_t size = 0;          // Of the replica's bytes.
  uint64_t stored_bytes = 0;  // With the pieces' lengths and seals.
  Checksum digest;            // Each piece's seeds the next one's.
  bool operator==(const StoredFile&) const = default;

  void grow(ByteView piece, uint64_t stored_as) {
    size += piece.size();
    stored_bytes += stored_as;
    digest = checksum_of(piece, digest.value);
  }
};

struct PointGroup {
  ReplicaId replica = kNoReplica;
  Run run;  // Files' names mean something only within it.
  Snapshot snapshot;
  std::vector<StoredFile> files;  // One for each of the snapshot's.
  Heritage heritage;
};

struct PointName {
  uint64_t number = 0;
  UnixMs time = 0;  // The point has all that was confirmed before this.
  auto operator<=>(const PointName&) const = default;
};

struct Point {
  PointName name;
  UnixMs frozen = 0;               // It has nothing that was asked for after this.
  uint64_t next_file = 0;          // Files that later points add are numbered from here.
  std::vector<PointGroup> groups;  // A retired one is empty.
};

// Reads a trail, even one that is being written. It throws std::runtime_error.
class Trail {
 public:
  struct Damaged : std::runtime_error {
    explicit Damaged(const Path& file) : runtime_error(file.string() + " is damaged") {}
  };
  static constexpr const char* kHeadName = "trail";
  // The most that a piece holds, without its seal.
  static constexpr size_t kPieceBytes = 256 * kKiB;

  static bool is_in(const Path& folder);
  // The folder must be empty.
  static void create(const Path& folder, Uid cluster, const Cipher& cipher);

  // Throws unless the cipher is the trail's.
  Trail(Path folder, const Cipher& cipher);

  [[nodiscard]] Uid cluster() const { return cluster_; }
  // The oldest comes first.
  [[nodiscard]] std::vector<PointName> points() const;
  [[nodiscard]] Point read(PointName name) const;
  // The newest that holds nothing from after `until`.
  [[nodiscard]] std::optional<Point> find(UnixMs until) const;
  // Makes an ordinary, verified backup of it in an empty folder.
  [[nodiscard]] Contents unpack(const Point& point, const Path& into) const;

  // The rest is for TrailWriter.

  [[nodiscard]] Path files_folder() const { return folder_ / "files"; }
  [[nodiscard]] Path points_folder() const { return folder_ / "points"; }
  [[nodiscard]] Path file_path(uint64_t number) const;
  [[nodiscard]] Path point_path(PointName name) const;
  void write(const Point& point) const;
  void add_piece(StoredFile& file, ByteView piece) const;
  // Checks the pieces that `to` has beyond `from`, and hands them to `take`.
  void scan(StoredFile from, const StoredFile& to, const TakePiece& take = {}) const;

 private:
  Path folder_;
  Cipher cipher_;
  Uid cluster_;
};

}  // namespace tessera::backup
