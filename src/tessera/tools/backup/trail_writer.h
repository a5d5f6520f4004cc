#pragma once

#include <atomic>
#include <deque>
#include <set>

#include "tessera/host/os/descriptor.h"
#include "tessera/tools/backup/trail.h"

namespace tessera::backup {

// Adds points to a trail, and deletes old ones. Wherever it is killed, each point in the folder is
// whole. It throws std::runtime_error.
class TrailWriter {
 public:
  // Begins a trail, or takes one up. Throws if that has another writer, cluster or cipher.
  TrailWriter(const Path& folder, Uid cluster, const Cipher& cipher);

  [[nodiscard]] const Trail& trail() const { return trail_; }
  // Before the first, it has no groups.
  [[nodiscard]] const Point& newest() const { return newest_; }
  // Throws unless it is the trail's.
  void require_cluster(Uid cluster) const;

  // Several threads may call these three at once, for different files.
  StoredFile new_file() { return {next_file_++}; }
  // False if the file has been deleted or cut short.
  [[nodiscard]] bool has(const StoredFile& file) const;
  // Appends what `fetch` hands over, syncs it, and reads it back.
  void extend(StoredFile& file, const std::function<void(const TakePiece&)>& fetch) const;

  // Its files are the newest point's, or new since.
  void add(UnixMs began, UnixMs frozen, std::vector<PointGroup> groups);
  // Deletes the points from before that time, but never the newest, and each file that no point
  // has.
  void tidy(UnixMs keep_from);

 private:
  os::Descriptor lock_;
  Trail trail_;
  std::deque<PointName> points_;
  Point newest_;
  std::set<uint64_t> files_;  // In the folder, at the last `tidy`.
  uint64_t noted_ = 0;        // Numbers from this one on have been given out since.
  std::atomic<uint64_t> next_file_ = 0;
};

}  // namespace tessera::backup
