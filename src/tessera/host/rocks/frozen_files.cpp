#include "tessera/host/rocks/frozen_files.h"

#include <algorithm>
#include <future>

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
    damage_->guard_against<Damaged>(
        [&] { bytes = copy_of(read(readings_.at(file), offset, size)); });
    damage_->rethrow();
    return bytes;
  }

 private:
  struct Reading {
    const FrozenFiles::File& file;
    uint64_t checked = 0;  // Bytes, from the start.
    FileCheck check;       // While some are, but not all.
  };

  ByteView read(Reading& reading, uint64_t offset, uint64_t size) const {
    while (reading.checked < offset) {
      read_on(reading, reading.checked, std::min(offset - reading.checked, kReadPieceBytes));
    }
    return read_on(reading, offset, size);
  }

  // All before `offset` has been checked.
  ByteView read_on(Reading& reading, uint64_t offset, uint64_t size) const {
    const ByteView bytes = reader_.read(frozen_->path_of(reading.file), offset, size);
    if (offset + size <= reading.checked) return bytes;
    if (reading.checked == 0) reading.check = reading.file.new_check();
    reading.check(bytes.subspan(reading.checked - offset));
    reading.checked = offset + size;
    if (reading.checked == reading.file.size) reading.check = nullptr;
    return bytes;
  }

  std::unique_ptr<const FrozenFiles> frozen_;
  std::shared_ptr<FirstFailure> damage_;
  Snapshot snapshot_;
  mutable std::mutex mutex_;  // For the rest.
  mutable std::map<std::string, Reading> readings_;
  mutable DirectReader reader_{kReadPieceBytes};
};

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
    // The manifest has a checksum in each record, which RocksDB checks when it opens a copy.
    File& added = files_.emplace_back(
        File{file.relative_filename, file.size, [] { return [](ByteView /*piece*/) {}; }});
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
