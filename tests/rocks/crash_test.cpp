#include <gtest/gtest.h>
#include <sys/wait.h>

#include <fstream>
#include <set>

#include "rocks/rounds.h"
#include "tessera/rocks/held_writes.h"
#include "tessera/rocks/rocks_backend.h"

namespace tessera::store {
namespace {

// Runs the victim with a fault at each step in turn, until it finishes without meeting the fault.
void strike_at_every_step(const std::string& fault) {
  const TempDirectory temp;
  std::set<int> rounds_found;
  for (int step = 1;; ++step) {
    SCOPED_TRACE("step " + std::to_string(step));
    std::filesystem::remove_all(temp / "state");
    std::filesystem::remove_all(temp / "source");
    commit_round(open_rocks_backend(temp / "source"), kInstalledRound);
    std::ostringstream command;
    command << "exec " << std::quoted(VICTIM_PATH) << ' ' << temp / "state" << ' '
            << temp / "source" << ' ' << step << ' ' << fault << " >" << temp / "out";
    const int status = std::system(command.str().c_str());
    if (status == 0) break;
    ASSERT_TRUE(fault == "kill" ? WTERMSIG(status) == SIGKILL : WEXITSTATUS(status) == 1) << status;

    int promised = 0;
    std::ifstream out(temp / "out");
    for (int round = 0; out >> round;) promised = round;
    const auto backend = open_rocks_backend(temp / "state");
    ASSERT_GE(round_of(*backend), promised);
    ASSERT_TRUE(is_whole(*backend));
    rounds_found.insert(round_of(*backend));
  }
  EXPECT_EQ(rounds_found, (std::set<int>{0, 1, 2, kInstalledRound, kInstalledRound + 1}));
}

TEST(Crash, AKillAtAnyStepLeavesAWholeCheckpoint) { strike_at_every_step("kill"); }

TEST(Crash, ADiskThatFailsAtAnyStepIsReportedAndLosesNothing) { strike_at_every_step("fail"); }

TEST(Crash, HeldWritesReachTheFileOnlyAtASync) {
  const TempDirectory temp;
  std::unique_ptr<rocksdb::FSWritableFile> file;
  ASSERT_TRUE(file_system_holding_writes()->NewWritableFile(temp / "f", {}, &file, nullptr).ok());
  ASSERT_TRUE(file->Append("abc", {}, nullptr).ok() && file->Flush({}, nullptr).ok());
  EXPECT_EQ(std::filesystem::file_size(temp / "f"), 0);
  ASSERT_TRUE(file->Sync({}, nullptr).ok());
  ASSERT_TRUE(file->Append("def", {}, nullptr).ok() && file->Close({}, nullptr).ok());
  EXPECT_EQ(std::filesystem::file_size(temp / "f"), 3);
}

}  // namespace
}  // namespace tessera::store
