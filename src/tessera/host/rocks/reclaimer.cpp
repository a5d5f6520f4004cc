#include "tessera/host/rocks/reclaimer.h"

#include <filesystem>
#include <future>
#include <utility>

#include "tessera/base/bytes.h"
#include "tessera/host/os/clock.h"
#include "tessera/host/rocks/status.h"

namespace tessera::state {
namespace {

using Properties = rocksdb::DB::Properties;

// Less is not worth moving live values for.
constexpr uint64_t kLeastDeadBytes = 64 * kMiB;
// What checkpoints may add while a rewrite runs.
constexpr uint64_t kGrowthBytes = 512 * kMiB;
// The live size is an estimate, and others may fill the disk too. So a rewrite looks this often,
// and gives up when this little room is left.
constexpr Duration kRoomCheckPeriod = 20ms;
constexpr uint64_t kLeastRoomBytes = kGrowthBytes / 2;
// A rewrite is due once the dead bytes are this share of the live ones. It is drawn anew each time,
// so that a group's replicas seldom rewrite at once.
constexpr double kLeastPatience = 0.6;
constexpr double kMostPatience = 1.0;
// On a disk that will soon have no room for a rewrite, this share is enough.
constexpr double kPatienceWhenTight = 0.2;

// Each checkpoint may add a blob file, however small. A rewrite merges them once there are this
// many, and one more for each kBytesPerBlobFile, which keeps rewrites of a large state rare.
constexpr uint64_t kLeastBlobFiles = 256;
constexpr uint64_t kBytesPerBlobFile = 4 * kMiB;

// Spares programs that open a state only briefly.
constexpr Duration kLeastShreddingWait = 5s;
constexpr Duration kDueCheckPeriod = 1s;

}  // namespace

Reclaimer::Reclaimer(rocksdb::DB& db, FirstFailure& failure)
    : Reclaimer(db, failure, [&db] {
        std::error_code unknown;  // Then the room reads as unlimited.
        return std::filesystem::space(db.GetName(), unknown).available;
      }) {}

Reclaimer::~Reclaimer() {
  {
    const std::lock_guard lock(mutex_);
    stopped_ = true;
  }
  changed_.notify_one();
  db_.DisableManualCompaction();
  thread_.join();
}

uint64_t Reclaimer::property(const std::string& name) const {
  uint64_t value = 0;
  db_.GetIntProperty(name, &value);
  return value;
}

uint64_t Reclaimer::stored_bytes() const {
  return property(Properties::kLiveSstFilesSize) + property(Properties::kLiveBlobFileSize);
}

// Blob files have no order, so a range's share of the tables stands for its share of everything.
void Reclaimer::before_erase(const rocksdb::Range& range) {
  const uint64_t tables = property(Properties::kLiveSstFilesSize);
  uint64_t in_range = 0;
  throw_if_failed(db_.GetApproximateSizes(db_.DefaultColumnFamily(), &range, 1, &in_range));
  if (tables == 0) return;
  pinned_bytes_ += static_cast<uint64_t>(static_cast<double>(in_range) / tables * stored_bytes());
}

rocksdb::SequenceNumber Reclaimer::unpinned() const {
  const rocksdb::SequenceNumber latest = db_.GetLatestSequenceNumber();
  const uint64_t oldest = property(Properties::kOldestSnapshotSequence);
  return oldest == 0 ? latest : std::min(oldest, latest);
}

bool Reclaimer::has_too_many_files() const {
  rocksdb::ColumnFamilyMetaData files;
  db_.GetColumnFamilyMetaData(&files);
  return files.blob_files.size() > kLeastBlobFiles + stored_bytes() / kBytesPerBlobFile;
}

bool Reclaimer::rewrite_due() const {
  const bool scattered = has_too_many_files();
  if (dead_bytes_ < kLeastDeadBytes && !shredded_ && !scattered) return false;
  const uint64_t stored = stored_bytes();
  const uint64_t live = stored - std::min(stored, dead_bytes_);
  const uint64_t room = room_();
  // To run out of room would stop the replica.
  if (room < live + kGrowthBytes) return false;
  if (scattered) return true;
  if (shredded_ && unpinned() >= shredded_->first) {
    const Duration wait = std::clamp<Duration>(stored / kShreddingBytesPerS * 1s,
                                               kLeastShreddingWait, kLongestShreddingWait);
    if (os::now() - shredded_->since >= wait * patience_) return true;
  }
  if (dead_bytes_ < kLeastDeadBytes) return false;
  const bool tight = room < live + live / 2 + 2 * kGrowthBytes;
  return static_cast<double>(dead_bytes_) >= (tight ? kPatienceWhenTight : patience_) * live;
}

rocksdb::Status Reclaimer::rewrite(std::unique_lock<std::mutex>& lock, uint64_t least_room) {
  const Instant began = os::now();
  const rocksdb::SequenceNumber covered = unpinned();
  dead_bytes_ = 0;
  patience_ = std::uniform_real_distribution(kLeastPatience, kMostPatience)(random_);
  lock.unlock();
  std::atomic<bool> given_up = false;
  rocksdb::CompactRangeOptions everything;
  everything.allow_write_stall = true;
  everything.blob_garbage_collection_policy = rocksdb::BlobGarbageCollectionPolicy::kForce;
  everything.blob_garbage_collection_age_cutoff = 1;
  everything.canceled = &given_up;
  std::future<rocksdb::Status> compaction = std::async(
      std::launch::async, [&] { return db_.CompactRange(everything, nullptr, nullptr); });
  do {
    if (room_() < least_room) given_up = true;
  } while (compaction.wait_for(kRoomCheckPeriod) != std::future_status::ready);
  rocksdb::Status status = compaction.get();

  lock.lock();
  if (!shredded_) return status;
  if (status.ok() && covered >= shredded_->last) {
    shredded_.reset();
  } else {
    shredded_ = {began, shredded_->last, shredded_->last};
  }
  return status;
}

void Reclaimer::run() {
  pthread_setname_np(pthread_self(), "rewrite");
  std::unique_lock lock(mutex_);
  while (!stopped_) {
    // The estimate starts from nothing at each start, and is low for busy events. RocksDB's own
    // count lasts, but has only what its compactions have come across.
    if (std::exchange(committed_, false)) {
      dead_bytes_ = std::max(dead_bytes_, property(Properties::kLiveBlobFileGarbageSize));
    }
    if (rewrite_due()) {
      const rocksdb::Status status = rewrite(lock, kLeastRoomBytes);
      if (!status.IsManualCompactionPaused()) throw_if_failed(status);
    }
    if (stopped_) return;
    shredded_ ? void(changed_.wait_for(lock, kDueCheckPeriod)) : changed_.wait(lock);
  }
}

void Reclaimer::rewrite_now() {
  std::unique_lock lock(mutex_);
  throw_if_failed(rewrite(lock, 0));  // No replica needs the room.
}

void Reclaimer::note_shredded() {
  const rocksdb::SequenceNumber latest = db_.GetLatestSequenceNumber();
  const std::lock_guard lock(mutex_);
  if (!shredded_) shredded_ = {os::now(), latest};
  shredded_->last = latest;
  changed_.notify_one();
}

bool Reclaimer::holds_shredded() {
  const std::lock_guard lock(mutex_);
  return shredded_.has_value();
}

void Reclaimer::after_commit() {
  {
    const std::lock_guard lock(mutex_);
    dead_bytes_ += std::exchange(unpinning_bytes_, std::exchange(pinned_bytes_, 0));
    committed_ = true;
  }
  changed_.notify_one();
}

}  // namespace tessera::state
