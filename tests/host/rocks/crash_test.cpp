#include <gtest/gtest.h>
#include <sys/wait.h>

#include <fstream>
#include <future>
#include <set>

#include "host/config/scratch.h"
#include "host/rocks/rounds.h"
#include "tessera/host/rocks/held_writes.h"
#include "tessera/host/rocks/rocks_backend.h"

namespace tessera::state {
namespace {

constexpr int kNotStruck = -1;

// Runs the victim, and returns the round that it left behind.
int strike(const std::string& fault, int step) {
  SCOPED_TRACE("step " + std::to_string(step));
  const Scratch temp;
  commit_round(open_rocks_backend(temp / "source"), kInstalledRound);
  std::ostringstream command;
  command << "exec " << std::quoted(VICTIM_PATH) << ' ' << temp / "state" << ' ' << temp / "source"
          << ' ' << step << ' ' << fault << " >" << temp / "out";
  const int status = std::system(command.str().c_str());
  if (status == 0) return kNotStruck;
  EXPECT_TRUE(fault == "kill" ? WTERMSIG(status) == SIGKILL : WEXITSTATUS(status) == 1) << status;

  int promised = 0;
  std::ifstream out(temp / "out");
  for (int round = 0; out >> round;) promised = round;
  const auto backend = open_rocks_backend(temp / "state");
  EXPECT_GE(round_of(*backend), promised);
  EXPECT_TRUE(is_whole(*backend));
  return round_of(*backend);
}

void strike_at_every_step(const std::string& fault) {
  constexpr int kAtOnce = 16;  // RocksDB sleeps for a second after a failed flush.
  std::set<int> rounds;
  for (int step = 0; !rounds.contains(kNotStruck) && !testing::Test::HasFailure();) {
    std::array<std::future<int>, kAtOnce> runs;
    for (auto& run : runs) run = std::async(std::launch::async, strike, fault, ++step);
    for (auto& run : runs) rounds.insert(run.get());
  }
  EXPECT_EQ(rounds, (std::set<int>{kNotStruck, 0, 1, 2, kInstalledRound, kInstalledRound + 1}));
}

TEST(Crash, AKillAtAnyStepLeavesAWholeCheckpoint) { strike_at_every_step("kill"); }

TEST(Crash, ADiskThatFailsAtAnyStepIsReportedAndLosesNothing) { strike_at_every_step("fail"); }

TEST(Crash, HeldWritesReachTheFileOnlyAtASync) {
  const Scratch temp;
  std::unique_ptr<rocksdb::FSWritableFile> file;
  ASSERT_TRUE(file_system_holding_writes()->NewWritableFile(temp / "f", {}, &file, nullptr).ok());
  ASSERT_TRUE(file->Append("abc", {}, nullptr).ok() && file->Flush({}, nullptr).ok());
  EXPECT_EQ(std::filesystem::file_size(temp / "f"), 0);
  ASSERT_TRUE(file->Sync({}, nullptr).ok());
  ASSERT_TRUE(file->Append("def", {}, nullptr).ok() && file->Close({}, nullptr).ok());
  EXPECT_EQ(std::filesystem::file_size(temp / "f"), 3);
}

}  // namespace
}  // namespace tessera::state
