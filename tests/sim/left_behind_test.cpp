// Moves without `vacate`, after which the old hosts start at the same addresses.
#include "sim/rollbacks.h"

namespace tessera::sim {
namespace {

class LeftBehind : public Rollbacks {
 protected:
  void SetUp() override {
    start();
    steer_to(e);
    wait(200ms);
    // A and B must get no receipts, which would expose the old copies by themselves.
    world->fabric().set_filter([this](const Packet& packet, Address to) {
      const bool moves = packet.from.ip == node(c).ip() || packet.from.ip == node(d).ip();
      return moves && is<wire::Status>(packet) && (to.ip == node(a).ip() || to.ip == node(b).ip());
    });
  }

  void move(const World::Places& places) {
    for (const ReplicaId id : places) {
      old_hosts[id] = node(id).move();
      node(id).vouch(Proof::kMoved);
    }
  }

  void move_and_sell(const World::Places& places) {
    move(places);
    start_all();
    until("the copies being ready", [&] { return report(c).ready && report(d).ready; });
    sell_without_a_and_b();
  }

  void sell_without_a_and_b() {
    for (const ReplicaId id : {a, b}) node(id).cut_power();
    buy_the_seats();
    for (const ReplicaId id : {c, d, e}) node(id).cut_power();
    wait(10ms);
    world->fabric().set_filter({});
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

TEST_P(LeftBehind, TwoCopiesNeverActAndThenRejoin) {
  move_and_sell({c, d});
  for (const ReplicaId id : {c, d}) start_old_host(id);
  for (const ReplicaId id : {a, b}) node(id).start();
  expect_no_leader_among({a, b, c, d});
  for (const ReplicaId id : {c, d}) {
    EXPECT_TRUE(report(id).left_behind);
    EXPECT_TRUE(contains(report(id).awaited, e));
    node(id).reboot();
    node(id).start();
  }
  expect_no_leader_among({a, b, c, d});
  node(e).start();
  EXPECT_FALSE(seats_are_free());
  await_all_ready();
  EXPECT_TRUE(reached("a copy that was left behind rejoins"));
}

// A is rolled back to before the sale. Only B knows that its other witnesses are old copies.
TEST_P(LeftBehind, CopiesAreNoWitnessesForAnotherReplica) {
  const Node::Image earlier = node(a).image();
  move({c, d});
  world->fabric().set_filter({});
  start_all();
  await_all_ready();
  for (const ReplicaId id : {b, e}) node(id).cut_power();
  buy_the_seats();
  for (const ReplicaId id : {a, c, d}) node(id).cut_power();
  wait(10ms);
  node(a).roll_back(earlier, Node::Memory::kCleared);
  world->partition({b}, {c, d, e});
  for (const ReplicaId id : {c, d}) start_old_host(id);
  // Nothing that A passes on may tell them.
  world->fabric().set_filter([this](const Packet& packet, Address to) {
    return to.ip != node(a).ip() && to.ip != node(b).ip() && packet.from.ip == node(a).ip() &&
           node(b).up() && (is<wire::StayAsk>(packet) || is<wire::StayAnswer>(packet));
  });
  node(b).start();
  wait(100ms);
  node(a).start();
  wait(3s);
  EXPECT_FALSE(report(c).left_behind);
  EXPECT_EQ(report(a).readiness, Readiness::kWithheld);
  EXPECT_EQ(report(a).awaited, only(c) | only(d) | only(e));
  world.reset();
}

TEST_P(LeftBehind, ACopyThatLostItsVouchStillWaitsForAll) {
  old_hosts[c] = node(c).move();
  node(a).kill();
  node(c).start();
  wait(3s);
  EXPECT_EQ(report(c).readiness, Readiness::kWithheld);
  EXPECT_EQ(report(c).awaited, only(a));
  node(a).start();
  until("C being ready", [&] { return report(c).ready; });
  world->fabric().set_filter({});
}

TEST_P(LeftBehind, ACopyForgetsNoSaleThatItsOriginalMadeAfterTheVouch) {
  node(c).kill();
  const Node::Image copy = node(c).image();
  for (const ReplicaId id : {a, b}) node(id).cut_power();
  node(c).start();
  sell_without_a_and_b();
  node(c).roll_back(copy, Node::Memory::kCleared);
  move({c});
  // D and E record the move, but A, B and C could elect a leader among themselves.
  world->fabric().set_filter([this](const Packet& packet, Address /*to*/) {
    const bool holder = packet.from.ip == node(d).ip() || packet.from.ip == node(e).ip();
    return holder && !is<wire::StayAnswer>(packet);
  });
  start_all();
  expect_no_leader_among({a, b, c});
  world->fabric().set_filter({});
  EXPECT_FALSE(seats_are_free());
}

// Until then its original could sell, and so outdate what they had said.
TEST_P(LeftBehind, ACopyAsksNoWitnessUntilAllKnowOfTheMove) {
  move({c});
  node(b).kill();
  wait(100ms);
  bool asked = false;
  world->fabric().set_filter([&](const Packet& packet, Address /*to*/) {
    asked |= packet.from.ip == node(c).ip() && is<wire::Inquiry>(packet);
    return false;
  });
  node(c).start();
  wait(3s);
  EXPECT_FALSE(asked);
  node(b).start();
  await_all_ready();
  EXPECT_TRUE(asked);
  world->fabric().set_filter({});
}

TEST_P(LeftBehind, AMovedMajorityNeedsNoWitnessesThatHaveLostTheirDisks) {
  world->fabric().set_filter({});
  buy_the_seats();
  wait(200ms);
  move({c, d, e});
  for (const ReplicaId id : {a, b}) node(id).wipe();
  start_all();
  EXPECT_FALSE(seats_are_free());
  EXPECT_TRUE(reached("a vouch stands in for witnesses"));
}

TEST_P(LeftBehind, APowerCutInTheFirstStartOfACopyDoesNotLeaveItBehind) {
  world->fabric().set_filter({});
  move({c});
  node(c).paces().log.hung = true;
  node(c).start();
  wait(500ms);
  node(c).reboot();
  node(c).paces() = {};
  node(c).start();
  await_all_ready();
  EXPECT_EQ(node(c).incarnation(), Incarnation::kFounder);
}

TEST_P(LeftBehind, CopiesVoteAgainAtASecondVouch) {
  world->fabric().set_filter({});
  buy_the_seats();
  wait(200ms);
  move({c, d});
  start_all();
  await_all_ready();
  for (const ReplicaId id : {b, c, d, e}) node(id).kill();
  wait(2s);
  for (const ReplicaId id : {c, d}) start_old_host(id);
  until("their learning it", [&] { return report(c).left_behind && report(d).left_behind; });
  wait(100ms);
  for (const ReplicaId id : {c, d}) node(id).vouch();
  for (const ReplicaId id : {c, d}) node(id).start();
  until("their votes", [&] {
    return report(c).readiness >= Readiness::kMayVote && report(d).readiness >= Readiness::kMayVote;
  });
  EXPECT_EQ(leader_among({a, c, d}), a);
  world.reset();  // The oracle holds them to what their successors have acknowledged.
}

TEST_P(LeftBehind, CopiesDoWithoutAWitnessThatIsWipedHalfway) {
  world->fabric().set_filter({});
  buy_the_seats();
  wait(200ms);
  const Term term = report(b).term;
  move({c, d, e});
  node(a).wipe();
  // B's word is enough to begin a new term, but it is never heard in that term.
  world->fabric().set_filter([this, term](const Packet& packet, Address /*to*/) {
    return packet.from.ip == node(b).ip() && is<wire::Testimony>(packet) && report(b).term > term;
  });
  start_all();
  until("a new term", [&] { return report(b).term > term; });
  node(b).wipe();
  world->fabric().set_filter({});
  node(b).start();
  EXPECT_FALSE(seats_are_free());
}

// The next two are known issues. Each asserts the stop, and then that the manual's step ends it.
TEST_P(LeftBehind, ACopyIsExpectedToTakeAStayThatAPowerCutUndidForAnothers) {
  world->fabric().set_filter({});
  for (const ReplicaId id : {d, e}) node(id).kill();
  node(c).reboot();
  node(c).paces().log.hung = true;
  node(c).start();
  wait(500ms);
  move({c});
  node(c).paces() = {};
  node(c).start();
  until("C staying behind", [&] { return report(c).left_behind; });
  wait(100ms);
  node(c).vouch(Proof::kMoved);
  start_all();
  await_all_ready();
  EXPECT_EQ(node(c).incarnation(), Incarnation::kFounder);
}

TEST_P(LeftBehind, CopiesAreExpectedToWaitForAnOldHostThatWaitsForALeader) {
  world->fabric().set_filter({});
  move({c});
  start_all();
  await_all_ready();
  buy_the_seats();
  wait(200ms);
  move({d, e});
  start_old_host(c);
  start_all();
  expect_no_leader_among(world->all());
  EXPECT_TRUE(report(c).left_behind);
  for (const ReplicaId id : {d, e}) EXPECT_EQ(report(id).awaited, only(c));
  node(c).wipe();
  node(c).start();
  EXPECT_FALSE(seats_are_free());
}

}  // namespace
}  // namespace tessera::sim
