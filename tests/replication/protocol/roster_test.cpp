#include "replication/protocol/bench_top.h"

namespace tessera {
namespace {

using RosterTest = BenchTop;

TEST_F(RosterTest, AReplacedMachineThatRunsOnDoesNotHideItsLeadingSuccessor) {
  constexpr Index kChange{90};  // Which this replica has yet to see.
  const wire::PeerHeader old_machine = header(1, 0);
  wire::PeerHeader successor = old_machine;
  successor.name = tag_of("successor");
  ASSERT_TRUE(roster.hear(old_machine, {1, 1}, {.serial = 1, .members_since = kChange}));
  EXPECT_FALSE(roster.hear(successor, {2, 2}, {.serial = 1, .members_since = kChange}));

  EXPECT_TRUE(roster.hear(successor, {2, 2}, {.serial = 2, .members_since = kChange, .leader = 1}));
  EXPECT_FALSE(roster.hear(old_machine, {1, 1}, {.serial = 2, .members_since = kChange}));
  EXPECT_EQ(roster[1].header.name, successor.name);
}

TEST_F(RosterTest, AReplacedMachineThatKnowsLaterMembersGivesWayToItsSuccessor) {
  const Index later{9};
  const wire::PeerHeader old_machine = header(1, 0);
  wire::PeerHeader successor = old_machine;
  successor.name = tag_of("successor");
  context.membership.members[1].left = {old_machine.name};
  successor.incarnation = Incarnation{77};
  EXPECT_TRUE(roster.hear(old_machine, {1, 1}, {.serial = 1, .members_since = later}));
  EXPECT_TRUE(roster.hear(successor, {2, 2}, {.serial = 1, .members_since = later}));
  EXPECT_FALSE(roster.hear(old_machine, {1, 1}, {.serial = 2, .members_since = later}));
  EXPECT_EQ(roster[1].header.name, successor.name);
}

TEST_F(RosterTest, AnOldMachineOfTheSameNameDoesNotTakeTurnsWithItsSuccessor) {
  for (const bool successor_votes : {false, true}) {
    wire::PeerHeader old_machine = header(1, 0);
    wire::PeerHeader successor = old_machine;
    (successor_votes ? old_machine : successor).incarnation = Incarnation{77};
    context.now += 1s;
    for (uint64_t turn = 1; turn < 10; ++turn) {
      context.now += 10ms;
      wire::Status own;
      roster.stamp(own);
      const uint64_t serial = own.sent_us;
      EXPECT_TRUE(roster.hear(successor, {2, 2}, {.serial = serial, .echoes_us = {own.sent_us}}));
      EXPECT_FALSE(roster.hear(old_machine, {1, 1}, {.serial = serial}));
    }
  }
}

TEST_F(RosterTest, AFollowerThatMissesAHeartbeatStillCountsForAWhile) {
  hear(1, {.leader = 0});
  context.now += 400ms;
  hear(1, {.leader = kNoReplica});
  EXPECT_TRUE(roster.follows(1, 500ms));
  context.now += 101ms;
  hear(1, {.leader = kNoReplica});
  EXPECT_FALSE(roster.follows(1, 500ms));
}

TEST_F(RosterTest, APeerWithAQueueIntoItIsNotAsked) {
  roster.hear(header(1, 0), {}, {.serial = 1, .queue_ms = 20});
  roster.hear(header(2, 0), {}, {.serial = 1, .queue_ms = 200});
  EXPECT_EQ(roster.paths().prompt_among(only(1) | only(2)), only(1));
}

}  // namespace
}  // namespace tessera
