// The fixture of the scripts in which whole machines are rolled back, mark and all.
#pragma once

#include "sim/harness/records.h"
#include "sim/scenario.h"

namespace tessera::sim {

class Rollbacks : public Scenario {
 protected:
  // Half of the seeds roll back a volume under a machine that stays up, and half reboot it too.
  Node::Memory memory = GetParam() % 2 == 0 ? Node::Memory::kKept : Node::Memory::kCleared;

  // No rule can save such a machine's last sales, but their loss must not be silent.
  void restore_memory_too() { memory = Node::Memory::kRestored; }

  // C, D and E sell while A and B are down. C's machine is then rolled back to before the sale.
  void sell_and_roll_back(ReplicaId leader, const World::Places& losing_power) {
    steer_to(leader);
    wait(200ms);
    const Node::Image earlier = node(c).image();
    for (const ReplicaId id : {a, b}) node(id).kill();
    buy_the_seats();
    wait(100ms);
    for (const ReplicaId id : losing_power) node(id).cut_power();
    if (!losing_power.empty()) wait(10ms);  // A heartbeat that is still on its way would expose it.
    node(c).roll_back(earlier, memory);
  }

  // Returns what cuts the power of all, and takes C's machine back to the end of the wait.
  auto snapshot_c(Duration after = 200ms) {
    wait(after);
    return [this, earlier = node(c).image()] {
      for (const ReplicaId id : world->all()) node(id).cut_power();
      wait(10ms);
      node(c).roll_back(earlier, memory);
    };
  }

  // C, D and E elect a leader, and D has its first entry but cannot know that it has committed.
  // A, B and C then use that term again.
  void use_a_term_twice() {
    restore_memory_too();
    const auto roll_back = snapshot_c();
    const Index shared = report(d).last;
    for (const ReplicaId id : {a, b}) node(id).kill();
    until("an entry of the new term", [&] { return report(d).synced > shared; });
    const Term term = report(d).term;
    roll_back();
    world->oracle().expect_divergence();
    world->partition({a}, {b});  // Only C can stand, so no split vote uses the term up.
    for (const ReplicaId id : {a, b, c}) node(id).start();
    ASSERT_TRUE(seats_are_free());
    ASSERT_EQ(report(c).term, term);
    world->fabric().mend_all();
  }

  void start_all() {
    for (const ReplicaId id : world->all()) node(id).start();
  }

  void expect_no_leader_among(const World::Places& places) {
    for (const Instant end = world->now() + 5s; world->now() < end; wait(10ms)) {
      for (const ReplicaId id : places) ASSERT_FALSE(node(id).leads());
    }
  }

  // C acknowledges a hold to E, is rolled back, and hears A, B and D, which lack it. D then takes
  // it, and E commits it on C's old word.
  void commit_on_an_old_word() {
    steer_to(e);
    wait(200ms);
    const Node::Image earlier = node(c).image();
    const Index shared = report(c).last;
    world->fabric().set_filter([this](const Packet& packet, Address to) {
      const auto message = peer_message(packet);
      const auto* append = message ? std::get_if<wire::Append>(&*message) : nullptr;
      return append != nullptr && !append->entries.empty() && to.ip != node(c).ip();
    });
    const Attempt& hold = hold_the_seats();
    until("C having the hold", [&] { return report(c).synced > shared; });
    wait(10ms);
    world->partition({c}, {e});
    wait(10ms);
    node(c).roll_back(earlier, memory);
    node(c).start();
    wait(100ms);
    world->partition({a, b, c}, {d, e});
    world->fabric().set_filter({});
    ASSERT_EQ(status_of(hold), api::Status::kOk);
  }

  bool seats_are_free() { return std::holds_alternative<api::Held>(result_of(hold_the_seats())); }

  void expect_all_to_stop() {
    const World::Places all = world->all();
    const auto stopped = [this](ReplicaId id) { return !report(id).diverged.empty(); };
    until(
        "all stopping", [&] { return std::ranges::all_of(all, stopped); }, 500ms);
    EXPECT_TRUE(reached("replica diverged"));
    for (const ReplicaId id : all) node(id).kill();
    start_all();
    const Attempt& call = hold_the_seats();
    wait(3s);
    EXPECT_FALSE(call.answered());
    for (const ReplicaId id : all) EXPECT_FALSE(report(id).ready);
    world.reset();
  }
};

}  // namespace tessera::sim
