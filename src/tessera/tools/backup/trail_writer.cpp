#include "tessera/tools/backup/trail_writer.h"

#include <fcntl.h>
#include <sys/file.h>

#include <charconv>

#include "tessera/host/os/path.h"
#include "tessera/host/rocks/files.h"
#include "tessera/host/storage/files.h"
#include "tessera/host/storage/real_disk.h"

namespace tessera::backup {
namespace {

os::Descriptor lock_at_once(const Path& path, int flags, const Path& folder) {
  const std::string what = "cannot lock " + path.string();
  os::Descriptor held(open(path.c_str(), flags | O_CLOEXEC), what.c_str());
  if (flock(held.get(), LOCK_EX | LOCK_NB) == 0) return held;
  if (errno != EWOULDBLOCK) throw std::system_error(errno, std::generic_category(), what);
  throw std::runtime_error("another backup is writing to " + folder.string());
}

// The lasting lock is on a file, since NFS does not show other hosts a folder's.
os::Descriptor claim_trail(const Path& folder, Uid cluster, const Cipher& cipher) {
  storage::RealDisk disk;
  storage::make_folders(disk, folder);
  if (!Trail::is_in(folder)) {
    const os::Descriptor creating = lock_at_once(folder, O_RDONLY | O_DIRECTORY, folder);
    if (!Trail::is_in(folder)) Trail::create(folder, cluster, cipher);
  }
  return lock_at_once(folder / Trail::kHeadName, O_RDWR, folder);
}

// Nothing can be restored from a damaged point, so it needs no files.
template <class Names>
std::optional<Point> first_intact(const Trail& trail, const Names& names) {
  for (const PointName name : names) {
    try {
      return trail.read(name);
    } catch (const Trail::Damaged&) {
      continue;
    }
  }
  return std::nullopt;
}

}  // namespace

TrailWriter::TrailWriter(const Path& folder, Uid cluster, const Cipher& cipher)
    : lock_(claim_trail(os::plain(folder), cluster, cipher)), trail_(os::plain(folder), cipher) {
  require_cluster(cluster);
  storage::RealDisk disk;
  storage::make_folders(disk, trail_.files_folder());
  storage::make_folders(disk, trail_.points_folder());
  for (const Path& entry : std::filesystem::directory_iterator(trail_.points_folder())) {
    if (entry.has_extension()) std::filesystem::remove(entry);  // It was being written.
  }
  std::ranges::copy(trail_.points(), std::back_inserter(points_));
  newest_ = first_intact(trail_, std::vector(points_.rbegin(), points_.rend())).value_or(Point{});
  for (; !points_.empty() && points_.back() != newest_.name; points_.pop_back())
    std::filesystem::remove(trail_.point_path(points_.back()));
  state::sync_path(trail_.points_folder());
  next_file_ = noted_ = newest_.next_file;
  for (const Path& entry : std::filesystem::directory_iterator(trail_.files_folder())) {
    const std::string name = entry.filename();
    uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    files_.insert(number);
  }
  tidy(0);
}

void TrailWriter::require_cluster(Uid cluster) const {
  if (cluster == trail_.cluster()) return;
  throw std::runtime_error(
      "the folder holds another cluster's backup. A restored cluster is a new one, and needs a new "
      "folder");
}

bool TrailWriter::has(const StoredFile& file) const {
  std::error_code missing;
  const uint64_t size = std::filesystem::file_size(trail_.file_path(file.number), missing);
  return !missing && size >= file.stored_bytes;
}

void TrailWriter::extend(StoredFile& file,
                         const std::function<void(const TakePiece&)>& fetch) const {
  const StoredFile before = file;
  const Path path = trail_.file_path(file.number);
  if (file.stored_bytes == 0) state::write_at(path, 0, {});
  std::filesystem::resize_file(path, file.stored_bytes);  // A failed round may have left more.
  Bytes piece;
  fetch([&](uint64_t /*offset*/, ByteView bytes) {
    append(piece, bytes);
    ByteView rest = piece;
    for (; rest.size() >= Trail::kPieceBytes; rest = rest.subspan(Trail::kPieceBytes))
      trail_.add_piece(file, rest.first(Trail::kPieceBytes));
    piece.erase(piece.begin(), piece.end() - std::ssize(rest));
  });
  if (!piece.empty()) trail_.add_piece(file, piece);
  state::sync_path(path);
  trail_.scan(before, file);
}

void TrailWriter::add(UnixMs began, UnixMs frozen, std::vector<PointGroup> groups) {
  const PointName name{newest_.name.number + 1, began};
  state::sync_path(trail_.files_folder());
  try {
    trail_.write({name, frozen, next_file_, std::move(groups)});
    newest_ = trail_.read(name);
  } catch (const std::runtime_error&) {
    std::filesystem::remove(trail_.point_path(name));  // Its files are about to go.
    throw;
  }
  points_.push_back(name);
}

void TrailWriter::tidy(UnixMs keep_from) {
  for (; points_.size() > 1 && points_.front().time < keep_from; points_.pop_front())
    std::filesystem::remove(trail_.point_path(points_.front()));
  state::sync_path(trail_.points_folder());
  for (; noted_ < next_file_; ++noted_) files_.insert(noted_);

  // A point takes files only from the one before it. So an older file that the oldest point lacks
  // is in none.
  const Point oldest = first_intact(trail_, points_).value_or(newest_);
  std::set<uint64_t> unused(files_.begin(), files_.lower_bound(oldest.next_file));
  for (const PointGroup& group : oldest.groups) {
    for (const StoredFile& file : group.files) unused.erase(file.number);
  }
  unused.insert(files_.lower_bound(newest_.next_file), files_.end());
  for (const uint64_t number : unused) {
    std::filesystem::remove(trail_.file_path(number));
    files_.erase(number);
  }
}

}  // namespace tessera::backup
