#include "tessera/base/last_words.h"

#include <gtest/gtest.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <thread>

#include "tessera/base/bytes.h"
#include "tessera/base/check.h"
#include "tessera/host/os/descriptor.h"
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

void log_much_and(void (*fail)(), int to) {
  dup2(to, STDERR_FILENO);
  const server::Logging logging("test");
  for (int line = 1; line <= 2000; ++line) spdlog::info("line {}", line);
  fail();
}

// It is kept in memory, since a busy disk could pass for a reader that has stalled.
std::string from_the_last_line(void (*fail)()) {
  const os::Descriptor file(memfd_create("log", 0), "memfd_create");
  EXPECT_DEATH(log_much_and(fail, file.get()), "");
  std::string text(kMiB, 0);
  text.resize(pread(file.get(), text.data(), text.size(), 0));
  return text.substr(std::min(text.find("line 2000"), text.size()));
}

TEST(LastWords, FollowTheLinesThatWereStillQueued) {
  EXPECT_TRUE(from_the_last_line(throw_on_a_thread).ends_with("no luggage\n"));
  EXPECT_TRUE(from_the_last_line([] { check_failed("sound", "here", 1); }).ends_with("sound\n"));
  EXPECT_EQ(from_the_last_line(std::abort), "line 2000\n");
}

}  // namespace
}  // namespace tessera
