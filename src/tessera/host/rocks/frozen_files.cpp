#include "tessera/host/rocks/frozen_files.h"

#include <algorithm>
#include <future>

#include "tessera/base/checksum.h"
#include "tessera/host/rocks/checksums.h"

namespace tessera::state {
namespace {

// A start reads the tables and the newest blob files again, to load the state. So this much of
// them is verified through the page cache.
constexpr uint64_t kCachedBytes = 256 * kMiB;
// With the log's, that makes three reads under way. More would hold up other replicas on the disk.
constexpr size_t kVerifyingThreads = 2;

class CheckedExport final : public Export {
 public:
  CheckedExport(std::unique_ptr<const FrozenFiles> frozen, Bytes meta, const std::string& prefix,
                std::shared_ptr<FirstFailure> damage)
      : frozen_(std::move(frozen)), damage_(std::move(damage)), snapshot_{std::move(meta)} {
    for (const FrozenFiles::File& file : frozen_->files()) {
      snapshot_.files.push_back({prefix + file.name, file.size, is_data_file(file.name)});
      readings_.emplace(prefix + file.name, Reading{file});
    }
  }

  [[nodiscard]] const Snapshot& snapshot() const override { return snapshot_; }

  [[nodiscard]] Bytes read(const std::string& file, uint64_t offset, uint32_t size) const override {
    const std::lock_guard lock(mutex_);
    Bytes bytes;
    damage_->rethrow();
    damage_->guard_against<Damaged>([&] { bytes = read(readings_.at(file), offset, size); });
    damage_->rethrow();
    return bytes;
  }

 private:
  struct Piece {
    uint64_t size = 0;
    Checksum checksum;
  };
  struct Reading {
    const FrozenFiles::File& file;
    uint64_t checked = 0;              // Bytes, from the start.
    FileCheck check;                   // While some are, but not all.
    std::map<uint64_t, Piece> pieces;  // What the check was given, by offset.
  };

  Bytes read(Reading& reading, uint64_t offset, uint64_t size) const {
    while (reading.checked < offset) {
      read_on(reading, std::min(offset - reading.checked, kReadPieceBytes));
    }
    Bytes bytes;
    while (bytes.size() < size) {
      const uint64_t at = offset + bytes.size();
      const uint64_t left = size - bytes.size();
      append(bytes, at < reading.checked ? read_again(reading, at, left) : read_on(reading, left));
    }
    return bytes;
  }

  ByteView read_on(Reading& reading, uint64_t size) const {
    const ByteView bytes = reader_.read(frozen_->path_of(reading.file), reading.checked, size);
    if (reading.checked == 0) reading.check = reading.file.new_check();
    reading.check(bytes);
    reading.pieces[reading.checked] = {size, checksum_of(bytes)};
    reading.checked += size;
    if (reading.checked == reading.file.size) reading.check = nullptr;
    return bytes;
  }

  // Stops at the end of the piece that `offset` is in.
  ByteView read_again(const Reading& reading, uint64_t offset, uint64_t most) const {
    const auto& [begin, piece] = *std::prev(reading.pieces.upper_bound(offset));
    const std::filesystem::path path = frozen_->path_of(reading.file);
    const ByteView bytes = reader_.read(path, begin, piece.size);
    if (checksum_of(bytes) != piece.checksum) {
      throw Damaged("the checkpoint is damaged: " + path.string() + " changed while it was copied");
    }
    return bytes.subspan(offset - begin, std::min(most, begin + piece.size - offset));
  }

  std::unique_ptr<const FrozenFiles> frozen_;
  std::shared_ptr<FirstFailure> damage_;
  Snapshot snapshot_;
  mutable std::mutex mutex_;  // For the rest.
  mutable std::map<std::string, Reading> readings_;
  mutable DirectReader reader_{kReadPieceBytes};
};

// Only RocksDB can read its manifest and CURRENT, and it does so only at an open. It takes a
// damaged last record for a torn write, and then opens a state from before `sequence`.
FileCheck check_by_opening(rocksdb::DB& db, rocksdb::SequenceNumber sequence, uint64_t size) {
  return [&db, sequence, left = size](ByteView piece) mutable {
    if ((left -= piece.size()) > 0) return;
    rocksdb::Options options = db.GetOptions();
    options.listeners.clear();
    rocksdb::DB* opened = nullptr;
    throw_if_failed(rocksdb::DB::OpenForReadOnly(options, db.GetName(), &opened));
    if (std::unique_ptr<rocksdb::DB>(opened)->GetLatestSequenceNumber() >= sequence) return;
    throw Damaged("the checkpoint is damaged: the manifest in " + db.GetName() + " breaks off");
  };
}

}  // namespace

FrozenFiles::FrozenFiles(std::shared_ptr<rocksdb::DB> db, const Volumes& volumes)
    : db_(std::move(db)), pin_(volumes.pin()) {
  for (const auto& [serial, volume] : volumes.list()) {
    files_.push_back(
        {volume_path({}, serial), volume.size,
         std::bind_front(check_of_volume, std::ref(*db_), snapshot_.snapshot(), serial, volume)});
  }
  std::vector<rocksdb::LiveFileStorageInfo> live;
  throw_if_failed(db_->GetLiveFilesStorageInfo(
      {.include_checksum_info = true, .wal_size_for_flush = UINT64_MAX}, &live));
  std::ranges::sort(live, {}, [](const auto& file) {
    return std::tuple(is_manifest(file.relative_filename), file.file_type == rocksdb::kTableFile,
                      file.file_number);
  });
  for (const rocksdb::LiveFileStorageInfo& file : live) {
    if (!is_data_file(file.relative_filename) && !is_manifest(file.relative_filename)) continue;
    File& added = files_.emplace_back(
        File{file.relative_filename, file.size, [] { return [](ByteView /*piece*/) {}; }});
    if (is_manifest(added.name)) {
      added.new_check = std::bind_front(check_by_opening, std::ref(*db_),
                                        snapshot_.snapshot()->GetSequenceNumber(), file.size);
    }
    if (!is_data_file(added.name) || file.file_checksum.empty()) continue;
    added.new_check = std::bind_front(check_by_xxh3, path_of(added), file.size, file.file_checksum);
  }
}

std::filesystem::path FrozenFiles::path_of(const File& file) const {
  return std::filesystem::path(db_->GetName()) / file.name;
}

void FrozenFiles::verify(const File& file, DirectReader* direct) const {
  const std::filesystem::path path = path_of(file);
  const FileCheck check = file.new_check();
  for (uint64_t at = 0; at < file.size; at += kReadPieceBytes) {
    const size_t size = std::min(file.size - at, kReadPieceBytes);
    direct != nullptr ? check(direct->read(path, at, size)) : check(read_at(path, at, size));
  }
}

bool FrozenFiles::verify_up_to(uint64_t most_bytes) const {
  std::vector<std::pair<const File*, bool>> chosen;  // With whether to cache it.
  uint64_t bytes = 0;
  for (size_t left = files_.size(); left > 0;) {
    const File& file = files_[--left];
    if (size_of(path_of(file)) < file.size) throw Damaged(path_of(file).string() + " is too short");
    if (file.size > most_bytes - bytes) continue;
    chosen.emplace_back(&file, bytes < kCachedBytes && !file.name.ends_with(kVolumeSuffix));
    bytes += file.size;
  }

  std::atomic<size_t> next = 0;
  std::array<std::future<void>, kVerifyingThreads> threads;
  for (std::future<void>& thread : threads) {
    thread = std::async(std::launch::async, [&] {
      DirectReader direct(kReadPieceBytes);
      for (size_t at = next++; at < chosen.size(); at = next++) {
        verify(*chosen[at].first, chosen[at].second ? nullptr : &direct);
      }
    });
  }
  for (std::future<void>& thread : threads) thread.get();
  return chosen.size() == files_.size();
}

std::shared_ptr<const Export> export_of(std::unique_ptr<const FrozenFiles> frozen, Bytes meta,
                                        const std::string& name_prefix,
                                        std::shared_ptr<FirstFailure> damage) {
  return std::make_shared<CheckedExport>(std::move(frozen), std::move(meta), name_prefix,
                                         std::move(damage));
}

}  // namespace tessera::state
