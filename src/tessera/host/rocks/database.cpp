#include "tessera/host/rocks/database.h"

#include <absl/container/flat_hash_map.h>
#include <rocksdb/listener.h>

#include <algorithm>
#include <fstream>

#include "tessera/base/codec.h"
#include "tessera/base/prefetch.h"
#include "tessera/host/rocks/files.h"
#include "tessera/host/rocks/status.h"
#include "tessera/host/rocks/view.h"

namespace tessera::state {
namespace {

// Covers the keys and values of the store, the results and the inventory.
constexpr uint32_t kFormatVersion = 3;
// Global: the format version, then a Header.
constexpr Table kHeader = 255;

struct Header {
  std::optional<Bytes> meta;
  bool holds_shredded =
      true;  // The files may. Format 1 ends before this, and kept what it archived.
};
// Once sorted, a batch's writes are scattered over its memory.
constexpr size_t kWritesAhead = 8;
// Twice the largest manifest.
constexpr uint64_t kRoomToOpen = 32 * kMiB;

// After a full disk RocksDB would go on without compactions, or wait for room and try again. Here
// any failure is final.
class FailureListener final : public rocksdb::EventListener {
 public:
  explicit FailureListener(FirstFailure& failure) : failure_(failure) {}

  void OnBackgroundError(rocksdb::BackgroundErrorReason /*why*/, rocksdb::Status* error) override {
    failure_.guard([&] { throw_if_failed(*error); });
  }
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*why*/, rocksdb::Status /*error*/,
                            bool* recover) override {
    *recover = false;
  }

 private:
  FirstFailure& failure_;
};

class StampListener final : public rocksdb::EventListener {
 public:
  StampListener(os::FileStamps& stamps, FirstFailure& failure)
      : stamps_(stamps), failure_(failure) {}

  void OnTableFileCreated(const rocksdb::TableFileCreationInfo& info) override { note(info); }
  void OnBlobFileCreated(const rocksdb::BlobFileCreationInfo& info) override { note(info); }
  void OnTableFileDeleted(const rocksdb::TableFileDeletionInfo& info) override { forget(info); }
  void OnBlobFileDeleted(const rocksdb::BlobFileDeletionInfo& info) override { forget(info); }

 private:
  static std::string name_in(const auto& info) {
    return std::filesystem::path(info.file_path).filename();
  }
  void note(const auto& info) {
    if (!info.status.ok()) return;
    failure_.guard([&] { reporting_disk_errors([&] { stamps_.note(name_in(info)); }); });
  }
  void forget(const auto& info) { stamps_.forget(name_in(info)); }

  os::FileStamps& stamps_;
  FirstFailure& failure_;
};

// `failure` must outlast it.
std::unique_ptr<rocksdb::DB> open(const std::filesystem::path& directory, rocksdb::Options options,
                                  FirstFailure& failure) {
  options.listeners.push_back(std::make_shared<FailureListener>(failure));
  rocksdb::DB* db = nullptr;
  // RocksDB throws if it is refused a thread, and its others then run on in a half-made database.
  throw_if_failed([&]() noexcept { return rocksdb::DB::Open(options, directory, &db); }());
  return std::unique_ptr<rocksdb::DB>(db);
}

// One write goes to one memtable, and one edit of the manifest records its flush. That is what
// makes a checkpoint atomic without a write-ahead log.
void write_durably(rocksdb::DB& db, rocksdb::WriteBatch& writes, const Header& header) {
  throw_if_failed(
      writes.Put(slice_of(Key::global(kHeader).bytes()), slice_of(encode(kFormatVersion, header))));
  rocksdb::WriteOptions unlogged;
  unlogged.disableWAL = true;
  throw_if_failed(db.Write(unlogged, &writes));
  rocksdb::FlushOptions at_once;
  at_once.allow_write_stall = true;
  throw_if_failed(db.Flush(at_once));
}

Header read_header(rocksdb::DB& db) {
  std::string bytes;
  throw_if_failed(db.Get({}, slice_of(Key::global(kHeader).bytes()), &bytes));
  Reader reader(bytes_of(bytes));
  uint32_t version = 0;
  if (reader.get(version) && version > kFormatVersion) {
    throw DiskError("the checkpoint has format version " + std::to_string(version) +
                    ", and this program reads up to version " + std::to_string(kFormatVersion));
  }
  Header header;
  if (!(version == 1 ? reader.get(header.meta) : reader.get(header))) {
    throw Damaged("the checkpoint's header is malformed");
  }
  return header;
}

// Deletes what an unfinished checkpoint, compaction or wipe has left. It writes nothing, whereas
// RocksDB must write a manifest before it tidies up.
void free_room(const std::filesystem::path& directory, const rocksdb::Options& options) {
  rocksdb::DB* opened = nullptr;
  throw_if_failed(rocksdb::DB::OpenForReadOnly(options, directory, &opened));
  const std::unique_ptr<rocksdb::DB> db(opened);
  read_header(*db);
  FirstFailure unused;
  os::FileStamps stamps(directory);
  Volumes(*db, unused, stamps, false).remove_leftovers();
  std::vector<std::string> live;
  uint64_t manifest_size = 0;
  throw_if_failed(db->GetLiveFiles(live, &manifest_size, /*flush_memtable=*/false));
  for (const auto& file : std::filesystem::directory_iterator(directory)) {
    const std::string name = file.path().filename();
    if (is_data_file(name) && !name.ends_with(kVolumeSuffix) &&
        std::ranges::count(live, "/" + name) == 0) {
      std::filesystem::remove(file);
    }
  }
}

using Writes = std::vector<const Batch::Write*>;

// A commit's writes, without those that a drop follows. Writes to one key keep their order.
struct Sorted {
  Writes drops;
  std::vector<Writes> bulk;  // By event.
  Writes others;
  size_t other_bytes = 0;
};

// A table's keys mostly come in order, but the events' are interleaved, and the memtable takes keys
// much faster in order.
Sorted sort_by_table(std::span<const Batch* const> batches) {
  struct Placed {
    __uint128_t prefix;  // The key's first bytes, as far as its table.
    const Batch::Write* write;
  };
  Sorted sorted;
  std::vector<Placed> others;
  absl::flat_hash_map<uint64_t, Writes> bulk;
  absl::flat_hash_map<uint64_t, size_t> dropped_before;  // A place in `others`.
  for (const Batch* batch : batches) {
    for (const auto* write = batch->first(); write != nullptr; write = write->next) {
      const ByteView key = bytes_of(write->key());
      if (write->action == Batch::Action::kErasePrefix) {
        sorted.drops.push_back(write);
        bulk.erase(number_in(key, 1));
        dropped_before[number_in(key, 1)] = others.size();
      } else if (is_bulk(write->key())) {
        bulk[number_in(key, 1)].push_back(write);
      } else {
        __uint128_t prefix = 0;
        for (size_t at = 0; at <= Key::kEventBytes; ++at) {
          prefix = prefix << 8 | (at < key.size() ? key[at] : 0);
        }
        others.push_back({prefix, write});
        sorted.other_bytes += sizeof *write + write->key_size + write->value_size;
      }
    }
  }
  for (size_t at = 0; at < others.size() && !dropped_before.empty(); ++at) {
    const bool global = others[at].prefix >> 8 * Key::kEventBytes == 0;
    const auto drop = dropped_before.find(static_cast<uint64_t>(others[at].prefix >> 8));
    if (!global && drop != dropped_before.end() && at < drop->second) others[at].write = nullptr;
  }
  std::ranges::stable_sort(others, {}, &Placed::prefix);
  for (const Placed& placed : others) {
    if (placed.write != nullptr) sorted.others.push_back(placed.write);
  }
  for (auto& [event, writes] : bulk) sorted.bulk.push_back(std::move(writes));
  std::ranges::sort(sorted.bulk, {}, [](const Writes& writes) { return writes[0]->key(); });
  return sorted;
}

// Left to itself the buffer would double, and it is the largest that a replica has.
void make_room(rocksdb::WriteBatch& batch, size_t bytes) {
  if (batch.Data().capacity() >= bytes) return;
  batch = rocksdb::WriteBatch();  // First, so that the new buffer can take the old one's place.
  batch = rocksdb::WriteBatch(bytes + bytes / 4);
}

void add(const Writes& writes, rocksdb::WriteBatch& batch) {
  for (size_t at = 0; at < writes.size(); ++at) {
    prefetch(writes[std::min(at + kWritesAhead, writes.size() - 1)], 2 * kCacheLineBytes);
    const Batch::Write& write = *writes[at];
    throw_if_failed(write.action == Batch::Action::kPut ? batch.Put(write.key(), write.value())
                                                        : batch.Delete(write.key()));
  }
}

}  // namespace

Database::Database(std::filesystem::path directory, std::shared_ptr<const Tuning> tuning)
    : directory_(std::move(directory)), tuning_(std::move(tuning)) {
  require_at(directory_);
  if (std::filesystem::space(directory_).available < kRoomToOpen) {
    free_room(directory_, tuning_->options());
  }
  rocksdb::Options options = tuning_->options();
  options.listeners.push_back(std::make_shared<StampListener>(stamps_, *failure_));
  db_ = open(directory_, std::move(options), *failure_);
  read_header(*db_);  // First, since what a later format has written would look like damage.
  volumes_.emplace(*db_, *failure_, stamps_, tuning_->choices().hold_unsynced_writes);
  reclaimer_.emplace(*db_, *failure_);
}

Database::~Database() {
  reclaimer_.reset();
  volumes_.reset();
  db_ = nullptr;
  std::error_code ignored;  // The next start removes what is left.
  if (doomed_) std::filesystem::remove_all(directory_, ignored);
}

void Database::require_at(const std::filesystem::path& directory) {
  if (std::filesystem::exists(directory / "CURRENT")) return;
  throw Damaged("the checkpoint is damaged: " + directory.string() + " has no CURRENT file");
}

std::vector<std::string> Database::needed_files(uint64_t& manifest_size) const {
  std::vector<std::string> needed;
  throw_if_failed(db_->GetLiveFiles(needed, &manifest_size, /*flush_memtable=*/false));
  for (std::string& name : needed) name.erase(0, 1);  // A slash.
  std::erase_if(needed, [](const std::string& name) {
    return name != "CURRENT" && !is_manifest(name) && !is_data_file(name);
  });
  for (const uint64_t volume : volumes_->durable()) needed.push_back(volume_path({}, volume));
  return needed;
}

// RocksDB goes on appending to a manifest that was replaced, so the one in its place falls short.
// An earlier CURRENT names a manifest that is gone.
std::vector<std::string> Database::missing_files() const {
  uint64_t manifest_size = 0;
  std::vector<std::string> needed = needed_files(manifest_size);
  std::erase_if(needed, [&](const std::string& name) {
    if (is_data_file(name)) return stamps_.holds(name);
    const std::optional<os::FileStamp> stamp = os::stamp_of(directory_ / name);
    if (!stamp || is_manifest(name)) return stamp && stamp->size >= manifest_size;
    std::ifstream current(directory_ / name);
    std::string manifest;
    // Running out of descriptors is no reason to stop.
    return !current || (current >> manifest && os::stamp_of(directory_ / manifest));
  });
  return needed;
}

void Database::check_files() const {
  const std::vector<std::string> missing = missing_files();
  if (missing.empty()) return;
  // A file that a compaction or the janitor deleted meanwhile is no longer needed.
  for (const std::string& name : missing_files()) {
    if (std::ranges::count(missing, name) == 0) continue;
    throw DiskError((directory_ / name).string() + " was deleted or replaced while in use");
  }
}

void Database::create(const std::filesystem::path& directory, const Tuning& tuning) {
  rocksdb::Options options = tuning.options();
  options.create_if_missing = true;
  rocksdb::WriteBatch writes;
  FirstFailure failure;
  write_durably(*open(directory, options, failure), writes, {.holds_shredded = false});
}

void Database::commit(std::span<const Batch* const> batches, ByteView meta) {
  failure_->rethrow();
  count_nothing();
  const Sorted sorted = sort_by_table(batches);
  writes_.Clear();
  make_room(writes_, sorted.other_bytes);
  for (const Batch::Write* drop : sorted.drops) {
    const uint64_t event = number_in(bytes_of(drop->key()), 1);
    const std::string end = end_of_prefix(drop->key());
    reclaimer_->before_erase({drop->key(), end});
    throw_if_failed(writes_.DeleteRange(drop->key(), end));
    throw_if_failed(writes_.Put(slice_of(Key::global(kDroppedTable).add(event).bytes()), {}));
    volumes_->drop(event, writes_);
  }
  add(volumes_->write(sorted.bulk, writes_), writes_);
  add(sorted.others, writes_);
  const bool shreds = std::ranges::any_of(batches, &Batch::shreds);
  write_durably(*db_, writes_, {copy_of(meta), shreds || reclaimer_->holds_shredded()});
  if (shreds) reclaimer_->note_shredded();
  reclaimer_->after_commit();
  volumes_->after_commit();
  check_files();  // The log is trimmed on the strength of this checkpoint.
}

void Database::resume() {
  if (read_header(*db_).holds_shredded) reclaimer_->note_shredded();
  volumes_->remove_leftovers();
  uint64_t manifest_size = 0;
  for (const std::string& name : needed_files(manifest_size)) {
    if (is_data_file(name)) stamps_.note(name);
  }
  volumes_->resume();
}

bool Database::purge() {
  const bool wiped = volumes_->finish_chores();
  Header header = read_header(*db_);
  if (!std::exchange(header.holds_shredded, false)) return wiped;
  reclaimer_->rewrite_now();
  writes_.Clear();
  write_durably(*db_, writes_, header);
  return true;
}

std::optional<Bytes> Database::meta() const { return read_header(*db_).meta; }

std::shared_ptr<const View> Database::view(std::shared_ptr<FirstFailure> damage) {
  return view_of({shared_from_this(), db_.get()}, volumes_->pin(), std::move(damage));
}

std::unique_ptr<const FrozenFiles> Database::freeze() {
  return std::make_unique<FrozenFiles>(std::shared_ptr<rocksdb::DB>(shared_from_this(), db_.get()),
                                       *volumes_);
}

}  // namespace tessera::state
