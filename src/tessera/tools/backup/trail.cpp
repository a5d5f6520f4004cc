#include "tessera/tools/backup/trail.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <sstream>

#include "tessera/base/codec.h"
#include "tessera/host/rocks/files.h"
#include "tessera/host/storage/files.h"
#include "tessera/host/storage/real_disk.h"
#include "tessera/tools/backup/restore.h"

namespace tessera::backup {
namespace {

struct TrailHead {
  Uid cluster;
  std::optional<Bytes> sealed;  // The cluster's ID again, by which to try a key.
};

std::string text_of_name(PointName name) {
  return fmt::format("{:010}-{}", name.number, name.time);
}

Bytes read_record(const Path& file) {
  std::optional<Envelope> envelope = read_envelope(file);
  if (!envelope) throw Trail::Damaged(file);
  return std::move(envelope->contents);
}

void write_record(const Path& file, ByteView contents) {
  storage::RealDisk disk;
  storage::replace_file(disk, file, storage::Magic::kBackup, contents, storage::kFormatVersion);
}

}  // namespace

bool Trail::is_in(const Path& folder) { return std::filesystem::exists(folder / kHeadName); }

void Trail::create(const Path& folder, Uid cluster, const Cipher& cipher) {
  for (const Path& entry : std::filesystem::directory_iterator(folder)) {
    // A new volume has the first, and a start that was killed may have left the second.
    if (entry.filename() == "lost+found" || entry.stem() == kHeadName) continue;
    throw std::runtime_error(folder.string() + " is neither empty nor a following backup");
  }
  TrailHead head{cluster};
  if (cipher.has_key()) head.sealed = cipher.seal(encode(cluster), {});
  write_record(folder / kHeadName, encode(head));
}

Trail::Trail(Path folder, const Cipher& cipher) : folder_(std::move(folder)), cipher_(cipher) {
  const auto head = decode<TrailHead>(read_record(folder_ / kHeadName));
  if (!head) throw Damaged(folder_ / kHeadName);
  if (head->sealed.has_value() != cipher_.has_key()) {
    throw std::runtime_error(folder_.string() +
                             (head->sealed ? " is encrypted. Give its key with --key-file"
                                           : " is not encrypted, so it takes no --key-file"));
  }
  if (head->sealed && cipher_.open(*head->sealed, {}) != encode(head->cluster))
    throw std::runtime_error(folder_.string() + " was encrypted with another key");
  cluster_ = head->cluster;
}

std::vector<PointName> Trail::points() const {
  std::vector<PointName> names;
  for (const Path& entry : std::filesystem::directory_iterator(points_folder())) {
    PointName name;
    char dash = 0;
    std::istringstream(entry.filename().string()) >> name.number >> dash >> name.time;
    if (entry.filename() == text_of_name(name)) names.push_back(name);
  }
  std::ranges::sort(names);
  return names;
}

Point Trail::read(PointName name) const {
  if (!exists(point_path(name))) throw Damaged(point_path(name));  // An operator may delete some.
  const auto plain = cipher_.open(read_record(point_path(name)), encode(name));
  auto point = plain ? decode<Point>(*plain) : std::nullopt;
  const auto lists_all = [](const PointGroup& group) {
    return group.files.size() == group.snapshot.files.size();
  };
  if (!point || point->name != name || !std::ranges::all_of(point->groups, lists_all))
    throw Damaged(point_path(name));
  return std::move(*point);
}

void Trail::write(const Point& point) const {
  write_record(point_path(point.name), cipher_.seal(encode(point), encode(point.name)));
}

std::optional<Point> Trail::find(UnixMs until) const {
  for (std::vector<PointName> names = points(); !names.empty(); names.pop_back()) {
    if (names.back().time >= until) continue;
    if (Point point = read(names.back()); point.frozen <= until) return point;
  }
  return std::nullopt;
}

Contents Trail::unpack(const Point& point, const Path& into) const {
  Contents contents{cluster_};
  for (const PointGroup& stored : point.groups) {
    SavedGroup saved{.snapshot = stored.snapshot, .heritage = stored.heritage};
    if (!saved.retired()) {
      write_group(into, contents.groups.size(), saved, [&](uint32_t file, const TakePiece& take) {
        scan({stored.files[file].number}, stored.files[file], take);
      });
    }
    contents.groups.push_back(std::move(saved));
  }
  // An event that is whole in a copy had not been archived when the round began.
  finish(into, contents, [](api::EventId) { return false; });
  return contents;
}

Path Trail::file_path(uint64_t number) const { return files_folder() / std::to_string(number); }

Path Trail::point_path(PointName name) const { return points_folder() / text_of_name(name); }

void Trail::add_piece(StoredFile& file, ByteView piece) const {
  const Bytes sealed = cipher_.seal(piece, encode(file));
  const auto length = static_cast<uint32_t>(sealed.size());
  Bytes bytes(sizeof length);
  std::memcpy(bytes.data(), &length, sizeof length);
  append(bytes, sealed);
  // One that has been deleted meanwhile must not come back with a hole.
  state::OpenFile(file_path(file.number), O_WRONLY).write(file.stored_bytes, bytes);
  file.grow(piece, bytes.size());
}

void Trail::scan(StoredFile from, const StoredFile& to, const TakePiece& take) const {
  const Path path = file_path(to.number);
  const state::OpenFile file(path, O_RDONLY);
  if (file.size() < to.stored_bytes) throw Damaged(path);
  const auto bytes_at = [&](uint64_t offset, uint32_t size) {
    if (size > 2 * kPieceBytes || offset + size > to.stored_bytes) throw Damaged(path);
    Bytes bytes(size);
    file.read(offset, bytes, size);
    return bytes;
  };
  while (from.stored_bytes < to.stored_bytes) {
    uint32_t length = 0;
    std::memcpy(&length, bytes_at(from.stored_bytes, sizeof length).data(), sizeof length);
    const auto piece =
        cipher_.open(bytes_at(from.stored_bytes + sizeof length, length), encode(from));
    if (!piece) throw Damaged(path);
    if (take) take(from.size, *piece);
    from.grow(*piece, sizeof length + length);
  }
  if (from != to) throw Damaged(path);
}

}  // namespace tessera::backup
