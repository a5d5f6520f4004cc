// `tessera replace`, with the real Replacer.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

using testing::IsSubstring;

class Replacements : public Scenario {
 protected:
  Node& start_spare(ReplicaId id) {
    Node& spare = world->add_spare(id);
    spare.start();
    return spare;
  }
  // Returns why it has failed, or nothing.
  std::string finish(const Replacing& command) {
    until(
        "the end of the command", [&] { return command.done(); }, 60s);
    return command.failure();
  }
  bool has_its_first_voter(ReplicaId id) {
    return report(a).membership.members[id] == Member{Incarnation::kFounder};
  }
};
INSTANTIATE_TEST_SUITE_P(, Replacements, kScriptSeeds);

TEST_P(Replacements, AllFiveMoveInOneCommandAndNoCallWaitsLong) {
  start();
  buy_the_seats();
  load(1000);
  wait(500ms);
  std::vector<Node*> spares;
  for (const ReplicaId id : world->all()) spares.push_back(&start_spare(id));
  const Instant began = world->now();
  ASSERT_EQ(finish(*world->run_replace(spares)), "");
  EXPECT_LE(waits_since(began).back(), 250ms);
  for (Node* spare : spares) world->adopt(*spare).kill();
  EXPECT_EQ(status_of(hold_the_seats()), api::Status::kConflict);
}

TEST_P(Replacements, OneThatIsCutShortInAnIdleGroupCanBeRepeated) {
  start();
  node(b).kill();
  Node& spare = start_spare(b);
  wait(100ms);
  const Replacement wanted{
      .id = b, .name = name_at(spare.address()), .successor = spare.incarnation()};
  // In the end only the leader tutors it, as when the others have restarted.
  for (const World::Places& tutors : {world->all_but({b}), world->all_but({b}), World::Places{a}}) {
    for (const ReplicaId id : tutors)
      node(id).tell([wanted](replica::Replica& replica) { replica.tutor(wanted); });
    wait(5s);
  }
  ASSERT_EQ(spare.report().applied, report(a).commit);
  EXPECT_TRUE(has_its_first_voter(b));
  ASSERT_EQ(finish(*world->run_replace({&spare})), "");
  world->adopt(spare);
}

TEST_P(Replacements, TheOldMachineKeepsItsVoteUntilTheNewOneHasCaughtUp) {
  setup.snapshot_time = 3s;
  setup.settings.retained_bytes = 64 * kKiB;
  start();
  load(500);
  wait(11s);  // Past a checkpoint, so that only a snapshot will do.
  Node& spare = start_spare(b);
  const auto command = world->run_replace({&spare});
  wait(2s);
  ASSERT_TRUE(has_its_first_voter(b));
  for (const ReplicaId id : {d, e}) node(id).kill();
  world->expect_progress();
  for (const ReplicaId id : {d, e}) node(id).start();

  until(
      "the loss of the vote", [&] { return !has_its_first_voter(b); }, 20s);
  EXPECT_EQ(spare.report().counters.snapshots_installed, 1);
  const Duration vacant =
      until("the new vote", [&] { return report(a).membership.votes(b, spare.incarnation()); });
  EXPECT_LE(vacant, 100ms);
  RecordProperty("vacant_ms", static_cast<int>(milliseconds(vacant)));
  EXPECT_EQ(finish(*command), "");
  world->adopt(spare);
}

// A known issue. Turn the two checks of silence round once it is mended.
TEST_P(Replacements, TwoDeathsJustAsAPlaceIsEmptiedStopTheGroupUntilOneReturns) {
  start();
  Node& spare = start_spare(b);
  const auto command = world->run_replace({&spare});
  until("the loss of the vote", [&] { return !has_its_first_voter(b); });
  for (const ReplicaId id : {d, e}) node(id).kill();
  const Attempt& hold = hold_the_seats();
  wait(3s);
  EXPECT_FALSE(hold.answered());
  EXPECT_FALSE(command->done());
  node(d).start();
  EXPECT_EQ(status_of(hold), api::Status::kOk);
  EXPECT_EQ(finish(*command), "");
  world->adopt(spare);
}

TEST_P(Replacements, ACommandThatIsCutShortAnywhereCanBeRepeated) {
  start();
  load(300);
  Node& spare = start_spare(a);
  std::unique_ptr<Replacing> command;
  for (Duration time = 10ms; !command || !command->done(); time += 17ms) {
    command = world->run_replace({&spare});
    wait(time);
  }
  EXPECT_EQ(command->failure(), "");
  world->adopt(spare);
  const Index since = report(b).membership.since;
  EXPECT_EQ(finish(*world->run_replace({&spare})), "");
  EXPECT_EQ(report(b).membership.since, since);
}

TEST_P(Replacements, OfTwoOperatorsWithTwoMachinesForOnePlaceOneIsTold) {
  start();
  load(300);
  const std::array spares{&start_spare(b), &start_spare(b)};
  const std::array commands{world->run_replace({spares[0]}), world->run_replace({spares[1]})};
  const std::array failures{finish(*commands[0]), finish(*commands[1])};
  const size_t winner = failures[0].empty() ? 0 : 1;
  EXPECT_EQ(failures[winner], "");
  EXPECT_PRED_FORMAT2(IsSubstring, "another command has just moved", failures[1 - winner]);
  EXPECT_EQ(spares[1 - winner]->report().readiness, Readiness::kNoVote);
  world->adopt(*spares[winner]);
}

TEST_P(Replacements, TwoOperatorsNeverEmptyTwoPlacesAtOnce) {
  start();
  load(300);
  const std::array spares{&start_spare(b), &start_spare(c)};
  const std::array commands{world->run_replace({spares[0]}), world->run_replace({spares[1]})};
  until(
      "the end of both",
      [&] {
        EXPECT_LE(std::ranges::count(report(a).membership.members, Incarnation::kNone,
                                     &Member::incarnation),
                  1);
        return commands[0]->done() && commands[1]->done();
      },
      20s);
  for (const size_t i : {0, 1}) {
    EXPECT_EQ(commands[i]->failure(), "");
    world->adopt(*spares[i]);
  }
}

TEST_P(Replacements, ARefusalNamesTheSilentReplicasAndLeavesTheLeadAlone) {
  start();
  for (const ReplicaId id : {d, e}) node(id).kill();
  wait(1s);
  const Term term = report(a).term;
  for (const ReplicaId id : {b, a}) {
    const bool runs = GetParam() % 2 == 0;
    const std::string failure =
        finish(*world->run_replace({runs ? &start_spare(id) : &world->add_spare(id)}, !runs));
    EXPECT_PRED_FORMAT2(IsSubstring, "too few are left for a majority", failure);
    for (const ReplicaId dead : {d, e}) {
      EXPECT_PRED_FORMAT2(IsSubstring, fmt::format("replica {} is silent", dead), failure);
    }
    EXPECT_TRUE(has_its_first_voter(id));
  }
  EXPECT_EQ(report(a).term, term);
}

TEST_P(Replacements, AMachineThatCannotCatchUpCostsNoVote) {
  start();
  load(100);
  Node& cut_off = start_spare(b);
  for (const ReplicaId id : world->all()) world->fabric().cut(node(id).ip(), cut_off.ip());
  EXPECT_PRED_FORMAT2(IsSubstring, "has fetched nothing", finish(*world->run_replace({&cut_off})));
  Node& hung = start_spare(c);
  hung.paces().log.hung = true;
  wait(4s);
  EXPECT_PRED_FORMAT2(IsSubstring, "has stopped catching up", finish(*world->run_replace({&hung})));
  EXPECT_PRED_FORMAT2(IsSubstring, "First start",
                      finish(*world->run_replace({&world->add_spare(d)})));
  EXPECT_EQ(report(a).membership.since, Index{});
}

TEST_P(Replacements, ACloneOfTheOldMachineIsRefused) {
  start();
  buy_the_seats();
  Node& clone = world->add_spare(b);
  clone.roll_back(node(b).image(), Node::Memory::kRestored);
  clone.start();
  EXPECT_PRED_FORMAT2(IsSubstring, "copies never vote", finish(*world->run_replace({&clone})));
  EXPECT_TRUE(has_its_first_voter(b));
  clone.kill();
}

TEST_P(Replacements, WorkBeforeTheSwitchOfFormat) {
  setup.format = kLogFormat - 1;
  start();
  load(300);
  for (const bool starts_late : {false, true}) {
    node(b).kill();
    world->replace(b, starts_late);
    until(
        "the end of the replacement", [&] { return !world->replacing(); }, 10s);
  }
  EXPECT_EQ(report(a).format, kLogFormat - 1);
}

TEST_P(Replacements, AGroupOfOneMovesThroughPowerCutsOfEitherMachine) {
  setup.replicas = 1;
  start();
  buy_the_seats();
  load(300);
  for (int round = 0; round < 6; ++round) {
    Node& old = node(0);
    Node& spare = start_spare(0);
    auto command = world->run_replace({&spare});
    until(
        "the change", [&] { return !old.report().membership.votes(0, old.incarnation()); }, 10s);
    wait(world->random().skewed(0us, 30ms));
    if (round % 3 > 0) {
      Node& victim = round % 3 == 1 ? old : spare;
      victim.cut_power();
      wait(200ms);
      victim.start();
    }
    ASSERT_EQ(finish(*command), "");
    world->expect_progress();
    world->adopt(spare);
    EXPECT_FALSE(old.leads());
  }
  EXPECT_EQ(status_of(hold_the_seats()), api::Status::kConflict);
}

}  // namespace
}  // namespace tessera::sim
