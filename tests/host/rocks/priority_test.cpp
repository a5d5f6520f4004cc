#include <gtest/gtest.h>
#include <sys/resource.h>

#include <fstream>

#include "host/config/scratch.h"
#include "host/rocks/rounds.h"
#include "tessera/host/rocks/rocks_backend.h"

namespace tessera::state {
namespace {

// A full log waits for the flush, which would hardly run on a machine with no idle core.
TEST(Priority, FlushesRunAtThatOfTheProcess) {
  const Scratch temp;
  commit_round(open_rocks_backend(temp / "state"), 1);
  size_t flushers = 0;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::ifstream(task.path() / "comm") >> name;
    if (!name.starts_with("rocksdb:high")) continue;
    ++flushers;
    EXPECT_EQ(getpriority(PRIO_PROCESS, std::stoi(task.path().filename())),
              getpriority(PRIO_PROCESS, 0));
  }
  EXPECT_GT(flushers, 0);
}

}  // namespace
}  // namespace tessera::state
