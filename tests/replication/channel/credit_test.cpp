#include "tessera/replication/channel/credit.h"

#include <gtest/gtest.h>

namespace tessera::channel {
namespace {

size_t windows_granted(bool moves_events, size_t clients, bool full) {
  constexpr uint32_t kWindow = 100'000;
  const Timing timing;
  Credit credit(timing, moves_events);
  const Instant now{1h};
  credit.hear({.live = true,
               .grant = {.window_bytes = kWindow,
                         .shed_after_ms = full ? uint16_t{50} : wire::Grant::kNoShedding},
               .reserve_bytes = static_cast<uint32_t>(wire::Feedback::kReserveBytes / clients)},
              now);
  size_t windows = 0;
  for (; credit.room(now).bytes > 0; ++windows) credit.on_sent(kWindow, now);
  // The leader would otherwise widen everyone's window.
  EXPECT_EQ(credit.used_bytes(), kWindow);
  return windows;
}

TEST(Credit, InAFullGroupAMoverCountsForAQuarterOfTheClients) {
  EXPECT_EQ(windows_granted(/*moves_events=*/true, 48, /*full=*/true), 12);
  EXPECT_EQ(windows_granted(/*moves_events=*/true, 2, /*full=*/true), 1);
  EXPECT_EQ(windows_granted(/*moves_events=*/true, 4000, /*full=*/true), 16);
  EXPECT_EQ(windows_granted(/*moves_events=*/true, 48, /*full=*/false), 1);
  EXPECT_EQ(windows_granted(/*moves_events=*/false, 48, /*full=*/true), 1);
}

}  // namespace
}  // namespace tessera::channel
