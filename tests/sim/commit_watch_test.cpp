// A leader whose entries do not commit.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class StalledCommits : public Scenario {};
INSTANTIATE_TEST_SUITE_P(Seeds, StalledCommits, kScriptSeeds);

TEST_P(StalledCommits, StopTheOrderingUntilTheyGoOn) {
  start();
  load(100);
  wait(500ms);
  for (const ReplicaId id : {c, d, e}) node(id).paces().log.hung = true;
  wait(1s);
  const Index last = report(a).last;
  wait(300ms);
  EXPECT_TRUE(reached("ordering waits for a commit"));
  EXPECT_EQ(report(a).last, last);
  world->heal();
  until("later commits", [&] { return report(a).commit > last; });
}

}  // namespace
}  // namespace tessera::sim
