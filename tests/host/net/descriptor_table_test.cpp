#include "tessera/host/os/descriptor_table.h"

#include <gtest/gtest.h>

#include <fstream>

namespace tessera::os {
namespace {

rlim_t places_in_the_table() {
  std::ifstream status("/proc/self/status");
  rlim_t places = 0;
  for (std::string word; status >> word;) {
    if (word == "FDSize:") status >> places;
  }
  return places;
}

TEST(DescriptorTable, GrowsPastTheUsualLimitAndLeavesThatAsItWas) {
  rlimit before{};
  getrlimit(RLIMIT_NOFILE, &before);
  const rlimit low{std::min<rlim_t>(256, before.rlim_max), before.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low), 0);
  grow_descriptor_table();
  rlimit after{};
  getrlimit(RLIMIT_NOFILE, &after);
  setrlimit(RLIMIT_NOFILE, &before);
  EXPECT_EQ(after.rlim_cur, low.rlim_cur);
  EXPECT_GE(places_in_the_table(), std::min<rlim_t>(10'000, before.rlim_max));
}

}  // namespace
}  // namespace tessera::os
