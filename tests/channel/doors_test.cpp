#include "tessera/channel/doors.h"

#include <gtest/gtest.h>

namespace tessera::channel {
namespace {

constexpr Instant kNow{1h};
constexpr ReplicaId kLeader = 4;

TEST(Doors, TheLeadersAndThatOfAReplicaThatKeepsUpAreOverruledFirst) {
  Doors doors;
  for (const ReplicaId id : {0, 1, 2, 4}) doors.hear(id, false, kNow);
  doors.on_answer(2, kNow - 1s);
  doors.on_answer(1, kNow);
  EXPECT_EQ(doors.obeyed(kLeader, 3, kNow), 0b111);
  EXPECT_EQ(doors.obeyed(kLeader, 2, kNow), 0b101);
}

TEST(Doors, AmongEqualsTheLastToShutIsOverruled) {
  Doors doors;
  doors.hear(2, false, kNow);
  doors.hear(0, false, kNow + 1ms);
  doors.hear(1, false, kNow + 2ms);
  doors.hear(2, false, kNow + 3ms);
  EXPECT_EQ(doors.obeyed(kLeader, 2, kNow + 3ms), 0b101);
}

TEST(Doors, OneThatHasOpenedIsNotCountedOnUntilItAnswers) {
  Doors doors;
  doors.hear(0, false, kNow - 1s);
  doors.hear(0, true, kNow);
  doors.hear(1, false, kNow);
  doors.on_answer(1, kNow);
  EXPECT_EQ(doors.obeyed(kLeader, 1, kNow), 0);
  doors.on_answer(0, kNow);
  EXPECT_EQ(doors.obeyed(kLeader, 1, kNow), 0b10);
}

TEST(Doors, AReplicasOwnWordCountsForMoreThanAPeers) {
  Doors doors;
  doors.on_answer(0, kNow);
  doors.hear(0, false, kNow);
  doors.hear_of(0b11, kNow);
  EXPECT_EQ(doors.shut(kNow), 0b11);
  EXPECT_EQ(doors.obeyed(kLeader, 1, kNow), 0b01);
  doors.hear(1, true, kNow);
  EXPECT_EQ(doors.shut(kNow), 0b01);
}

}  // namespace
}  // namespace tessera::channel
