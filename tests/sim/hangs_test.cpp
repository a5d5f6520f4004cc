// A replica whose disk or service hangs says so, however light the load.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class Hangs : public Scenario {
 protected:
  void expect_hung(const World::Places& places, std::string_view cause) {
    wait(4s);
    for (const ReplicaId id : places) EXPECT_EQ(report(id).hang, "");
    wait(2s);
    for (const ReplicaId id : places) {
      EXPECT_FALSE(report(id).ready);
      EXPECT_LT(report(id).readiness, Readiness::kProven);
      EXPECT_TRUE(report(id).hang.starts_with(cause)) << report(id).hang;
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Hangs, kScriptSeeds);

TEST_P(Hangs, OfAMajoritysLogsShow) {
  start();
  for (const ReplicaId id : {c, d, e}) node(id).paces().log.hung = true;
  hold_the_seats();
  expect_hung({c, d, e}, "its disk hangs");
  for (const ReplicaId id : {a, b}) EXPECT_EQ(report(id).hang, "");
  for (const ReplicaId id : {c, d, e}) node(id).paces().log.hung = false;
  await_all_ready();
}

TEST_P(Hangs, OfOneLogShowThoughTheGroupSells) {
  start();
  node(b).paces().log.hung = true;
  load(50);
  expect_hung({b}, "its disk hangs");
  node(b).paces().log.hung = false;
  await_all_ready();
}

TEST_P(Hangs, OfEveryServiceShow) {
  start();
  for (const ReplicaId id : world->all()) node(id).paces().apply.hung = true;
  hold_the_seats();
  expect_hung(world->all(), "it has applied no");
  for (const ReplicaId id : world->all()) node(id).paces().apply.hung = false;
  await_all_ready();
}

TEST_P(Hangs, AreNotSeenInSlowSyncsOrAPause) {
  start();
  node(b).paces().least_sync = node(b).paces().most_sync = 1s;
  load(50);
  wait(7s);
  EXPECT_EQ(report(b).hang, "");
  node(b).pause();
  wait(7s);
  node(b).resume();
  for (int look = 0; look < 100; ++look, wait(5ms)) EXPECT_EQ(report(b).hang, "");
}

}  // namespace
}  // namespace tessera::sim
