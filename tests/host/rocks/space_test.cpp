#include <gtest/gtest.h>
#include <rocksdb/listener.h>

#include <future>
#include <thread>

#include "host/config/scratch.h"
#include "tessera/host/rocks/reclaimer.h"
#include "tessera/host/rocks/rocks_backend.h"
#include "tessera/host/rocks/status.h"
#include "tickets/state/helpers.h"

namespace tessera::state {
namespace {

uint64_t live_file_bytes(Backend& backend) {
  const auto frozen = backend.export_newest();
  uint64_t bytes = 0;
  for (const SnapshotFile& file : frozen->snapshot().files) bytes += file.size;
  return bytes;
}

TEST(Space, DroppedEventsLeaveTheDiskThoughAnotherSharesTheirFiles) {
  constexpr uint64_t kLasting = 0;
  constexpr uint64_t kMaxRounds = 200;
  const Scratch temp;
  const auto backend = open_rocks_backend(temp / "state");
  Store store(backend);
  const Bytes small(kLargeValueBytes, 1);
  const Bytes large(4 * kMiB, 2);
  uint64_t round = 0;
  do {
    ASSERT_LT(++round, kMaxRounds);
    store.put(Key::of_event(kLasting, 0).add(round), small);
    store.put(Key::of_event(round + 1, 0), large);
    store.drop_event(round);
    store.freeze({})();
  } while (live_file_bytes(*backend) > round * large.size() * 3 / 4);
  EXPECT_EQ(contents_of(*store.view(), Key::of_event(kLasting, 0)).size(), round);
}

TEST(Space, ASlowSaleDoesNotLeaveAFileForEachCheckpoint) {
  constexpr uint64_t kCheckpoints = 270;
  const Scratch temp;
  const auto backend = open_rocks_backend(temp / "state");
  Store store(backend);
  for (uint64_t sale = 0; sale < kCheckpoints; ++sale) {
    store.put(Key::of_event(1, 0).add(sale), Bytes(kKiB, 1));
    store.freeze({})();
  }
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  while (backend->export_newest()->snapshot().files.size() > kCheckpoints / 4) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  EXPECT_EQ(contents_of(*store.view(), Key::of_event(1, 0)).size(), kCheckpoints);
}

// Too few checkpoints follow to set off an ordinary compaction.
TEST(Space, ADroppedEventLeavesTheDiskWithinTwoCheckpoints) {
  constexpr uint64_t kValues = 8000;
  const Scratch temp;
  const auto backend = open_rocks_backend(temp / "state");
  Store store(backend);
  for (uint64_t i = 0; i < kValues; ++i) {
    store.put(Key::of_event(1, 0).add(i), Bytes(12 * kKiB, 1));
    if (i % 8 == 0) store.put(Key::of_event(2, 0).add(i), Bytes(12 * kKiB, 2));
  }
  store.freeze({})();
  const uint64_t before = live_file_bytes(*backend);
  store.drop_event(1);
  store.freeze({})();
  store.freeze({})();
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  while (live_file_bytes(*backend) > before / 4) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  EXPECT_EQ(contents_of(*store.view(), Key::of_event(2, 0)).size(), kValues / 8);
}

// An ordinary compaction has dropped the keys, but a live value pins the file of their values.
TEST(Space, WhatWasErasedBeforeARestartLeavesTheDiskAfterACheckpoint) {
  const Scratch temp;
  rocksdb::Options options;
  options.create_if_missing = true;
  options.compaction_style = rocksdb::kCompactionStyleUniversal;
  options.write_buffer_size = 256 * kMiB;
  options.enable_blob_files = true;
  rocksdb::DB* db = nullptr;
  throw_if_failed(rocksdb::DB::Open(options, temp / "state", &db));
  const std::unique_ptr<rocksdb::DB> owner(db);
  const auto blob_bytes = [&] {
    uint64_t bytes = 0;
    EXPECT_TRUE(db->GetIntProperty(rocksdb::DB::Properties::kLiveBlobFileSize, &bytes));
    return bytes;
  };
  for (int i = 0; i < 80; ++i) {
    throw_if_failed(db->Put({}, "dead" + std::to_string(i), std::string(kMiB, 'x')));
  }
  throw_if_failed(db->Put({}, "live", "kept"));
  throw_if_failed(db->Flush({}));
  throw_if_failed(db->DeleteRange({}, db->DefaultColumnFamily(), "d", "e"));
  throw_if_failed(db->CompactRange({}, nullptr, nullptr));
  ASSERT_GT(blob_bytes(), 80 * kMiB);

  FirstFailure failure;
  Reclaimer reclaimer(*db, failure, [] { return UINT64_MAX; });
  reclaimer.after_commit();
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  while (blob_bytes() > kMiB) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  std::string value;
  throw_if_failed(db->Get({}, "live", &value));
  EXPECT_EQ(value, "kept");
}

// Fills the disk as a compaction begins, and lets that go on once the room has been looked at
// twice.
struct FillingDisk final : rocksdb::EventListener {
  uint64_t room() {
    if (!full) return UINT64_MAX;
    ++looks;
    return 0;
  }
  void OnCompactionBegin(rocksdb::DB* /*db*/, const rocksdb::CompactionJobInfo& /*job*/) override {
    full = true;
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(10);
    while (looks < 2 && std::chrono::steady_clock::now() < deadline) std::this_thread::yield();
  }
  void OnCompactionCompleted(rocksdb::DB* /*db*/, const rocksdb::CompactionJobInfo& job) override {
    ended.set_value(job.status);
  }

  std::atomic<bool> full = false;
  std::atomic<int> looks = 0;
  std::promise<rocksdb::Status> ended;
};

TEST(Space, ARewriteGivesUpBeforeTheDiskIsFull) {
  const Scratch temp;
  const auto disk = std::make_shared<FillingDisk>();
  rocksdb::Options options;
  options.create_if_missing = true;
  options.compaction_style = rocksdb::kCompactionStyleUniversal;
  options.compression = rocksdb::kNoCompression;
  options.write_buffer_size = 256 * kMiB;
  options.listeners.push_back(disk);
  rocksdb::DB* db = nullptr;
  throw_if_failed(rocksdb::DB::Open(options, temp / "state", &db));
  const std::unique_ptr<rocksdb::DB> owner(db);
  for (int i = 0; i < 80; ++i) {
    throw_if_failed(db->Put({}, "dead" + std::to_string(i), std::string(kMiB, 'x')));
  }
  throw_if_failed(db->Put({}, "live", "kept"));
  throw_if_failed(db->Flush({}));

  FirstFailure failure;
  Reclaimer reclaimer(*db, failure, [&] { return disk->room(); });
  reclaimer.before_erase({"d", "e"});
  throw_if_failed(db->DeleteRange({}, db->DefaultColumnFamily(), "d", "e"));
  reclaimer.after_commit();
  reclaimer.after_commit();
  EXPECT_TRUE(disk->ended.get_future().get().IsManualCompactionPaused());
  for (int i = 0; i < 10; ++i, std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
    EXPECT_NO_THROW(reclaimer.after_commit());
    EXPECT_NO_THROW(failure.rethrow());
  }
  std::string value;
  throw_if_failed(db->Get({}, "live", &value));
  EXPECT_EQ(value, "kept");
}

}  // namespace
}  // namespace tessera::state
