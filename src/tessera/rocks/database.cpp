#include "tessera/rocks/database.h"

#include <rocksdb/perf_level.h>

#include <algorithm>

#include "tessera/base/codec.h"
#include "tessera/base/prefetch.h"
#include "tessera/rocks/checksums.h"
#include "tessera/rocks/files.h"
#include "tessera/rocks/status.h"
#include "tessera/store/batch.h"

namespace tessera::store {
namespace {

// Covers the keys and values of the store, the results and the inventory.
constexpr uint32_t kFormatVersion = 2;
// Global: the format version, then a Header.
constexpr Table kHeader = 255;

struct Header {
  std::optional<Bytes> meta;
  bool holds_shredded =
      true;  // The files may. Format 1 ends before this, and kept what it archived.
};
// Once sorted, a batch's writes are scattered over its memory.
constexpr size_t kWritesAhead = 8;

rocksdb::Slice slice_of(ByteView bytes) { return text_of(bytes); }
ByteView bytes_in(const rocksdb::Slice& slice) { return bytes_of(slice.ToStringView()); }

// RocksDB counts every comparison for each thread, until that thread tells it not to.
void count_nothing() { rocksdb::SetPerfLevel(rocksdb::kDisable); }

std::unique_ptr<rocksdb::DB> open(const std::filesystem::path& directory,
                                  const rocksdb::Options& options) {
  rocksdb::DB* db = nullptr;
  throw_if_failed(rocksdb::DB::Open(options, directory, &db));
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

rocksdb::Status add(const Batch::Write& write, rocksdb::WriteBatch& writes, Reclaimer& reclaimer) {
  if (write.action == Batch::Action::kPut) return writes.Put(write.key(), write.value());
  if (write.action == Batch::Action::kErase) return writes.Delete(write.key());
  const std::string end = end_of_prefix(write.key());
  reclaimer.before_erase({write.key(), end});
  return writes.DeleteRange(write.key(), end);
}

// A table's keys mostly come in order, but the events' are interleaved, and the memtable takes keys
// much faster in order. Writes to one key keep their order, and none passes an erased range.
auto by_table(std::span<const Batch* const> batches) {
  using Prefix = std::array<char, Key::kEventBytes + 1>;
  std::vector<std::pair<Prefix, const Batch::Write*>> writes;
  size_t sorted = 0;
  const auto sort_the_rest = [&] {
    std::stable_sort(writes.begin() + sorted, writes.end(), [](const auto& a, const auto& b) {
      return std::memcmp(a.first.data(), b.first.data(), sizeof(Prefix)) < 0;
    });
  };
  for (const Batch* batch : batches) {
    for (const auto* write = batch->first(); write != nullptr; write = write->next) {
      if (write->action == Batch::Action::kErasePrefix) {
        sort_the_rest();
        sorted = writes.size() + 1;
      }
      Prefix& table = writes.emplace_back(Prefix{}, write).first;
      write->key().copy(table.data(), table.size());
    }
  }
  sort_the_rest();
  return writes;
}

// Left to itself the buffer would double, and it is the largest that a replica has.
void make_room(rocksdb::WriteBatch& writes, std::span<const Batch* const> batches) {
  size_t bytes = 0;
  for (const Batch* batch : batches) bytes += batch->bytes();
  if (writes.Data().capacity() >= bytes) return;
  writes = rocksdb::WriteBatch();  // First, so that the new buffer can take the old one's place.
  writes = rocksdb::WriteBatch(bytes + bytes / 16);
}

class RocksView final : public View {
 public:
  explicit RocksView(std::shared_ptr<rocksdb::DB> db) : db_(std::move(db)) {
    options_.snapshot = db_->GetSnapshot();
  }
  ~RocksView() override { db_->ReleaseSnapshot(options_.snapshot); }

  [[nodiscard]] std::optional<Bytes> get(const Key& key) const override {
    rocksdb::PinnableSlice value;
    if (!find(slice_of(key.bytes()), value)) return std::nullopt;
    return copy_of(bytes_in(value));
  }

  // Before RocksDB 8.5, an iterator that heeds erased ranges can skip a damaged file and report no
  // error. So this one ignores them, and a lookup says whether each key is still there.
  void scan(const Key& prefix, ByteView from, const Visitor& visit) const override {
    const std::string end = end_of_prefix(text_of(prefix.bytes()));
    const rocksdb::Slice bound(end);
    rocksdb::ReadOptions options = options_;
    options.iterate_upper_bound = &bound;
    options.ignore_range_deletions = true;
    const std::unique_ptr<rocksdb::Iterator> pair(db_->NewIterator(options));
    for (pair->Seek(slice_of(Key(prefix).add(from).bytes())); pair->Valid(); pair->Next()) {
      const ByteView suffix = bytes_in(pair->key()).subspan(prefix.bytes().size());
      rocksdb::PinnableSlice value;
      if (find(pair->key(), value) && !visit(suffix, bytes_in(value))) return;
    }
    throw_if_failed(pair->status());
  }

 private:
  bool find(const rocksdb::Slice& key, rocksdb::PinnableSlice& value) const {
    count_nothing();
    const auto status = db_->Get(options_, db_->DefaultColumnFamily(), key, &value);
    if (!status.IsNotFound()) throw_if_failed(status);
    return status.ok();
  }

  std::shared_ptr<rocksdb::DB> db_;
  rocksdb::ReadOptions options_;
};

// RocksDB's files never change, but for the manifest, which only grows. So holding off their
// deletion freezes a checkpoint without copying it.
class KeptFiles {
 public:
  explicit KeptFiles(rocksdb::DB& db) : db_(db) { throw_if_failed(db_.DisableFileDeletions()); }
  KeptFiles(const KeptFiles&) = delete;
  KeptFiles& operator=(const KeptFiles&) = delete;
  ~KeptFiles() { db_.EnableFileDeletions(/*force=*/false).PermitUncheckedError(); }

 private:
  rocksdb::DB& db_;
};

class RocksExport final : public Export {
 public:
  RocksExport(std::shared_ptr<rocksdb::DB> db, std::string name_prefix)
      : db_(std::move(db)), name_prefix_(std::move(name_prefix)) {}

  void list(Bytes meta) {
    snapshot_.meta = std::move(meta);
    std::vector<std::string> paths;
    uint64_t manifest_size = 0;
    throw_if_failed(db_->GetLiveFiles(paths, &manifest_size, /*flush_memtable=*/false));
    for (const std::filesystem::path path : paths) {
      const std::string name = path.filename();
      if (!is_data_file(name) && !is_manifest(name)) continue;
      const uint64_t size = is_data_file(name) ? size_of(path_of(name)) : manifest_size;
      snapshot_.files.push_back({name_prefix_ + name, size, is_data_file(name)});
    }
  }

  [[nodiscard]] const Snapshot& snapshot() const override { return snapshot_; }

  [[nodiscard]] Bytes read(const std::string& file, uint64_t offset, uint32_t size) const override {
    return read_at(path_of(file.substr(name_prefix_.size())), offset, size);
  }

 private:
  [[nodiscard]] std::string path_of(const std::string& name) const {
    return db_->GetName() + "/" + name;
  }

  std::shared_ptr<rocksdb::DB> db_;
  KeptFiles kept_{*db_};
  std::string name_prefix_;
  Snapshot snapshot_;
};

}  // namespace

Database::Database(std::filesystem::path directory, std::shared_ptr<const Tuning> tuning)
    : directory_(std::move(directory)), tuning_(std::move(tuning)) {
  if (!std::filesystem::exists(directory_ / "CURRENT")) {
    throw Damaged("the checkpoint is damaged: " + directory_.string() + " has no CURRENT file");
  }
  db_ = open(directory_, tuning_->options());
  reclaimer_.emplace(*db_);
}

Database::~Database() {
  reclaimer_.reset();
  db_ = nullptr;
  std::error_code ignored;  // The next start removes what is left.
  if (doomed_) std::filesystem::remove_all(directory_, ignored);
}

void Database::create(const std::filesystem::path& directory, const Tuning& tuning) {
  rocksdb::Options options = tuning.options();
  options.create_if_missing = true;
  rocksdb::WriteBatch writes;
  write_durably(*open(directory, options), writes, {.holds_shredded = false});
}

void Database::verify() {
  const KeptFiles kept(*db_);
  std::vector<rocksdb::LiveFileStorageInfo> files;
  throw_if_failed(db_->GetLiveFilesStorageInfo(
      {.include_checksum_info = true, .wal_size_for_flush = UINT64_MAX}, &files));
  // Newest first, since those are what a starting replica is about to read.
  std::ranges::sort(files, std::greater(), &rocksdb::LiveFileStorageInfo::file_number);
  for (const auto& file : files) {
    if (!is_data_file(file.relative_filename) || file.file_checksum.empty()) continue;
    const std::filesystem::path path = directory_ / file.relative_filename;
    if (xxh3_of_file(path) != file.file_checksum) {
      throw Damaged("the checkpoint is damaged: " + path.string() + " has the wrong checksum");
    }
  }
}

void Database::commit(std::span<const Batch* const> batches, ByteView meta) {
  count_nothing();
  writes_.Clear();
  make_room(writes_, batches);
  const auto sorted = by_table(batches);
  for (size_t at = 0; at < sorted.size(); ++at) {
    prefetch(sorted[std::min(at + kWritesAhead, sorted.size() - 1)].second, 2 * kCacheLineBytes);
    throw_if_failed(add(*sorted[at].second, writes_, *reclaimer_));
  }
  const bool shreds = std::ranges::any_of(batches, &Batch::shreds);
  write_durably(*db_, writes_, {copy_of(meta), shreds || reclaimer_->holds_shredded()});
  if (shreds) reclaimer_->note_shredded();
  reclaimer_->after_commit();
}

void Database::resume_shredding() {
  if (read_header(*db_).holds_shredded) reclaimer_->note_shredded();
}

bool Database::purge() {
  Header header = read_header(*db_);
  if (!std::exchange(header.holds_shredded, false)) return false;
  reclaimer_->rewrite_now();
  writes_.Clear();
  write_durably(*db_, writes_, header);
  return true;
}

std::optional<Bytes> Database::meta() const { return read_header(*db_).meta; }

std::shared_ptr<const View> Database::view() {
  return std::make_shared<RocksView>(std::shared_ptr<rocksdb::DB>(shared_from_this(), db_.get()));
}

std::shared_ptr<const Export> Database::export_files(const std::string& name_prefix) {
  auto frozen = std::make_shared<RocksExport>(
      std::shared_ptr<rocksdb::DB>(shared_from_this(), db_.get()), name_prefix);
  frozen->list(meta().value_or(Bytes()));
  return frozen;
}

}  // namespace tessera::store
