// Replicas whose files are copied to new machines, after which the old hosts start again.
#include "sim/rollbacks.h"

namespace tessera::sim {
namespace {

class LeftBehind : public Rollbacks {
 protected:
  void SetUp() override {
    start();
    steer_to(e);
    wait(200ms);
  }

  void copy(const World::Places& places) {
    for (const ReplicaId id : places) old_hosts[id] = node(id).move();
  }

  void copy_and_rejoin(const World::Places& places) {
    copy(places);
    start_all();
    for (const ReplicaId id : places) until("its admission", [&] { return !node(id).lost(); });
    await_all_ready();
    for (const ReplicaId id : places) EXPECT_NE(node(id).incarnation(), Incarnation::kFounder);
  }

  void sell_without(const World::Places& away) {
    for (const ReplicaId id : away) node(id).cut_power();
    buy_the_seats();
    for (const ReplicaId id : world->all()) node(id).cut_power();
    wait(10ms);
  }

  // In half of the seeds it has rebooted.
  void start_old_host(ReplicaId id) {
    node(id).roll_back(old_hosts.at(id), Node::Memory::kRestored);
    if (memory == Node::Memory::kCleared) node(id).reboot();
    node(id).start();
  }

  std::map<ReplicaId, Node::Image> old_hosts;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LeftBehind, script_seeds(6));

TEST_P(LeftBehind, TwoOldHostsNeverActAndThenRejoin) {
  copy_and_rejoin({c, d});
  sell_without({a, b});
  for (const ReplicaId id : {c, d}) start_old_host(id);
  for (const ReplicaId id : {a, b}) node(id).start();
  expect_no_leader_among({a, b, c, d});
  for (const ReplicaId id : {c, d}) {
    node(id).reboot();
    node(id).start();
    node(id).vouch();  // It has indeed only rebooted, and that gives no vote back.
  }
  expect_no_leader_among({a, b, c, d});
  node(e).start();
  EXPECT_FALSE(seats_are_free());
  await_all_ready();
}

// A is rolled back to before the sale. Only B knows that its other witnesses are old hosts.
TEST_P(LeftBehind, OldHostsAreNoWitnessesForAnotherReplica) {
  const Node::Image earlier = node(a).image();
  copy_and_rejoin({c, d});
  sell_without({b, e});
  node(a).roll_back(earlier, Node::Memory::kCleared);
  world->partition({b}, {c, d, e});
  for (const ReplicaId id : {c, d}) start_old_host(id);
  node(b).start();
  wait(100ms);
  node(a).start();
  wait(3s);
  EXPECT_EQ(report(a).readiness, Readiness::kWithheld);
  EXPECT_EQ(report(a).awaited, only(c) | only(d) | only(e));
  world.reset();
}

TEST_P(LeftBehind, ACopyJoinsThoughAPeerIsAway) {
  copy({c});
  node(a).kill();
  node(c).start();
  until("C being ready", [&] { return report(c).ready; });
  EXPECT_NE(node(c).incarnation(), Incarnation::kFounder);
}

TEST_P(LeftBehind, ACopyForgetsNoSaleThatItsOriginalMadeAfterwards) {
  node(c).kill();
  const Node::Image early = node(c).image();
  node(c).start();
  sell_without({a, b});
  node(c).roll_back(early, Node::Memory::kCleared);
  copy({c});
  for (const ReplicaId id : {a, b, c}) node(id).start();
  node(c).vouch();
  expect_no_leader_among({a, b, c});
  EXPECT_EQ(node(c).vouch_answer(), VouchAnswer::kNoVote);
  start_all();
  EXPECT_FALSE(seats_are_free());
}

TEST_P(LeftBehind, APowerCutInTheFirstStartOfACopyStopsNothing) {
  copy({c});
  node(c).paces().log.hung = true;
  node(c).start();
  wait(500ms);
  node(c).reboot();
  node(c).paces() = {};
  node(c).start();
  await_all_ready();
}

TEST_P(LeftBehind, NorDoesOneJustBeforeTheCopy) {
  for (const ReplicaId id : {d, e}) node(id).kill();
  node(c).reboot();
  node(c).paces().log.hung = true;
  node(c).start();
  wait(500ms);
  copy({c});
  node(c).paces() = {};
  start_all();
  await_all_ready();
}

}  // namespace
}  // namespace tessera::sim
