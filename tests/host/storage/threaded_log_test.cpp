// The server's driver, on real files.
#include "tessera/host/storage/threaded_log.h"

#include <cstdlib>

#include "host/config/scratch.h"
#include "host/storage/rig.h"
#include "tessera/host/storage/real_disk.h"

namespace tessera::storage {
namespace {

class OnRealDisk : public testing::TestWithParam<RealDisk::Writes> {
 protected:
  void SetUp() override {
    found(disk_, root_ / "data", kOwner);
    start();
  }

  void TearDown() override {
    disk_.set_sync_delay(0us);
    log_.reset();
  }

  Records start() {
    log_.reset();
    directory_.reset();
    synced_ = 0;
    directory_ = std::make_unique<DataDirectory>(
        disk_, DirectoryOptions{root_ / "data", root_ / "marks", kOwner, 16 * kMiB,
                                [this] { return random_(); }});
    Records records;
    const OpenedLog opened = directory_->open_log(collect_into(records));
    EXPECT_EQ(opened.problem + directory_->rejoin_reason(), "");
    const auto tell = [this](auto& field) {
      return [this, &field](auto news, auto... /*rest*/) {
        const std::lock_guard lock(mutex_);
        EXPECT_GT(news, field);
        field = std::move(news);
        told_.notify_all();
      };
    };
    log_ = std::make_unique<ThreadedLog>(opened.parts,
                                         ThreadedLog::Callbacks{tell(synced_), tell(error_)});
    return records;
  }

  bool await(WriteId write, Duration limit = 60s) {
    log_->flush();
    std::unique_lock lock(mutex_);
    told_.wait_for(lock, limit, [&] { return synced_ >= write || !error_.empty(); });
    return synced_ >= write;
  }

  RealDisk disk_{GetParam()};
  Scratch scratch_;
  Path root_ = scratch_.path();
  std::mt19937_64 random_{1};
  std::mutex mutex_;
  std::condition_variable told_;
  WriteId synced_ = 0;
  std::string error_;
  std::unique_ptr<DataDirectory> directory_;
  std::unique_ptr<ThreadedLog> log_;
};

INSTANTIATE_TEST_SUITE_P(Writes, OnRealDisk,
                         testing::Values(RealDisk::Writes::kDirect,
                                         RealDisk::Writes::kHeldUntilSync));

// The smallest goes along with the mark, and the largest has a frame to itself.
TEST_P(OnRealDisk, WritesTheTailsThatItHoldsAndThenLetsGoOfThem) {
  Records written;
  std::vector<std::weak_ptr<const uint8_t[]>> tails;
  for (const size_t size : {size_t{20}, 50 * kKiB, size_t{300}, 700 * kKiB, 2 * kMiB}) {
    const Record& record = written.emplace_back(entry(written.size() + 1, size));
    const ByteView head = bytes_of(record.text).first(10);
    const auto tail = std::make_shared<uint8_t[]>(size - head.size());
    std::ranges::copy(bytes_of(record.text).subspan(head.size()), tail.get());
    tails.emplace_back(tail);
    const WriteId write =
        log_->append(record.kind, record.index, {&head, 1}, {tail, size - head.size()});
    if (size == 20 || size == 2 * kMiB) {
      ASSERT_TRUE(await(write));
    }
  }
  for (const auto& tail : tails) EXPECT_TRUE(tail.expired());
  EXPECT_EQ(start(), written);
}

TEST_P(OnRealDisk, StopsOnceAnOlderSegmentIsDeleted) {
  uint64_t index = 1;
  for (; index <= 3; ++index) ASSERT_TRUE(await(append(*log_, entry(index, 600 * kKiB))));
  std::filesystem::remove(root_ / "data/segments/0000.seg");
  std::this_thread::sleep_for(2s);  // The longest rest between two looks at all the segments.
  EXPECT_FALSE(await(append(*log_, entry(index))));
  EXPECT_NE(error_.find("0000.seg was deleted"), std::string::npos) << error_;
}

// Each record leaves a tail of its segment, which the wipe reaches once that segment is finished.
TEST_P(OnRealDisk, DoesNotTakeItsOwnWipeForAnotherProgramsWrite) {
  uint64_t index = 1;
  for (; index <= 20; ++index) {
    ASSERT_TRUE(await(append(*log_, entry(index, 600 * kKiB))));
    log_->trim(Index{index - 1});
  }
  disk_.set_sync_delay(10ms);
  log_->wipe();
  for (; index <= 24; ++index) ASSERT_TRUE(await(append(*log_, entry(index, 600 * kKiB))));
  disk_.set_sync_delay(0us);
  std::this_thread::sleep_for(2s);
  EXPECT_TRUE(await(append(*log_, entry(index)))) << error_;
}

TEST_P(OnRealDisk, SyncsALoneRecord) {
  ASSERT_TRUE(await(append(*log_, entry(1))));
  EXPECT_EQ(log_->usage().unsynced_bytes, 0);
  EXPECT_EQ(start(), Records{entry(1)});
}

TEST_P(OnRealDisk, KeepsTheTailOfALogThatWrappedSeveralTimes) {
  constexpr uint64_t kCount = 6000;
  for (uint64_t index = 1; index <= kCount; ++index) {
    append(*log_, entry(index, 10'000));
    log_->flush();
    if (index <= 500 || index % 50 != 0) continue;
    ASSERT_TRUE(await(index - 100));
    log_->trim(Index{index - 500});
  }
  ASSERT_TRUE(await(kCount));
  const Records records = start();
  ASSERT_GE(records.size(), 500);
  ASSERT_LT(records.size(), 1000);
  for (size_t i = 0; i < records.size(); ++i) {
    ASSERT_EQ(records[i], entry(kCount - records.size() + i + 1, 10'000));
  }
  EXPECT_EQ(disk_.list(root_ / "data/segments").size(), 16);
}

TEST_P(OnRealDisk, AHungDiskReportsNothingUntilItWakes) {
  disk_.set_sync_delay(Duration::max());
  EXPECT_FALSE(await(append(*log_, entry(1)), 100ms));
  EXPECT_GT(log_->usage().unsynced_bytes, 0);
  disk_.set_sync_delay(0us);
  EXPECT_TRUE(await(1));
}

TEST_P(OnRealDisk, AFullDiskStopsTheLogForGood) {
  ASSERT_TRUE(await(append(*log_, entry(1))));
  disk_.set_full(true);
  ASSERT_FALSE(await(append(*log_, entry(2))));
  EXPECT_NE(error_.find("No space left"), std::string::npos) << error_;
  disk_.set_full(false);
  EXPECT_FALSE(await(append(*log_, entry(3))));
  EXPECT_EQ(start(), Records{entry(1)});
}

TEST_P(OnRealDisk, AHeldWriteReachesTheFileOnlyWithASync) {
  const AlignedBuffer block(1, disk_.block_bytes());
  std::fill_n(block.span().begin(), block.size(), 1);
  const auto file = disk_.create(root_ / "file");
  file->write(0, block.span());
  EXPECT_EQ(file->size(), GetParam() == RealDisk::Writes::kDirect ? block.size() : 0);
  file->sync();
  EXPECT_EQ(file->size(), block.size());
}

TEST_P(OnRealDisk, TheLockKeepsOutOthers) {
  EXPECT_FALSE(disk_.lock(root_ / "data"));
  log_.reset();
  directory_.reset();
  EXPECT_TRUE(disk_.lock(root_ / "data"));
}

TEST_P(OnRealDisk, ErrorsNameTheFile) {
  try {
    disk_.open(root_ / "absent");
    ADD_FAILURE() << "it opened";
  } catch (const DiskError& error) {
    EXPECT_EQ(error.what(), "cannot open " + root_.string() + "/absent: No such file or directory");
  }
}

}  // namespace
}  // namespace tessera::storage
