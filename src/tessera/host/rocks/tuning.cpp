#include "tessera/host/rocks/tuning.h"

#include <isa-l/crc.h>
#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <sys/stat.h>

#include "tessera/base/check.h"
#include "tessera/base/codec.h"
#include "tessera/base/last_words.h"
#include "tessera/base/xxh3.h"
#include "tessera/host/os/read_clock.h"
#include "tessera/host/rocks/checksums.h"
#include "tessera/host/rocks/files.h"
#include "tessera/host/rocks/held_writes.h"

namespace tessera::state {
namespace {

// Every failure that matters comes back as a status, or through a listener.
class SilentLogger final : public rocksdb::Logger {
 public:
  using Logger::Logv;
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
};

// A table's footer has no checksum, and RocksDB allocates whatever sizes it names. It is a byte,
// then the offset and size of two blocks, as LEB128.
void check_footer(const std::filesystem::path& table) {
  constexpr uint32_t kFooterBytes = 53;
  const uint64_t size = size_of(table);
  const Bytes footer = read_at(table, size - std::min<uint64_t>(size, kFooterBytes), kFooterBytes);
  Reader reader(ByteView(footer).subspan(1));
  for (int block = 0; block < 2; ++block) {
    uint64_t offset = 0;
    uint64_t bytes = 0;
    if (!reader.get(offset, bytes) || offset > size || bytes > size - offset) {
      throw Damaged(table.string() + " has a malformed footer");
    }
  }
}

class TimedFile final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  using FSRandomAccessFileOwnerWrapper::FSRandomAccessFileOwnerWrapper;

  rocksdb::IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& options,
                         rocksdb::Slice* result, char* scratch,
                         rocksdb::IODebugContext* debug) const override {
    const os::ReadClock::Read timed;
    return target()->Read(offset, size, options, result, scratch, debug);
  }
};

class GuardedFiles final : public rocksdb::FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;
  [[nodiscard]] const char* Name() const override { return "GuardedFiles"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* debug) override {
    rocksdb::IOStatus status = target()->NewRandomAccessFile(path, options, file, debug);
    try {
      if (status.ok() && path.ends_with(".sst")) check_footer(path);
    } catch (const Damaged& damage) {
      return rocksdb::IOStatus::Corruption(damage.what());
    } catch (const DiskError& error) {
      return rocksdb::IOStatus::IOError(error.what());
    }
    if (status.ok()) *file = std::make_unique<TimedFile>(std::move(*file));
    return status;
  }

  // RocksDB lets everyone read its files. Their folder shuts others out, but a copy might not.
  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* debug) override {
    rocksdb::IOStatus status = target()->NewWritableFile(path, options, file, debug);
    ::chmod(path.c_str(), S_IRUSR | S_IWUSR);
    return status;
  }
};

// Filters and indexes are cut into pieces that live in the cache, so memory has one bound however
// many keys there are.
rocksdb::BlockBasedTableOptions table_options(size_t cache_bytes) {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(cache_bytes, /*num_shard_bits=*/2,
                                           /*strict_capacity_limit=*/false,
                                           /*high_pri_pool_ratio=*/0.8);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(/*bits_per_key=*/10));
  table.optimize_filters_for_memory = true;
  table.partition_filters = true;
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.cache_index_and_filter_blocks = true;
  table.checksum = rocksdb::kXXH3;
  table.format_version = 5;
  return table;
}

// The disk is shared with the log, so write each byte as few times, and as evenly, as possible.
void spare_the_disk(rocksdb::Options& options) {
  options.compaction_style = rocksdb::kCompactionStyleUniversal;
  options.level0_file_num_compaction_trigger = 8;
  options.compaction_options_universal.size_ratio = 20;
  options.compaction_options_universal.min_merge_width = 4;
  constexpr int kNeverFiles = 1 << 20;
  // A stalled checkpoint would stall the log, so slower reads are the lesser harm.
  options.level0_slowdown_writes_trigger = kNeverFiles;
  options.level0_stop_writes_trigger = kNeverFiles;
  options.soft_pending_compaction_bytes_limit = 0;
  options.hard_pending_compaction_bytes_limit = 0;
  options.compression = rocksdb::kNoCompression;
  options.enable_blob_files = true;
  options.min_blob_size = kLargeValueBytes;
  options.bytes_per_sync = kMiB;
  options.allow_fallocate = false;
  options.max_manifest_file_size = 16 * kMiB;
}

}  // namespace

Tuning::Tuning(const std::filesystem::path& directory, const RocksOptions& choices,
               std::shared_ptr<rocksdb::FileSystem> files)
    : choices_(choices) {
  env_ = rocksdb::NewCompositeEnv(std::make_shared<GuardedFiles>(
      choices.hold_unsynced_writes ? file_system_holding_writes() : std::move(files)));
  options_.env = env_.get();
  const rocksdb::BlockBasedTableOptions table = table_options(choices.cache_bytes);
  options_.table_factory.reset(NewBlockBasedTableFactory(table));
  // So that a page of results that was read ahead is not read again. Such values leave it first.
  options_.blob_cache = table.block_cache;
  spare_the_disk(options_);
  options_.use_direct_io_for_flush_and_compaction =
      choices.direct_writes && !choices.hold_unsynced_writes && takes_direct_writes(directory);

  // Each checkpoint is one write by one thread, flushed at once.
  options_.write_buffer_size = 1024 * kMiB;
  options_.arena_block_size = 256 * kKiB;
  options_.allow_concurrent_memtable_write = false;
  options_.avoid_flush_during_shutdown = true;

  // One flush and two compactions, so that a long one does not leave small files to pile up.
  options_.max_background_jobs = 3;
  // Compactions must not take a core from the threads that answer requests. A flush may, since a
  // full log waits for it.
  options_.env->LowerThreadPoolCPUPriority(rocksdb::Env::LOW, rocksdb::CpuPriority::kLow)
      .PermitUncheckedError();
  // The apply thread may drop a file's last reference, and must not wait for its deletion.
  options_.avoid_unnecessary_blocking_io = true;
  // Half of the usual limit for a process.
  options_.max_open_files = 512;
  options_.max_file_opening_threads = 1;

  options_.file_checksum_gen_factory = xxh3_file_checksums();
  options_.max_bgerror_resume_count = 0;
  options_.info_log = std::make_shared<SilentLogger>();
  options_.stats_dump_period_sec = 0;
  options_.stats_persist_period_sec = 0;
}

}  // namespace tessera::state

// Debian builds RocksDB without the processor's CRC instructions, and a third of a flush then goes
// to the checksums of its large values. This takes the place of its function.
namespace rocksdb::crc32c {
// NOLINTNEXTLINE(readability-identifier-naming)
[[gnu::visibility("default")]] uint32_t Extend(uint32_t crc, const char* data, size_t size) {
  TESSERA_CHECK(size <= INT_MAX);
  auto* const bytes = reinterpret_cast<unsigned char*>(const_cast<char*>(data));
  crc = ~crc32_iscsi(bytes, static_cast<int>(size), ~crc);
  tessera::clear_vector_state();
  return crc;
}
}  // namespace rocksdb::crc32c

// Debian builds RocksDB with its assertions, and some of them assert that the disk works. This
// takes the place of the C library's handler, which would abort without naming the error.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" [[noreturn]] void __assert_fail(const char* assertion, const char* file, unsigned line,
                                           const char* /*function*/) noexcept {
  const int error = errno;
  if (error != EIO && error != ESTALE && error != ENOTCONN && error != EUCLEAN) {
    tessera::check_failed(assertion, file, static_cast<int>(line));
  }
  const std::string what = "the disk is failing: " + std::generic_category().message(error) +
                           ", at " + file + ":" + std::to_string(line);
  tessera::tell_and_end(what.c_str(), tessera::Exit::kWithOne);
}
