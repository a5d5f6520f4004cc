// Disks that fail or hang where only RocksDB's own threads meet them.
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <future>
#include <thread>

#include "host/config/scratch.h"
#include "host/rocks/rounds.h"
#include "tessera/host/rocks/database.h"

namespace tessera::state {
namespace {

using rocksdb::IOStatus;

// Asks `verdict` before a compaction makes a file.
class CompactionFiles final : public rocksdb::FileSystemWrapper {
 public:
  explicit CompactionFiles(std::function<IOStatus()> verdict)
      : FileSystemWrapper(FileSystem::Default()), verdict_(std::move(verdict)) {}
  [[nodiscard]] const char* Name() const override { return "CompactionFiles"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           rocksdb::IODebugContext* debug) override {
    std::array<char, 16> thread{};
    pthread_getname_np(pthread_self(), thread.data(), thread.size());
    const std::string_view name = thread.data();
    const IOStatus status = name.starts_with("rocksdb:low") ? verdict_() : IOStatus::OK();
    return status.ok() ? target()->NewWritableFile(path, options, file, debug) : status;
  }

 private:
  std::function<IOStatus()> verdict_;
};

class Failure : public testing::Test {
 protected:
  std::shared_ptr<Database> open(std::function<IOStatus()> verdict) {
    const auto tuning = std::make_shared<Tuning>(
        temp_.path(), RocksOptions{}, std::make_shared<CompactionFiles>(std::move(verdict)));
    Database::create(temp_ / "1", *tuning);
    return std::make_shared<Database>(temp_ / "1", tuning);
  }

  Scratch temp_;
};

// RocksDB itself would go on, without compactions.
TEST_F(Failure, OfACompactionOnAFullDiskIsReported) {
  const auto database = open([] { return IOStatus::NoSpace("a table"); });
  const auto commit_for_ever = [&] {
    for (int round = 0; round < 5000; ++round) {
      database->commit({}, {});
      if (round > 8) std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  };
  EXPECT_THROW(commit_for_ever(), DiskError);
  EXPECT_THROW(database->failure()->rethrow(), DiskError) << "an idle replica would not learn it";
}

TEST_F(Failure, OfCompactionsToKeepUpHoldsUpNoCheckpoint) {
  std::promise<void> release;
  const auto database = open([released = release.get_future().share()] {
    released.wait();
    return IOStatus::OK();
  });
  auto commits = std::async(std::launch::async, [&] {
    for (int round = 0; round < 420; ++round) database->commit({}, {});
  });
  EXPECT_EQ(commits.wait_for(std::chrono::minutes(2)), std::future_status::ready);
  release.set_value();
  commits.get();
}

void open_while_failing(uint32_t call, const std::filesystem::path& folder) {
  std::array<sock_filter, 4> program{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
                                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1),
                                      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EIO),
                                      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog filter{program.size(), program.data()};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), 0);
  open_rocks_backend(folder);
}

TEST_F(Failure, ThatRocksDbAssertsAgainstIsNamed) {
  EXPECT_EXIT(open_while_failing(SYS_fstatfs, temp_ / "state"), testing::ExitedWithCode(1),
              "the disk is failing: Input/output error");
}

}  // namespace
}  // namespace tessera::state
