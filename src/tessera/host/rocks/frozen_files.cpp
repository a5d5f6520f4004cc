#include "tessera/host/rocks/frozen_files.h"

#include <algorithm>
#include <future>

#include "tessera/base/checksum.h"
#include "tessera/host/rocks/checksums.h"
#include "tessera/host/rocks/manifest.h"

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
      // A wiped volume gets a new name, so that nobody keeps an earlier copy in its place.
      // Receivers take one number before the dash, so the zeros set the edition apart from the
      // prefix's.
      const std::string name =
          (file.edition == 0 ? "" : std::to_string(file.edition) + "0000000") + prefix + file.name;
      snapshot_.files.push_back({name, file.size, is_data_file(file.name)});
      readings_.emplace(name, Reading{file});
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
    uint64_t from = UINT64_MAX;  // The bytes between these two have been checked.
    uint64_t checked = 0;
    FileCheck check;                   // Until the end is reached.
    std::map<uint64_t, Piece> pieces;  // What the check was given, by offset.
  };

  Bytes read(Reading& reading, uint64_t offset, uint64_t size) const {
    if (offset < reading.from) begin_check(reading, offset);
    read_up_to(reading, offset);
    Bytes bytes;
    while (bytes.size() < size) {
      const uint64_t at = offset + bytes.size();
      const uint64_t left = size - bytes.size();
      append(bytes, at < reading.checked ? read_again(reading, at, left) : read_on(reading, left));
    }
    return bytes;
  }

  // A following backup has the start of a file, and asks only for the rest. If another reader's
  // first requests were merely overtaken, the new check also covers what that one has been given.
  void begin_check(Reading& reading, uint64_t from) const {
    reading.check = reading.file.new_check(from);
    reading.from = reading.checked = from;
    for (const auto& [begin, piece] : std::exchange(reading.pieces, {})) {
      read_up_to(reading, begin);
      require_same(reading, piece, read_on(reading, piece.size));
    }
  }

  void read_up_to(Reading& reading, uint64_t offset) const {
    while (reading.checked < offset) {
      read_on(reading, std::min(offset - reading.checked, kReadPieceBytes));
    }
  }

  ByteView read_on(Reading& reading, uint64_t size) const {
    const ByteView bytes = reader_.read(frozen_->path_of(reading.file), reading.checked, size);
    reading.check(bytes);
    reading.pieces[reading.checked] = {size, checksum_of(bytes)};
    reading.checked += size;
    if (reading.checked == reading.file.size) reading.check = nullptr;
    return bytes;
  }

  // Stops at the end of the piece that `offset` is in.
  ByteView read_again(const Reading& reading, uint64_t offset, uint64_t most) const {
    const auto& [begin, piece] = *std::prev(reading.pieces.upper_bound(offset));
    const ByteView bytes = reader_.read(frozen_->path_of(reading.file), begin, piece.size);
    require_same(reading, piece, bytes);
    return bytes.subspan(offset - begin, std::min(most, begin + piece.size - offset));
  }

  void require_same(const Reading& reading, const Piece& piece, ByteView bytes) const {
    if (checksum_of(bytes) == piece.checksum) return;
    throw Damaged("the checkpoint is damaged: " + frozen_->path_of(reading.file).string() +
                  " changed while it was copied");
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
// An open takes longer as the state grows, so a check of the manifest's end goes by checksums
// alone.
FileCheck check_of_manifest(rocksdb::DB& db, rocksdb::SequenceNumber sequence, uint64_t size,
                            uint64_t& from) {
  from -= from % kManifestBlockBytes;
  return [&db, sequence, size, from, bytes = Bytes()](ByteView piece) mutable {
    append(bytes, piece);
    if (from + bytes.size() < size) return;
    if (!are_intact_records(bytes))
      throw Damaged("the checkpoint is damaged: a bad record in the manifest in " + db.GetName());
    if (from > 0) return;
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
         std::bind_front(check_of_volume, std::ref(*db_), snapshot_.snapshot(), serial, volume),
         volumes.edition_of(serial)});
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
    File& added =
        files_.emplace_back(File{file.relative_filename, file.size,
                                 [](uint64_t& /*from*/) { return [](ByteView /*piece*/) {}; }});
    if (is_manifest(added.name)) {
      added.new_check = std::bind_front(check_of_manifest, std::ref(*db_),
                                        snapshot_.snapshot()->GetSequenceNumber(), file.size);
    }
    if (!is_data_file(added.name) || file.file_checksum.empty()) continue;
    added.new_check = [path = path_of(added), size = file.size,
                       sum = file.file_checksum](uint64_t& from) {
      from = 0;
      return check_by_xxh3(path, size, sum);
    };
  }
}

std::filesystem::path FrozenFiles::path_of(const File& file) const {
  return std::filesystem::path(db_->GetName()) / file.name;
}

void FrozenFiles::verify(const File& file, DirectReader* direct) const {
  const std::filesystem::path path = path_of(file);
  uint64_t at = 0;
  const FileCheck check = file.new_check(at);
  for (; at < file.size; at += kReadPieceBytes) {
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
