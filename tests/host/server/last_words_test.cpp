#include "tessera/base/last_words.h"

#include <gtest/gtest.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "tessera/base/check.h"
#include "tessera/host/server/logging.h"

namespace tessera {
namespace {

void throw_on_a_thread() {
  report_uncaught_exceptions();
  std::thread([] {
    pthread_setname_np(pthread_self(), "porter");
    throw std::runtime_error("no luggage");
  }).join();
}

TEST(LastWords, NameTheThreadAndWhatItThrew) {
  EXPECT_EXIT(throw_on_a_thread(), testing::ExitedWithCode(1), "'porter' failed: no luggage");
}

void log_much_and(void (*fail)()) {
  const server::Logging logging("test");
  for (int line = 1; line <= 2000; ++line) spdlog::info("line {}", line);
  fail();
}

TEST(LastWords, FollowTheLinesThatWereStillQueued) {
  EXPECT_EXIT(log_much_and(throw_on_a_thread), testing::ExitedWithCode(1), "line 2000\n.*luggage");
  EXPECT_DEATH(log_much_and([] { check_failed("sound", "here", 1); }), "line 2000\n.*sound");
  EXPECT_EXIT(log_much_and(std::abort), testing::KilledBySignal(SIGABRT), "line 2000");
}

}  // namespace
}  // namespace tessera
