// A leader whose entries do not commit.
#include "tessera/replication/consensus/commit_watch.h"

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

// Known issue 106. The clocks went back by a little more than the outage lasted, so log time waits
// for them while commits flow again. The entry that finds them ahead should be an ordinary one.
TEST(CommitWatch, IsExpectedToFlagAnEntryAfterAnOutageThatTheClocksHid) {
  const Instant start{1h};
  consensus::CommitWatch watch(start);
  watch.note(start, Index{0}, Index{1});
  watch.note(start + 7s, Index{1}, Index{1});
  EXPECT_FALSE(watch.note_append(start + 7100ms, 1000, 1000));
  watch.note(start + 7110ms, Index{2}, Index{2});
  EXPECT_TRUE(watch.note_append(start + 8s, 1000, 1014));
}

}  // namespace
}  // namespace tessera::sim
