// Datagrams that come again long after they were sent, when their senders may have restarted.
#include <gtest/gtest.h>

#include "sim/harness/seed.h"

namespace tessera::sim {
namespace {

TEST(Recordings, DoNoHarmAmongRandomFaults) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    EXPECT_EQ(run_seed(seed, 0, {.recordings = true}).violation, std::nullopt) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tessera::sim
