#include "tessera/tickets/moves/meter.h"

#include <gtest/gtest.h>

namespace tessera::moves {
namespace {

TEST(Meter, PutsWhatWasShedDownToTheEventsAsTheyWereSent) {
  Meter meter;
  Instant now{1h};
  uint64_t shed = 1'000'000;  // Before the first reading.
  const auto run = [&](uint64_t shed_per_s) {
    for (int tenth = 0; tenth < 50; ++tenth) {
      for (int batch = 0; batch < 100; ++batch) {
        meter.count(
            std::array<Request, 3>{{{.scope = 1, .payload_size = 10}, {.scope = 2}, {.scope = 2}}});
      }
      meter.read(now += 100ms, shed += shed_per_s / 10);
    }
  };
  run(0);
  EXPECT_EQ(meter.rate_of(1).requests_per_s, 1000);
  EXPECT_EQ(meter.shed_per_s(), 0);
  run(1500);
  EXPECT_EQ(meter.rate_of(1).requests_per_s, 1500);
  EXPECT_EQ(meter.rate_of(1).bytes_per_s, 15'000);
  EXPECT_EQ(meter.rate_of(2).requests_per_s, 3000);
  EXPECT_NEAR(meter.shed_per_s(), 1500, 1);
}

}  // namespace
}  // namespace tessera::moves
