// What an operator does while the sale goes on.
#include "system/faults/rig.h"
#include "tessera/tools/cluster/ports.h"

namespace tessera::faults {
namespace {

using Operations = Rig;

TEST_F(Operations, ARollingRestartFailsNoRequest) {
  start();
  const Term first = report(a).term;
  for (const ReplicaId id : {a, b, c, d, e}) {
    const tessera::Run before = status(id).run;
    cluster->stop({0, id});
    restart({id});
    await_ready(all);
    EXPECT_NE(status(id).run, before);
    EXPECT_EQ(status(id).host.rejoins, 0);
  }
  EXPECT_GT(report(a).term, first);
  EXPECT_EQ(finish().tally.waits.infinite, 0) << "requests were shed or left unanswered";
}

// The other tests turn it off, so that their replicas do not starve each other's.
TEST_F(Operations, TheDefaultPrioritySurvivesALeadersPowerCut) {
  setup.settings.priority = Settings{}.priority;
  start();
  buy_the_seats();
  power_cut({a});
  expect_the_seats_sold();
  restart({a});
  await_ready(all);
  power_cut({b, c});
  expect_the_seats_sold();
}

TEST_F(Operations, ADeadLeadersMachineIsReplacedAndThenCounts) {
  start();
  buy_the_seats();
  cluster->wipe({0, a});
  cluster::PortLeases ports;
  const Ran replaced = run_tessera({"replace", "-g", "0", "-r", std::to_string(a),
                                    ports.lease_group(1).names[0], "-c", cluster->config_file()});
  ASSERT_EQ(replaced.code, 0) << replaced.output;
  connect_admin();
  restart({a});
  await_ready(all);
  power_cut({b, c});
  expect_the_seats_sold();
  wait(500ms);
  // While the new ports are still leased. The load was told only the old address.
  EXPECT_EQ(finish().replicas.at(a).restarts, 1);
}

TEST_F(Operations, AnAddedGroupSellsBesideTheFirst) {
  start();
  const GroupId added = cluster->add_group();
  cluster->wait_ready();
  Load more(cluster->config(), cluster->keys(), traffic);
  wait(1s);
  EXPECT_EQ(finish().tally.waits.infinite, 0);
  const bench::Results results = more.finish();
  expect_checked(results, 10);
  EXPECT_GT(results.tally.groups.at(added).seconds.at(0).answered, 0);
}

// After the restart the load reads back every order, and repeats IDs from before it.
TEST_F(Operations, AllTwentyFiveAreKilledAndRestarted) {
  setup.groups = 5;
  traffic = {.rate_per_s = 1000,
             .changes = {"traffic.repeat_share=0.3", "traffic.repeat_after_ms=[0, 60000]"}};
  start();
  buy_the_seats();
  wait(1s);
  const std::vector<Target> everyone = admin->all_targets();
  without_a_majority([&] {
    cluster->power_cut(everyone);
    for (const Target target : everyone) cluster->start(target);
    for (const auto& status : admin->call_all(everyone, admin::GetStatus{}, 60s)) {
      EXPECT_EQ(value_of(status.value).host.rejoins, 0);
    }
  });
  expect_the_seats_sold();
  wait(1500ms);
  EXPECT_EQ(finish().tally.groups.size(), 5);
  EXPECT_GT(finish().tally.of(bench::Outcome::kRepeated), 0);
  for (const bench::ReplicaUsage& replica : finish().replicas) EXPECT_EQ(replica.restarts, 1);
}

}  // namespace
}  // namespace tessera::faults
