#include "tessera/host/rocks/tuning.h"

#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/table.h>
#include <sys/stat.h>

#include "tessera/host/rocks/checksums.h"
#include "tessera/host/rocks/files.h"
#include "tessera/host/rocks/held_writes.h"

namespace tessera::state {
namespace {

// Every failure that matters comes back as a status.
class SilentLogger final : public rocksdb::Logger {
 public:
  using Logger::Logv;
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
};

// After a full disk RocksDB would wait for room and try again. Here any failure is final.
class NoRecovery final : public rocksdb::EventListener {
 public:
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*error*/,
                            bool* recover) override {
    *recover = false;
  }
};

// RocksDB lets everyone read its files. Their folder shuts others out, but a copy might not.
class PrivateFiles final : public rocksdb::FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;
  [[nodiscard]] const char* Name() const override { return "PrivateFiles"; }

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
  // A stalled checkpoint would stall the log, so slower reads are the lesser harm.
  options.level0_slowdown_writes_trigger = 200;
  options.level0_stop_writes_trigger = 400;
  options.compression = rocksdb::kNoCompression;
  options.enable_blob_files = true;
  options.min_blob_size = kLargeValueBytes;
  options.blob_garbage_collection_age_cutoff = 0.5;
  options.bytes_per_sync = kMiB;
  options.allow_fallocate = false;
  options.max_manifest_file_size = 16 * kMiB;
}

}  // namespace

Tuning::Tuning(const std::filesystem::path& directory, const RocksOptions& choices)
    : choices_(choices) {
  env_ = rocksdb::NewCompositeEnv(std::make_shared<PrivateFiles>(
      choices.hold_unsynced_writes ? file_system_holding_writes()
                                   : rocksdb::FileSystem::Default()));
  options_.env = env_.get();
  options_.table_factory.reset(NewBlockBasedTableFactory(table_options(choices.cache_bytes)));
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
  options_.listeners.push_back(std::make_shared<NoRecovery>());
  options_.info_log = std::make_shared<SilentLogger>();
  options_.stats_dump_period_sec = 0;
  options_.stats_persist_period_sec = 0;
}

}  // namespace tessera::state
