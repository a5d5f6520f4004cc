// Rollbacks that no rule can make up for, and what is then known of the entries that they drop.
#include "sim/rollbacks.h"

namespace tessera::sim {
namespace {

class LostTails : public Rollbacks {
 protected:
  // Only D and E see C acknowledge anything after its snapshot. Returns that.
  Node::Image let_c_go_on_unseen() {
    steer_to(e);
    world->partition({c}, {a, b});
    wait(200ms);
    Node::Image earlier = node(c).image();
    result_of(send(api::ReadAvailability{}));
    wait(200ms);
    return earlier;
  }

  // Every disk has all but this hold, and none says that it has committed.
  void answer_a_hold_as_the_power_fails() {
    result_of(send(api::ReadAvailability{}));  // So that the hold's commit gets no sync of its own.
    wait(3ms);
    for (const ReplicaId id : {a, b}) node(id).kill();
    ASSERT_TRUE(seats_are_free());
    for (const ReplicaId id : world->all()) node(id).cut_power();
    wait(10ms);
    world->fabric().mend_all();
  }

  void hold_them_again_with(const World::Places& places) {
    world->oracle().expect_divergence();
    for (const ReplicaId id : places) node(id).start();
    ASSERT_TRUE(seats_are_free());
  }

  void lose_a_hold() {
    const Node::Image earlier = let_c_go_on_unseen();
    answer_a_hold_as_the_power_fails();
    node(c).roll_back(earlier, Node::Memory::kRestored);
    hold_them_again_with({a, b, c});
  }

  void expect_a_dispute() {
    start_all();
    until("a stop", [&] { return !report(a).diverged.empty(); });
    EXPECT_TRUE(reached("election disputed"));
    EXPECT_TRUE(reached("replica diverged"));
    expect_all_to_stop();
  }

  void expect_all_to_go_on() {
    start_all();
    await_all_ready();
    wait(1s);
    EXPECT_FALSE(reached("replica diverged"));
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LostTails, script_seeds(10));

TEST_P(LostTails, StopTheGroupIfAnElectorHadLessThanItsReceipt) {
  start();
  lose_a_hold();
  expect_a_dispute();
}

TEST_P(LostTails, WouldBeSilentIfNobodyCheckedTheBallots) {
  const PlantedBug bug("ballots_unchecked");
  start();
  lose_a_hold();
  expect_all_to_go_on();
  world.reset();
}

TEST_P(LostTails, StopTheGroupThoughThatElectorIsGoneAndTheLogIsTrimmed) {
  setup.settings.log_bytes = 256 * kKiB;
  setup.settings.retained_bytes = 8 * kKiB;
  start();
  lose_a_hold();
  const Index lost = report(c).last;
  steer_to(a);
  steer_to(b);
  load(1000);
  wait(3s);
  for (const ReplicaId id : {a, b, c}) ASSERT_GT(report(id).first, lost + 100);
  node(c).wipe();
  node(d).start();
  until("D stopping", [&] { return !report(d).diverged.empty(); });
  expect_a_dispute();
}

// Each is the other's witness.
TEST_P(LostTails, StopTheGroupIfTwoElectorsWentBackAndRebooted) {
  start();
  steer_to(e);
  world->partition({c, d}, {a, b});
  wait(200ms);
  const std::array earlier{node(c).image(), node(d).image()};
  result_of(send(api::ReadAvailability{}));
  wait(200ms);
  answer_a_hold_as_the_power_fails();
  node(c).roll_back(earlier[0], Node::Memory::kCleared);
  node(d).roll_back(earlier[1], Node::Memory::kCleared);
  world->partition({a}, {b});  // With the filter, so that both are needed to elect anyone.
  world->fabric().set_filter([this](const Packet& packet, Address to) {
    return is<wire::VoteAsk>(packet) && to.ip == node(b).ip();
  });
  hold_them_again_with({a, b, c, d});
  world->heal();
  expect_a_dispute();
}

// C's witnesses show that D alone had the hold.
TEST_P(LostTails, ThatWitnessesHaveRuledOutStopNobody) {
  start();
  steer_to(d);
  world->partition({c}, {a, b, e});
  wait(200ms);
  const Node::Image earlier = node(c).image();
  result_of(send(api::ReadAvailability{}));
  wait(200ms);
  const Index shared = report(d).last;
  for (const ReplicaId id : {a, b, c, e}) node(id).cut_power();
  const Attempt& hold = hold_the_seats();
  until("D having the hold", [&] { return report(d).synced > shared; });
  node(d).cut_power();
  wait(10ms);
  node(c).roll_back(earlier, memory);
  world->fabric().mend_all();
  world->fabric().set_filter([this](const Packet& packet, Address to) {
    return is<wire::VoteAsk>(packet) && (to.ip == node(e).ip() || packet.from.ip == node(e).ip());
  });
  for (const ReplicaId id : {a, b, c, e}) node(id).start();
  ASSERT_EQ(status_of(hold), api::Status::kOk);
  world->fabric().set_filter({});
  expect_all_to_go_on();
  EXPECT_TRUE(reached("log truncated"));
}

TEST_P(LostTails, AreNotSuspectedIfTheElectionDroppedNothing) {
  start();
  const Node::Image earlier = let_c_go_on_unseen();
  for (const ReplicaId id : world->all()) node(id).cut_power();
  wait(10ms);
  node(c).roll_back(earlier, Node::Memory::kRestored);
  world->fabric().mend_all();
  for (const ReplicaId id : {a, b, c}) node(id).start();
  buy_the_seats();
  expect_all_to_go_on();
}

// On D's and E's disks this looks just like a rollback of C to the moment before the hold.
TEST_P(Rollbacks, AreNotSuspectedOfATailThatNoMajorityHad) {
  start();
  steer_to(e);
  wait(200ms);
  const Index shared = report(d).last;
  for (const ReplicaId id : {a, b, c}) node(id).cut_power();
  const Attempt& hold = hold_the_seats();
  until("D having the hold", [&] { return report(d).synced > shared; });
  for (const ReplicaId id : {d, e}) node(id).cut_power();
  wait(10ms);
  for (const ReplicaId id : {a, b, c}) node(id).start();
  ASSERT_EQ(status_of(hold), api::Status::kOk);
  start_all();
  await_all_ready();
  EXPECT_TRUE(reached("log truncated"));
  EXPECT_FALSE(reached("receipt exposes a rollback"));
}

// A known issue, so this asserts the fault. D and E have the hold, but not that it has committed.
TEST_P(Rollbacks, WithNoWitnessStillLoseTheLastAnswerInSilence) {
  restore_memory_too();
  start();
  steer_to(e);
  wait(200ms);
  result_of(send(api::ReadAvailability{}));  // So that the hold's commit gets no sync of its own.
  const auto roll_back = snapshot_c(3ms);
  for (const ReplicaId id : {a, b}) node(id).kill();
  ASSERT_TRUE(seats_are_free());
  roll_back();
  world->oracle().expect_divergence();
  for (const ReplicaId id : {a, b, c}) node(id).start();
  EXPECT_TRUE(seats_are_free());
  start_all();
  await_all_ready();
  wait(1s);
  EXPECT_TRUE(reached("log truncated"));
  EXPECT_FALSE(reached("replica diverged"));
  world.reset();
}

// A known issue, so this asserts the fault. A to D look just as if they had rebooted before it.
TEST_P(Rollbacks, OfTwoMachinesAtOnceStillLoseASale) {
  start();
  steer_to(e);
  wait(200ms);
  const Node::Image old_d = node(d).image();
  sell_and_roll_back(e, {d, e});
  node(d).roll_back(old_d, memory);
  world->oracle().expect_divergence();
  for (const ReplicaId id : {a, b, c, d}) node(id).start();
  EXPECT_TRUE(seats_are_free());
  start_all();
  expect_all_to_stop();
}

}  // namespace
}  // namespace tessera::sim
