#include "tessera/host/rocks/verification.h"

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

}  // namespace

Verification::Verification(std::shared_ptr<rocksdb::DB> db, const Volumes& volumes)
    : db_(std::move(db)), pin_(volumes.pin()), volumes_(volumes.list()) {
  throw_if_failed(db_->GetLiveFilesStorageInfo(
      {.include_checksum_info = true, .wal_size_for_flush = UINT64_MAX}, &files_));
  std::erase_if(files_, [](const auto& file) {
    return !is_data_file(file.relative_filename) || file.file_checksum.empty();
  });
  std::ranges::sort(files_, std::greater(), [](const auto& file) {
    return std::pair(file.file_type == rocksdb::kTableFile, file.file_number);
  });
}

Janitor::Chores Verification::run() const {
  std::vector<std::function<void(DirectReader&)>> checks;
  for (uint64_t before = 0; const auto& file : files_) {
    checks.emplace_back([this, &file, cached = before < kCachedBytes](DirectReader& direct) {
      const auto path = std::filesystem::path(db_->GetName()) / file.relative_filename;
      if (xxh3_of_file(path, cached ? nullptr : &direct) != file.file_checksum) {
        throw Damaged("the checkpoint is damaged: " + path.string() + " has the wrong checksum");
      }
    });
    before += file.size;
  }
  Janitor::Chores unwiped;
  for (const auto& volume : volumes_) {
    checks.emplace_back([this, &volume, &places = unwiped.wipes[volume.first]](auto& direct) {
      places = verify_volume(*db_, snapshot_.snapshot(), volume.first, volume.second, direct);
    });
  }

  std::atomic<size_t> next = 0;
  std::array<std::future<void>, kVerifyingThreads> threads;
  for (std::future<void>& thread : threads) {
    thread = std::async(std::launch::async, [&] {
      DirectReader direct(kReadPieceBytes);
      for (size_t at = next++; at < checks.size(); at = next++) checks[at](direct);
    });
  }
  for (std::future<void>& thread : threads) thread.get();
  std::erase_if(unwiped.wipes, [](const auto& volume) { return volume.second.empty(); });
  return unwiped;
}

}  // namespace tessera::state
