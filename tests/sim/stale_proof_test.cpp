// A volume that runs on a second host, and returns to the first, whose memory still has its proof.
#include "sim/harness/violation.h"
#include "sim/rollbacks.h"

namespace tessera::sim {
namespace {

class StaleProofs : public Rollbacks {
 protected:
  // B, D and E are its witnesses there. Returns the volume's snapshot and the first host's memory.
  Node::Image move_c_while_a_is_down(const std::function<void()>& before_it = [] {}) {
    start();
    steer_to(e);
    wait(200ms);
    node(a).kill();
    before_it();
    node(c).kill();
    Node::Image first_host = node(c).image();
    node(c).reboot();
    // B must get no receipt, which would expose C by itself.
    world->fabric().set_filter([this](const Packet& packet, Address to) {
      return is<wire::Status>(packet) && packet.from.ip == node(c).ip() && to.ip == node(b).ip();
    });
    node(c).start();
    until("C being ready", [&] { return report(c).ready; });
    return first_host;
  }

  Node::Image move_c_and_then_switch() {
    setup.format = kOldestFormat;
    Node::Image first_host = move_c_while_a_is_down();
    switch_with_c_hidden_from_a_and_b();
    return first_host;
  }

  // So they get no receipt of C's.
  void switch_with_c_hidden_from_a_and_b() {
    world->partition({a, b}, {c});
    node(a).start();
    world->switch_format();
    wait(200ms);
    node(a).cut_power();
  }

  void sell_and_return_to(const Node::Image& first_host) {
    node(b).cut_power();
    buy_the_seats();
    for (const ReplicaId id : {c, d, e}) node(id).cut_power();
    wait(10ms);
    world->fabric().set_filter({});
    node(c).roll_back(first_host, Node::Memory::kRestored);
    for (const ReplicaId id : {a, b, c}) node(id).start();
  }

  void expect_a_wait_for_d() {
    expect_no_leader_among({a, b, c});
    EXPECT_TRUE(reached("a later stay overturns a proof"));
    EXPECT_FALSE(node(c).proven());
    world->fabric().mend_all();
    node(d).start();
    EXPECT_FALSE(seats_are_free());
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, StaleProofs, script_seeds(5));

TEST_P(StaleProofs, DoNotCount) {
  sell_and_return_to(move_c_while_a_is_down());
  expect_a_wait_for_d();
}

TEST_P(StaleProofs, WouldLoseASaleIfTheyDid) {
  const PlantedBug bug("stale_proof_counts");
  sell_and_return_to(move_c_while_a_is_down());
  EXPECT_THROW(wait(5s), Violation);
  world.reset();
}

TEST_P(StaleProofs, DoNotCountThoughTheMoveWasBeforeTheSwitch) {
  sell_and_return_to(move_c_and_then_switch());
  world->fabric().mend_all();
  expect_no_leader_among({a, b, c});
  EXPECT_FALSE(node(c).proven());
  node(d).start();
  EXPECT_FALSE(seats_are_free());
}

TEST_P(StaleProofs, FromBeforeTheSwitchWouldLoseASaleIfTheyDid) {
  const PlantedBug bug("stale_proof_counts");
  sell_and_return_to(move_c_and_then_switch());
  world->fabric().mend_all();
  EXPECT_THROW(wait(5s), Violation);
  world.reset();
}

TEST_P(StaleProofs, DoNotCountThoughTheMoveWasBetweenThePledgeAndTheSwitch) {
  setup.format = kOldestFormat;
  const Node::Image first_host = move_c_while_a_is_down([this] {
    node(c).pledge(kLogFormat);
    wait(200ms);
  });
  switch_with_c_hidden_from_a_and_b();
  sell_and_return_to(first_host);
  world->fabric().mend_all();
  expect_a_wait_for_d();
}

TEST_P(StaleProofs, DoNotCountInAGroupOfFormat3) {
  setup.format = kOldestFormat;
  sell_and_return_to(move_c_while_a_is_down());
  expect_a_wait_for_d();
}

TEST_P(StaleProofs, InAGroupOfFormat3WouldLoseASaleIfTheyDid) {
  const PlantedBug bug("stale_proof_counts");
  setup.format = kOldestFormat;
  sell_and_return_to(move_c_while_a_is_down());
  EXPECT_THROW(wait(5s), Violation);
  world.reset();
}

TEST_P(StaleProofs, DoNotCountThoughOnlyAThirdReplicaHearsTheWitness) {
  const Node::Image first_host = move_c_while_a_is_down();
  world->partition({b}, {c});
  sell_and_return_to(first_host);
  expect_a_wait_for_d();
}

TEST_P(StaleProofs, DoNotCountThoughTheWitnessHasANewDisk) {
  const Node::Image first_host = move_c_while_a_is_down();
  node(b).wipe();
  node(b).start();
  until("B being admitted", [&] { return !node(b).lost(); });
  sell_and_return_to(first_host);
  expect_a_wait_for_d();
}

TEST_P(StaleProofs, AreRuledOutByAnyTwoOthersEvenThroughTheLeader) {
  move_c_while_a_is_down();
  world->fabric().set_filter({});
  node(a).start();
  await_all_ready();
  for (const ReplicaId id : world->all()) node(id).cut_power();
  world->partition({b}, {c});
  for (const ReplicaId id : {a, b, c}) node(id).start();
  world->expect_progress();
}

}  // namespace
}  // namespace tessera::sim
