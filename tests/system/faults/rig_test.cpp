// The rig itself: what it must notice, and what must not mislead it.
#include "system/faults/rig.h"

#include <gtest/gtest-spi.h>

#include <csignal>

namespace tessera::faults {
namespace {

using TheRig = Rig;

TEST_F(TheRig, FailsATestWhoseReplicaEndsByItself) {
  start();
  inject({b}, {.disk_full = true});
  until("it to stop", [&] { return !cluster->running({0, b}); });
  EXPECT_NONFATAL_FAILURE(finish(), "ended by itself");
}

TEST_F(TheRig, ComparesReplicasThatAreSilentWhenFirstAsked) {
  start();
  pause({d, e});
  auto results =
      std::async(std::launch::async, [ending = std::move(load)] { return ending->finish(); });
  EXPECT_EQ(results.wait_for(5s), std::future_status::timeout);
  resume({d, e});
  expect_checked(results.get(), 5);
}

void run_script(const std::string& script, void (*end)(const cluster::Child&)) {
  const Scratch scratch;
  const cluster::Child child({"/bin/sh", {"-c", script}, scratch / "out"});
  until("its start", [&] { return mentions(config::read_text(scratch / "out"), "up"); });
  end(child);
}

TEST(Children, AreNotExcusedByAKillThatComesAfterTheirEnd) {
  const auto kill_late = [](const cluster::Child& child) {
    until("its end", [&] { return !child.running(); });
    child.signal(SIGKILL);
  };
  for (const std::string end : {"ulimit -c 0; kill -ABRT $$", "kill -KILL $$", "exit 0"}) {
    EXPECT_NONFATAL_FAILURE(run_script("echo up; " + end, kill_late), "ended by itself");
  }
}

TEST(Children, MustStopCleanly) {
  const auto stop = [](const cluster::Child& child) { child.stop(); };
  const std::string serve = "echo up; while :; do sleep 0.01; done";
  run_script("trap 'exit 0' TERM; " + serve, stop);
  EXPECT_NONFATAL_FAILURE(run_script("trap 'exit 1' TERM; " + serve, stop), "with 1");
}

}  // namespace
}  // namespace tessera::faults
