#include "tessera/channel/doors.h"

#include <gtest/gtest.h>

namespace tessera::channel {
namespace {

constexpr Instant kNow{1h};

TEST(Doors, NoSingleAnswerDecidesWhoLags) {
  Doors doors;
  Instant now = kNow;
  doors.on_answer(0b011, now);
  EXPECT_EQ(doors.lagging() & 0b111, 0);
  while (now < kNow + 100ms) doors.on_answer(0b011, now += 5ms);
  EXPECT_EQ(doors.lagging() & 0b111, 0b100);
  doors.on_answer(0b110, now + 1s);
  EXPECT_EQ(doors.lagging() & 0b111, 0b100);
}

TEST(Doors, AReplicasOwnWordOutlastsAndOverrulesAPeers) {
  Doors doors;
  doors.hear(0, false, 50ms, kNow);
  doors.hear_of(0b111, kNow);
  doors.hear(1, true, 0ms, kNow);
  EXPECT_EQ(doors.shut(kNow), 0b101);
  EXPECT_EQ(doors.queued(), 0b001);
  EXPECT_EQ(doors.shut(kNow + 1s), 0b001);
}

}  // namespace
}  // namespace tessera::channel
