// `tessera recover`, by scripts and by seeds. The site's books check each step against the sales.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/harness/hooks.h"
#include "sim/recovery/recovery_seed.h"
#include "sim/recovery/site.h"
#include "tessera/replication/recovery/count.h"

namespace tessera::sim {
namespace {

using testing::HasSubstr;

class Recover : public testing::Test {
 protected:
  explicit Recover(size_t places = 5) : site(1, places) {}
  void SetUp() override { reached_marks().clear(); }
  static bool reached(std::string_view mark) { return reached_marks().contains(mark); }

  void cut_power(std::initializer_list<Ip> ips) {
    for (const Ip ip : ips) site.host(ip).cut_power();
  }
  void wipe_and_start(std::initializer_list<Ip> ips) {
    for (const Ip ip : ips) site.host(ip).wipe();
    for (const Ip ip : ips) site.host(ip).start();
    site.run_for(1s);
  }
  void set_side(std::initializer_list<Ip> ips, int side) {
    for (const Ip ip : ips) site.set_side(site.host(ip), side);
  }
  [[nodiscard]] long replicas_running(int rack) {
    return std::ranges::count_if(site.names(rack), [&](const std::string& name) {
      return site.host(std::stoul(name)).runs_replica();
    });
  }

  // Runs the command until it says a line that begins so.
  Recovering& until_it_says(recovery::Plan plan, const std::string& text) {
    const auto said = std::make_shared<bool>();
    Recovering& command =
        site.begin({.plan = std::move(plan), .on_line = [said, text](std::string_view line) {
                      *said |= line.starts_with(text);
                    }});
    site.run_until(text, 10s, [&] { return *said; });
    return command;
  }

  // Two commands with that plan. The second has made its survey when the first founds, and its
  // fences arrive only once that generation sells. Returns the second.
  Recovering& fence_after_a_stale_survey(const recovery::Plan& plan, const Site::Names& founders) {
    Recovering& first = until_it_says(plan, "Starting the new");
    first.side = 1;
    Recovering& second = until_it_says(plan, "Fencing");
    second.side = 1;
    first.side = 0;
    site.await(first);
    if (!first.outcome) throw std::runtime_error(first.refusal);
    site.expect_sales(founders, first.outcome->generation);
    second.side = 0;
    return second;
  }

  Generation expect_recovery(const recovery::Plan& plan, bool lossless, int side = 0) {
    const Recovering& command = site.recover(plan, side);
    if (!command.outcome) throw std::runtime_error(command.refusal);
    EXPECT_TRUE(command.outcome->founded);
    EXPECT_EQ(command.was_lossless(), lossless);
    return command.outcome->generation;
  }
  void expect_no_loss(const recovery::Plan& plan) {
    site.expect_sales(plan.names, expect_recovery(plan, true));
  }

  Site site;
  const Site::Names old = site.names(0);
  const Site::Names next = site.names(1);
  const Site::Names third = site.names(2);
};

TEST_F(Recover, AGroupThatSellsMovesAndItsOldMachinesStayFenced) {
  site.start(next);
  expect_no_loss({old, next});
  cut_power({0, 1, 2, 3, 4});
  site.start(old);
  site.run_for(2s);
  EXPECT_EQ(replicas_running(0), 0);
}

TEST_F(Recover, StoppedReplicasLendTheirFilesUntilTheGroupHasALeader) {
  cut_power({0, 1, 2, 3, 4});
  for (const Ip ip : {0, 1, 2, 4}) site.host(ip).lend();
  site.start(next);
  expect_no_loss({old, next});
  site.run_until("the lenders' end", 2s, [&] { return !site.host(0).up() && !site.host(4).up(); });
}

TEST_F(Recover, AGroupWithALeaderIsLeftAlone) {
  const Recovering& command = site.recover({old, old});
  ASSERT_TRUE(command.outcome);
  EXPECT_FALSE(command.outcome->founded);
  site.expect_sales(old, {});
}

TEST_F(Recover, AnOldFileAloneDoesNotMoveAGroupBack) {
  site.start(next);
  const Generation generation = expect_recovery({old, next}, true);
  EXPECT_THAT(site.recover({.listed = old, .names = old, .in_place = true}).refusal,
              HasSubstr("has moved to 10,11,12,13,14"));
  site.expect_sales(next, generation);
  expect_no_loss({old, old});
}

TEST_F(Recover, AFileWithNewNamesIsNotTakenForAnOldOne) {
  site.start(next);
  expect_no_loss({.listed = next, .names = next, .others = old, .in_place = true});
}

TEST_F(Recover, FoundersThatRestartCostNoLongWait) {
  site.start(next);
  const Recovering& command = until_it_says({old, next}, "Starting the new");
  for (const Ip ip : {10, 11, 12}) site.host(ip).kill();
  site.start(next);
  site.run_until("the next try", 5s, [&] { return !command.running(); });
  ASSERT_TRUE(command.was_lossless()) << command.refusal;
  site.expect_sales(next, command.outcome->generation);
}

TEST_F(Recover, ALossIsToldBeforeItIsAcceptedAndBeforeTheFounding) {
  wipe_and_start({0, 2, 4});
  EXPECT_THAT(site.recover({old, old}).refusal, HasSubstr("all sales of events that have moved"));
  until_it_says({old, old, {}, true}, "Starting the new generation. Sales after");
}

TEST_F(Recover, AChosenHistoryIsNotSaidToLoseOnlyLaterSales) {
  wipe_and_start({0, 2, 4});
  until_it_says({old, old, {}, true, "1"},
                "Starting the new generation. All sales that the history of 1 lacks");
}

TEST_F(Recover, ThreeFencesAreRefusedWithNothingChanged) {
  cut_power({3, 4});
  site.start(next);
  EXPECT_THAT(site.recover({old, next}).refusal, HasSubstr("--accept-loss"));
  site.start(old);
  site.expect_sales(old, {});
}

TEST_F(Recover, TwoNewPlacesAreRefusedWithNothingChanged) {
  site.host("10", next).start();
  site.host("11", next).start();
  EXPECT_THAT(site.recover({old, next, {}, true}).refusal, HasSubstr("new places answer"));
  site.expect_sales(old, {});
}

TEST_F(Recover, ThreeLostDisksNeedTheFlag) {
  wipe_and_start({0, 2, 4});
  EXPECT_THAT(site.recover({old, old}).refusal, HasSubstr("--accept-loss"));
  site.expect_sales(old, expect_recovery({old, old, {}, true}, false));
}

TEST_F(Recover, MachinesThatRunOnEmptyDisksAreNotCalledSilent) {
  wipe_and_start({0, 2, 4});
  const std::string refusal = site.recover({old, old}).refusal;
  EXPECT_THAT(refusal, HasSubstr("2 answers, but without its voter's files"));
  EXPECT_THAT(refusal, HasSubstr("or their files are gone for good, add --accept-loss"));
}

TEST_F(Recover, ALossThatShowsOnlyAfterTheFencesIsToldAndGetsItsOwnCharter) {
  site.start(next);
  const Recovering& command = until_it_says({old, next, {}, true}, "Fencing");
  cut_power({3, 4});
  site.await(command);
  ASSERT_TRUE(command.outcome) << command.refusal;
  EXPECT_TRUE(reached("loss shows after the fences"));
  EXPECT_FALSE(command.was_lossless());
  const Generation generation = command.outcome->generation;
  EXPECT_EQ(site.books.floor_of(generation), generation);
  // Only a number from the clock outranks whatever the two missing machines may yet found.
  EXPECT_GT(number(generation) >> 32, 0);
  site.expect_sales(next, generation);
}

TEST_F(Recover, CopiesSupplyALogButNeverCount) {
  cut_power({0, 1, 2, 3, 4});
  for (Ip ip = 0; ip < 5; ++ip) site.host(next[ip], next).put_data(site.host(ip).image());
  site.start(next);
  site.run_for(1s);
  EXPECT_THAT(site.recover({old, next}).refusal, HasSubstr("--accept-loss"));
  site.expect_sales(next, expect_recovery({old, next, {}, true}, false));
}

TEST_F(Recover, AMachineWithASoundStateBuilds) {
  site.run_for(11s);  // For a checkpoint.
  cut_power({0, 1, 2, 3, 4});
  for (const Ip ip : {0, 1, 2}) site.host(ip).damage_state();
  for (Ip ip = 0; ip < 5; ++ip) site.host(ip).lend();
  site.start(next);
  const Recovering& command = site.recover({old, next, {}, true});
  ASSERT_TRUE(command.outcome) << command.refusal;
  site.expect_sales(next, command.outcome->generation);
}

TEST_F(Recover, SoDoesOneIfThatStateProvesDamagedOnlyWhenItIsRead) {
  site.run_for(11s);  // For a checkpoint.
  cut_power({3, 4});
  site.run_for(50ms);  // So that the two with a sound state have shorter logs.
  cut_power({0, 1, 2});
  for (Ip ip = 0; ip < 5; ++ip) site.host(ip).lend();
  site.start(next);
  for (const Ip ip : {0, 1, 2}) site.host(ip).damage_state_unnoticed();
  expect_no_loss({old, next});
  EXPECT_TRUE(reached("builder failed"));
}

// Three have confirmed sales, and one of them has forgotten that.
TEST_F(Recover, ARollbackAmongThreeFencesIsNotTakenForNoLoss) {
  const Host::Image image = site.host(2).image();
  set_side({2, 3, 4}, 1);
  site.run_for(2s);
  site.host(2).roll_back(image);
  set_side({2}, 0);
  site.start(old);
  EXPECT_THAT(site.recover({old, old}).refusal, HasSubstr("--accept-loss"));
  cut_power({4});
  set_side({3}, 0);
  site.start(next);
  expect_no_loss({old, next});
}

TEST_F(Recover, AFenceOutlastsARollbackOfTheData) {
  cut_power({0, 1, 2, 3, 4});
  std::vector<Host::Image> images;
  for (Host* host : site.hosts()) {
    images.push_back(host->image());
    host->lend();
  }
  site.start(next);
  expect_no_loss({old, next});
  for (Ip ip = 0; ip < 5; ++ip) site.host(ip).put_data(images[ip]);
  site.start(old);
  EXPECT_EQ(replicas_running(0), 0);
}

// Each machine has its own mark, but its replica has since run elsewhere.
TEST_F(Recover, StaleOriginalsDoNotCount) {
  std::vector<Host::Image> originals;
  for (Ip ip = 0; ip < 3; ++ip) {
    site.host(ip).cut_power();
    originals.push_back(site.host(ip).image());
    site.start(old);
    site.expect_sales(old, {});
  }
  cut_power({0, 1, 2, 3, 4});
  for (Ip ip = 0; ip < 3; ++ip) site.host(ip).roll_back(originals[ip]);
  for (Host* host : site.hosts()) host->lend();
  site.start(next);
  EXPECT_THAT(site.recover({old, next}).refusal, HasSubstr("has run on other files"));
}

TEST_F(Recover, AGenerationThatOnlyOtherGroupsKnowIsNotOverwritten) {
  site.has_other_groups = true;
  cut_power({1, 2, 3, 4});
  site.start(next);
  site.expect_sales(next, expect_recovery({old, next, {}, true}, false));
  cut_power({0, 10, 11, 12, 13, 14});
  for (const Ip ip : {1, 2, 3, 4}) site.host(ip).lend();
  site.start(third);
  EXPECT_THAT(site.recover({old, third}).refusal, HasSubstr("does not continue it"));
}

TEST_F(Recover, NorIsItWhileThoseGroupsAreSilent) {
  site.has_other_groups = true;
  cut_power({1, 2, 3, 4});
  site.start(next);
  site.expect_sales(next, expect_recovery({old, next, {}, true}, false));
  cut_power({0, 10, 11, 12, 13, 14});
  site.others_are_silent = true;
  for (const Ip ip : {1, 2, 3, 4}) site.host(ip).lend();
  site.start(third);
  EXPECT_THAT(site.recover({old, third}).refusal, HasSubstr("no other group"));
  site.expect_sales(third, expect_recovery({old, third, {}, true}, false));
}

TEST_F(Recover, NorIsItIfThoseGroupsHaveOnlyLoggedIt) {
  site.has_other_groups = site.others_forget_gossip = true;
  cut_power({1, 2, 3, 4});
  site.start(next);
  site.expect_sales(next, expect_recovery({old, next, {}, true}, false));
  cut_power({0, 10, 11, 12, 13, 14});
  for (const Ip ip : {1, 2, 3, 4}) site.host(ip).lend();
  site.start(third);
  EXPECT_THAT(site.recover({old, third}).refusal, HasSubstr("does not continue it"));
}

// Nobody can tell the second operator. The flag changes nothing, since it is not needed.
TEST_F(Recover, MachinesThatALossLeftOutStayLeftOutWhenTheyAreRecovered) {
  cut_power({1, 2, 3, 4});
  site.start(next);
  const Generation first = expect_recovery({old, next, {}, true}, false);
  site.expect_sales(next, first);
  set_side({0, 10, 11, 12, 13, 14}, 1);
  site.run_for(2s);
  for (const Ip ip : {1, 2, 3, 4}) site.host(ip).lend();
  site.start(third);
  EXPECT_LT(expect_recovery({old, third, {}, true}, true), first);
  EXPECT_FALSE(site.commands().back().outcome->has_witness);

  // The other groups know of the loss, and that stops it, although the first is gone for good.
  cut_power({0, 10, 11, 12, 13, 14});
  site.known_to_others = recovery::hearsay(first, next);
  site.has_other_groups = true;
  site.run_for(3s);
  EXPECT_EQ(replicas_running(2), 0);
  EXPECT_THAT(site.recover({third, third}).refusal, HasSubstr("--accept-loss"));
  site.expect_sales(third, expect_recovery({third, third, {}, true}, false));
}

TEST_F(Recover, ALossInGroup0NeedsAWitnessToTheGroupsOrTheOperatorsCount) {
  site.groups = 3;
  site.has_other_groups = true;
  wipe_and_start({0, 2, 4});
  const auto plan = [&](size_t listed, size_t counted) {
    return recovery::Plan{old, old, {}, true, {}, listed, false, 0, counted};
  };
  EXPECT_THAT(site.recover(plan(1, 0)).refusal, HasSubstr("--group-count"));
  EXPECT_THAT(site.recover(plan(1, 3)).refusal, HasSubstr("your cluster file lists 1"));
  EXPECT_THAT(site.recover(plan(2, 2)).refusal, HasSubstr("group 1 knows of group 2"));
  site.others_are_silent = true;
  EXPECT_THAT(site.recover(plan(3, 0)).refusal, HasSubstr("--group-count"));
  EXPECT_EQ(replicas_running(0), 5);
  site.others_are_silent = false;
  site.expect_sales(old, expect_recovery(plan(3, 0), false));
}

TEST_F(Recover, GenerationsThatDoNotDescendFromEachOtherBothStopOnceTheyMeet) {
  cut_power({1, 2, 3, 4});
  site.start(next);
  const Generation first = expect_recovery({old, next, {}, true}, false);
  site.expect_sales(next, first);
  set_side({0, 10, 11, 12, 13, 14}, 1);
  site.run_for(2s);
  for (const Ip ip : {1, 2, 3, 4}) site.host(ip).lend();
  site.start(third);
  expect_no_loss({old, third});

  site.mend();
  site.has_other_groups = true;
  site.run_for(3s);
  EXPECT_EQ(replicas_running(1), 0);
  EXPECT_EQ(replicas_running(2), 0);
  EXPECT_THAT(site.recover({third, third, next, true}).refusal, HasSubstr("--from"));
  site.expect_sales(third, expect_recovery({third, third, next, true, "10"}, false));
  EXPECT_TRUE(reached("rival generation stopped"));
}

TEST_F(Recover, ALateFenceStopsNoFounder) {
  site.late_fences = 1;
  site.start(next);
  const Generation generation = expect_recovery({old, next}, true);
  site.run_for(4s);
  site.host(10).on_call({recovery::PutFence{recovery::hearsay(Generation{1}, third)}});
  site.expect_sales(next, generation);
}

TEST_F(Recover, TwoFencedMachinesReturnWithTheRepeat) {
  Recovering& command = until_it_says({old, {"0", "1", "2", "3", "14"}}, "Fencing");
  set_side({2, 3, 4}, 1);
  site.run_for(100ms);
  command.fiber.reset();
  site.mend();
  site.run_for(2s);
  ASSERT_EQ(replicas_running(0), 3);
  expect_no_loss({old, old});
}

TEST_F(Recover, AMachineThatWasSilentJoinsWhenItBoots) {
  cut_power({0});
  const Site::Names names{"0", "1", "2", "3", "14"};
  site.host("14", names).start();
  const Generation generation = expect_recovery({old, names}, true);
  site.host(0).start();
  site.expect_sales(names, generation);
  EXPECT_TRUE(reached("later generation joined"));
}

TEST_F(Recover, AFencedMachineThatMissedTheLastRecoveryJoinsItsGeneration) {
  site.start(next);
  expect_no_loss({old, next});
  cut_power({0, 1, 2, 3, 4});
  const Site::Names names{"0", "21", "22", "23", "24"};
  for (const Ip ip : {21, 22, 23, 24}) site.host(std::to_string(ip), names).start();
  const Generation generation = expect_recovery({next, names}, true);
  cut_power({10, 11, 12, 13, 14});
  site.host(0).start();
  site.expect_sales(names, generation);
}

TEST_F(Recover, TheLowerOfTwoOperatorsGivesWay) {
  site.start(next);
  site.start(third);
  const Recovering& first = until_it_says({old, next}, "Building");
  const Recovering& second = site.begin({.plan = {old, third}, .clock_error = -1h});
  site.await(first);
  site.await(second);
  EXPECT_THAT(first.refusal, HasSubstr("gives way"));
  ASSERT_TRUE(second.was_lossless()) << second.refusal;
  site.expect_sales(third, second.outcome->generation);
  EXPECT_TRUE(reached("earlier charter counted"));
}

TEST_F(Recover, AnOldFileDoesNotLeadBackToAnOldGeneration) {
  site.start(next);
  expect_no_loss({old, next});
  set_side({10, 11, 12, 13, 14}, 1);
  site.start(third);
  EXPECT_THAT(site.recover({old, third}).refusal, HasSubstr("--accept-loss"));
  site.mend();
  expect_no_loss({old, third});
}

// The least that the runbook asks for: four machines are fenced, and three of them found.
class RecoverWithVacancies : public Recover {
 protected:
  RecoverWithVacancies() { cut_power({4}); }

  void found() { site.expect_sales(founders, expect_recovery({old, names}, true)); }
  void expect_no_loss_with_all_five() {
    site.start(names);
    site.run_for(2s);
    const Recovering& repeat = site.recover({old, names});
    ASSERT_TRUE(repeat.was_lossless()) << repeat.refusal;
    site.expect_sales(names, repeat.outcome->generation);
  }

  const Site::Names founders{"0", "1", "2"};
  const Site::Names names{"0", "1", "2", "13", "14"};
};

TEST_F(RecoverWithVacancies, AGenerationThatBeginsDuringTheSurveyIsLeftAlone) {
  Recovering& first = until_it_says({old, names}, "Starting the new");
  first.side = 1;
  site.run_for(300ms);
  const Recovering& second = site.begin({.plan = {old, names}});
  site.run_for(20ms);
  first.side = 0;
  site.await(first);
  site.await(second);
  ASSERT_TRUE(first.outcome) << first.refusal;
  ASSERT_TRUE(second.outcome) << second.refusal;
  EXPECT_FALSE(second.outcome->founded);
  site.expect_sales(founders, first.outcome->generation);
}

TEST_F(RecoverWithVacancies, OneThatIsFencedAllTheSameLosesNothing) {
  const Recovering& second = fence_after_a_stale_survey({old, names}, founders);
  site.await(second);
  ASSERT_TRUE(second.was_lossless()) << second.refusal;
  site.expect_sales(founders, second.outcome->generation);
}

TEST_F(RecoverWithVacancies, NorIfThatCommandIsCutShortAndLeavesItsStaleCharter) {
  Recovering& second = fence_after_a_stale_survey({old, names}, founders);
  site.run_until("the fences", 2s, [&] { return replicas_running(0) == 0; });
  second.fiber.reset();
  expect_no_loss_with_all_five();
}

TEST_F(RecoverWithVacancies, EveryFounderIsNeeded) {
  found();
  cut_power({2});
  site.start(third);
  EXPECT_THAT(site.recover({names, third}).refusal, HasSubstr("Start those machines"));
  site.host(2).start();
  expect_no_loss({names, third});
}

// The two newcomers sell with one founder, which then forgets that they ever came.
TEST_F(RecoverWithVacancies, ARollbackDoesNotHideThatTheyWereFilled) {
  const Generation generation = expect_recovery({old, names}, true);
  site.expect_sales(founders, generation);
  const Host::Image image = site.host(2).image();
  site.start(names);
  site.expect_sales(names, generation);
  set_side({2, 13, 14}, 1);
  const uint64_t sales = site.books.sales(generation);
  site.run_until("their sales", 5s, [&] { return site.books.sales(generation) >= sales + 5; });
  site.host(2).roll_back(image);
  set_side({2}, 0);
  site.host(2).start();
  site.start(third);
  EXPECT_THAT(site.recover({names, third}).refusal, HasSubstr("--accept-loss"));
}

// The parameter is the milliseconds from the first command's fences to the second's start.
class RecoverTwice : public RecoverWithVacancies, public testing::WithParamInterface<int> {};

TEST_P(RecoverTwice, NeedsNoFlag) {
  const Recovering& first = until_it_says({old, names}, "Fencing");
  site.run_for(GetParam() * 1ms);
  const Recovering& second = site.recover({old, names});
  site.await(first);
  EXPECT_TRUE(second.was_lossless()) << second.refusal;
  expect_no_loss_with_all_five();
}
INSTANTIATE_TEST_SUITE_P(After, RecoverTwice, testing::Range(100, 1600, 150));

// Their former voters may still run, on a log in which they vote.
TEST(RecoverCount, PlacesThatWereEmptiedAfterTheFoundingAreEachAGap) {
  recovery::LogSummary log{.last = Index{20}, .members = founding_membership(5)};
  log.members.members[3] = log.members.members[4] = {};
  log.members.since = log.history.lineage.founded = Index{10};
  recovery::Answers answers;
  for (const ReplicaId place : {0, 1, 2}) {
    answers[std::to_string(place)] = {.place = place, .incarnation = Incarnation::kFounder};
  }
  EXPECT_EQ(recovery::find_gaps(answers, log, {}).size(), 0);
  log.members.since = Index{15};
  EXPECT_EQ(recovery::find_gaps(answers, log, {}).size(), 2);
}

// One founder and a newcomer are a quorum, so the other founder need not know of a filled place.
class RecoverThree : public Recover {
 protected:
  RecoverThree() : Recover(3) {}

  const Site::Names founders{"0", "1"};
  const Site::Names names{"0", "1", "12"};
};

TEST_F(RecoverThree, AVacancyGetsAdviceThatHelps) {
  const Generation generation = expect_recovery({old, names}, true);
  site.expect_sales(founders, generation);
  site.start(third);
  EXPECT_THAT(site.recover({names, third}).refusal,
              HasSubstr("start `tessera serve` at those places, and wait until they are ready"));
  site.start(names);
  site.expect_sales(names, generation);
  expect_no_loss({names, third});
}

// A known issue, so this asserts the refusal.
TEST_F(RecoverThree, KnownIssue111AFenceOnTwoFoundersThatSellCostsTheFlag) {
  const Recovering& second = fence_after_a_stale_survey({old, names}, founders);
  site.await(second);
  EXPECT_THAT(second.refusal, HasSubstr("it is vacant"));
  site.start(names);
  EXPECT_THAT(site.recover({old, names}).refusal, HasSubstr("it is vacant"));
  const Generation fenced = site.commands().front().outcome->generation;
  const Generation generation = expect_recovery({old, names, {}, true}, false);
  EXPECT_TRUE(site.books.has_kept_all(fenced, generation));
  site.expect_sales(names, generation);
}

// The parameter is how many changes each disk makes within that step.
class RecoverPowerCut : public Recover, public testing::WithParamInterface<uint64_t> {
 protected:
  void cut_all_within(const std::string& step) {
    const Site::Names names{"0", "1", "2", "13", "14"};
    site.start(names);
    Recovering& command = until_it_says({old, names}, step);
    for (Host* host : site.hosts()) host->disk().fail_after(GetParam());
    site.run_for(30ms);
    command.fiber.reset();
    for (Host* host : site.hosts()) host->cut_power();
    for (Host* host : site.hosts()) host->start();
    site.run_for(1s);
    const Recovering& repeat = site.recover({old, names});
    ASSERT_TRUE(repeat.was_lossless()) << repeat.refusal;
    site.expect_sales(names, repeat.outcome->generation);
  }
};

TEST_P(RecoverPowerCut, WhileFencingIsRepeatedWithoutLoss) { cut_all_within("Fencing"); }
TEST_P(RecoverPowerCut, WhileFoundingIsRepeatedWithoutLoss) { cut_all_within("Starting the new"); }
INSTANTIATE_TEST_SUITE_P(AfterChanges, RecoverPowerCut, testing::Range<uint64_t>(0, 60, 6));

// A lone replica's directory has two copies of its files, and only one has all the sales.
void recover_from_two_copies(uint64_t seed, bool newer_came_first, bool both_are_set_aside) {
  Site site{seed, 1};
  Host& host = site.host(0);
  host.kill();
  Host::Image first = host.image();
  host.start();
  site.expect_sales(site.names(0), {});
  host.kill();
  Host::Image second = host.image();
  if (newer_came_first) std::swap(first, second);

  const auto start_without_a_mark = [&](const Host::Image& image) {
    host.roll_back({image.data, {}, image.states});
    host.start();
    site.run_for(100ms);
    host.kill();
  };
  start_without_a_mark(first);
  Host::Image rejoined = host.image();
  std::erase_if(rejoined.data,
                [](const auto& file) { return !file.first.starts_with("set-aside"); });
  ASSERT_FALSE(rejoined.data.empty());
  second.data.merge(rejoined.data);
  second.states.merge(rejoined.states);
  if (both_are_set_aside) {
    start_without_a_mark(second);
  } else {
    host.put_data(second);
  }

  host.lend();
  site.start(site.names(1));
  const Recovering& command = site.recover({site.names(0), site.names(1), {}, true});
  ASSERT_TRUE(command.outcome) << command.refusal;
  EXPECT_TRUE(site.books.has_kept_all({}, command.outcome->generation));
  site.expect_sales(site.names(1), command.outcome->generation);
}

TEST(RecoverTwoCopies, TakesTheNewerOfTwoThatAreSetAside) {
  // Their folders have random names.
  for (uint64_t seed = 1; seed <= 8; ++seed) recover_from_two_copies(seed, seed % 2 == 0, true);
}

TEST(RecoverTwoCopies, TakesOneInPlaceThatIsNewer) { recover_from_two_copies(1, false, false); }
TEST(RecoverTwoCopies, TakesOneSetAsideThatIsNewer) { recover_from_two_copies(1, true, false); }

void expect_recoveries(uint64_t first_seed, uint64_t last_seed) {
  for (uint64_t seed = first_seed; seed <= last_seed; ++seed) {
    EXPECT_EQ(run_recovery_seed(seed).violation, std::nullopt) << "seed " << seed;
  }
}

TEST(RecoverySeeds, Pass) { expect_recoveries(1, 40); }
TEST(RecoverySeeds, MorePass) { expect_recoveries(41, 100); }

TEST(RecoverySeeds, AreRepeatable) {
  EXPECT_EQ(run_recovery_seed(7).fingerprint, run_recovery_seed(7).fingerprint);
}

class RecoveryPlanted : public testing::TestWithParam<const char*> {};

TEST_P(RecoveryPlanted, LosesASale) {
  const PlantedBug bug(GetParam());
  for (uint64_t seed = 1; seed <= 400; ++seed) {
    if (run_recovery_seed(seed).violation.value_or("").starts_with("lost sale")) return;
  }
  FAIL() << "no seed has noticed it";
}
INSTANTIATE_TEST_SUITE_P(Bugs, RecoveryPlanted,
                         testing::Values("fence_missing", "fence_forgotten", "quorum_of_fences",
                                         "charter_ignored"),
                         [](const auto& info) { return info.param; });

// The bug, and the check that must notice it.
class WitnessPlanted : public testing::TestWithParam<std::pair<const char*, const char*>> {};

TEST_P(WitnessPlanted, IsCaught) {
  const auto [name, check] = GetParam();
  const PlantedBug bug(name);
  for (uint64_t seed = 1; seed <= 400; ++seed) {
    if (run_recovery_seed(seed).violation.value_or("").starts_with(check)) return;
  }
  FAIL() << "no seed has noticed it";
}
INSTANTIATE_TEST_SUITE_P(Bugs, WitnessPlanted,
                         testing::Values(std::pair("witness_ignored", "left out"),
                                         std::pair("no_loss_outranks", "left out"),
                                         std::pair("file_is_believed", "forgotten group")),
                         [](const auto& info) { return info.param.first; });

}  // namespace
}  // namespace tessera::sim
