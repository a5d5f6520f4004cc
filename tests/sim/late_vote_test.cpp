// A vote outlives the disk that recorded it, and the voter is asked again in the same term.
#include "sim/harness/records.h"
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

// The oracle fails these if a term gets a second leader.
class LateVotes : public Scenario {
 protected:
  // No leader is heard any more, only chosen replicas may ask for votes, and word of a newer term
  // passes only along chosen links.
  void start_without_a_leader() {
    start();
    wait(200ms);
    old_term = report(a).term;
    world->fabric().set_filter([this](const Packet& packet, Address to) {
      wire::PeerHeader header;
      if (packet.key != KeyKind::kReplica || !Reader(packet.message).get(header)) return false;
      if (header.term <= old_term) {
        return is<wire::Append>(packet) || (is<wire::VoteAsk>(packet) && header.from != asker);
      }
      if (&packet == held.get()) return false;
      const bool holds = !held && to_hold(packet, to.ip);
      if (holds) held = std::make_shared<Packet>(packet);
      return holds || !links.contains({header.from, to.ip});
    });
    until("A stepping down", [&] { return !world->leader(); });
    wait(300ms);
    before_the_vote = node(b).image();
  }

  void link(const World::Places& places) {
    for (const ReplicaId from : places) {
      for (const ReplicaId to : places) links.emplace(from, node(to).ip());
    }
  }

  void roll_b_back(Node::Memory memory = Node::Memory::kCleared) {
    links.clear();
    node(b).roll_back(before_the_vote, memory);
    wait(10ms);
    node(b).start();
    wait(500ms);
  }

  void elect_d() {
    asker = d;
    link({b, d, e});
    leader_among({b, d, e});
  }

  void hand_over_and_forget_it();

  void deliver_held(ReplicaId to) {
    world->fabric().send(held, std::array{node(to).address()});
    wait(200ms);
    world->heal();
    world->expect_progress();
  }

  Term old_term{};
  ReplicaId asker = kNoReplica;
  std::set<std::pair<ReplicaId, Ip>> links;
  std::function<bool(const Packet&, Ip to)> to_hold;  // The first such is delivered last.
  PacketPtr held;
  Node::Image before_the_vote;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LateVotes, script_seeds(4));

// No disk has any trace of the vote.
TEST_P(LateVotes, DoNotCountForACandidateThatLostItsTermInAPowerCut) {
  start_without_a_leader();
  to_hold = [](const Packet& packet, Ip /*to*/) { return is<wire::Vote>(packet); };
  node(c).paces().log.hung = true;
  asker = c;
  link({b, c});
  until("B's vote", [&] { return held != nullptr; });
  asker = kNoReplica;
  node(c).cut_power();
  roll_b_back(Node::Memory::kRestored);  // So that it votes again.
  world->revive(c);
  wait(500ms);
  ASSERT_EQ(report(c).term, old_term);

  asker = c;
  link({a, c});
  until("C standing again", [&] { return report(a).term > old_term; });
  wait(20ms);
  elect_d();
  deliver_held(c);
}

// B hears three of its peers after its rollback, and none of them has heard of the new term.
TEST_P(LateVotes, AreNotGivenTwiceWhileACandidateIsOutOfReach) {
  start_without_a_leader();
  to_hold = [this](const Packet& packet, Ip to) {
    return to == node(a).ip() && is<wire::VoteAsk>(packet);
  };
  asker = c;
  link({b, c});
  until("C standing", [&] { return held != nullptr; });
  wait(20ms);
  ASSERT_EQ(report(b).term, report(c).term);
  if (GetParam() % 2 == 0) {  // They forget whom they have allowed to stand.
    for (const ReplicaId id : {a, d, e}) node(id).kill();
    for (const ReplicaId id : {a, d, e}) node(id).start();
  }
  roll_b_back();

  link({a, b});
  elect_d();
  EXPECT_GT(report(d).term, report(c).term);
  EXPECT_TRUE(reached("an unheard peer may be standing"));
  link({a, c});
  deliver_held(a);
}

// No witness was asked before B stood, and the leader that told it to has forgotten that.
void LateVotes::hand_over_and_forget_it() {
  wait(200ms);
  old_term = report(a).term;
  const Node::Image before = node(a).image();
  asker = b;
  link({a, b});
  // B's request for C's vote comes late, and so does D's for A's.
  PacketPtr for_a;
  world->fabric().set_filter([&](const Packet& packet, Address to) {
    wire::PeerHeader header;
    if (packet.key != KeyKind::kReplica || !Reader(packet.message).get(header)) return false;
    if (&packet == held.get() || &packet == for_a.get()) return false;
    const bool asks = is<wire::VoteAsk>(packet);
    if (asks && header.from != asker) return true;
    if (header.term <= old_term) return false;
    PacketPtr& late = asker == b ? held : for_a;
    const bool holds = asks && !late && to.ip == node(asker == b ? c : a).ip();
    if (holds) late = std::make_shared<Packet>(packet);
    return holds || !links.contains({header.from, to.ip});
  });
  node(a).tell([heir = b](auto& replica) { replica.hand_over(heir); });
  until("B standing", [&] { return held != nullptr; });
  wait(20ms);
  ASSERT_EQ(report(a).term, report(b).term);
  ASSERT_EQ(report(c).term, old_term);
  links.clear();
  node(a).roll_back(before, Node::Memory::kCleared);
  wait(10ms);
  node(a).start();
  wait(500ms);

  asker = d;
  link({a, c});
  link({a, d, e});
  until("D standing", [&] { return for_a != nullptr; });
  ASSERT_EQ(report(d).term, report(b).term);
  asker = kNoReplica;
  wait(100ms);
  world->fabric().send(for_a, std::array{node(a).address()});
  wait(20ms);
  EXPECT_FALSE(world->leader());
  link({b, c});
  deliver_held(c);
}

TEST_P(LateVotes, AreNotGivenTwiceByALeaderThatHandedOver) {
  start();
  hand_over_and_forget_it();
}

// Its witnesses have voted for nobody.
TEST_P(LateVotes, AreNotGivenTwiceByALeaderWhoseVotersWereReplaced) {
  start();
  const Term elected = report(a).term;
  for (const ReplicaId id : {c, d, e}) {
    node(id).wipe();
    node(id).start();
    wait(1s);
    await_all_ready();
  }
  ASSERT_EQ(report(a).term, elected);
  hand_over_and_forget_it();
}

// Each enters the term in the belief that it votes, and learns only then that it had been replaced.
TEST_P(LateVotes, AreNotGivenTwiceByALeaderWhoseVotersPredecessorsCameBack) {
  start();
  std::map<ReplicaId, Node::Image> first_machines;
  for (const ReplicaId id : {c, d, e}) {
    node(id).kill();
    first_machines.emplace(id, node(id).image());
    node(id).wipe();
    node(id).start();
    wait(1s);
    await_all_ready();
  }
  steer_to(b);
  steer_to(a);
  const Term elected = report(a).term;
  for (const auto& [id, machine] : first_machines) {
    node(id).roll_back(machine, Node::Memory::kRestored);
    node(id).start();
    wait(2s);
    await_all_ready();
  }
  ASSERT_EQ(report(a).term, elected);
  hand_over_and_forget_it();
}

// Beyond any rule: B is restored with its memory, and reaches nobody who knows of C's election.
TEST_P(LateVotes, ThatDoGiveATermTwoLeadersCommitNothingOnTheOthersWord) {
  start_without_a_leader();
  world->oracle().expect_divergence();
  to_hold = [](const Packet&, Ip) { return false; };
  world->partition({a, c}, {d, e});
  asker = c;
  link({a, b, c});
  leader_among({c});
  world->partition({a, c}, {b});
  const Index shared = report(d).last;
  until("A having C's entry", [&] { return report(a).synced > shared; });
  roll_b_back(Node::Memory::kRestored);
  elect_d();
  ASSERT_EQ(report(d).term, report(a).term);
  until("D's entry committing", [&] { return report(e).commit > shared; });

  link({a, e});
  world->fabric().mend(node(e).ip(), node(a).ip());
  until("A stopping", [&] { return !report(a).diverged.empty(); });
  EXPECT_EQ(report(a).commit, shared);
  world.reset();
}

}  // namespace
}  // namespace tessera::sim
