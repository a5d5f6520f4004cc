#include "tessera/host/server/side_by_side.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>
#include <vector>

#include "tessera/base/time.h"
#include "tessera/tickets/state/error.h"

namespace tessera::server {
namespace {

TEST(SideBySide, RunsEachTaskOnce) {
  for (const size_t count : {0, 1, 2, 1000}) {
    std::vector<int> runs(count);
    side_by_side(count, [&](size_t at) { ++runs.at(at); });
    EXPECT_EQ(runs, std::vector<int>(count, 1));
  }
}

TEST(SideBySide, ThrowsWhatAnyTaskThrewOnceNoneIsRunning) {
  constexpr size_t kTasks = 12;
  for (size_t failing = 0; failing < kTasks; ++failing) {
    std::atomic<int> running = 0;
    const auto task = [&](size_t at) {
      if (at == failing) throw state::Damaged("an event");
      ++running;
      std::this_thread::sleep_for(2ms);
      --running;
    };
    EXPECT_THROW(side_by_side(kTasks, task), state::Damaged);
    EXPECT_EQ(running, 0);
  }
}

}  // namespace
}  // namespace tessera::server
