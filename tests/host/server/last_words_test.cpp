#include "tessera/base/last_words.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <thread>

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

}  // namespace
}  // namespace tessera
