// Seeds with several groups, and proof that they catch a broken hand-over.
#include <gtest/gtest.h>

#include "sim/cluster/move_seed.h"
#include "sim/harness/hooks.h"
#include "tessera/tickets/api/command.h"

namespace tessera::sim {
namespace {

bool reached(std::string_view mark) { return reached_marks().contains(mark); }

TEST(MoveSeeds, ASeedAlwaysGivesTheSameRun) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    EXPECT_EQ(run_move_seed(seed).fingerprint, run_move_seed(seed).fingerprint) << "seed " << seed;
  }
}

TEST(MoveSeeds, ThoseThatOnceFailedPass) {
  for (const uint64_t seed : {7903}) EXPECT_EQ(run_move_seed(seed).violation, std::nullopt) << seed;
}

TEST(MoveSeeds, ToursAmidBackupsAndRetirementsPass) {
  for (uint64_t seed = 1; seed <= 40; ++seed)
    EXPECT_EQ(run_move_seed(seed, 0, Plot::kTour).violation, std::nullopt) << seed;
}

TEST(MoveSeeds, CancelledEventsStaySoThroughMovesAndBackups) {
  for (uint64_t seed = 1; seed <= 8; ++seed)
    EXPECT_EQ(run_move_seed(seed, 0, Plot::kCancellations).violation, std::nullopt) << seed;
}

TEST(MoveSeeds, ASeriesMovesWholeWhileItsDatesChange) {
  reached_marks().clear();
  for (uint64_t seed = 1; seed <= 60; ++seed)
    EXPECT_EQ(run_move_seed(seed, 0, Plot::kSeries).violation, std::nullopt) << seed;
  EXPECT_TRUE(reached("date joins a move late"));
  // The answer to a date's archiving is lost, and the series' totals are read before the repeat.
  EXPECT_EQ(run_move_seed(1237, 0, Plot::kSeries).violation, std::nullopt);
}

TEST(MoveSeeds, AConsumerGetsEveryOrderAmidMovesBackupsAndRetirements) {
  for (uint64_t seed = 1; seed <= 30; ++seed)
    EXPECT_EQ(run_move_seed(seed, 0, Plot::kFeed).violation, std::nullopt) << seed;
}

TEST(MoveSeeds, EnrolmentWinsAndLosesAgainstWriteOffs) {
  reached_marks().clear();
  for (uint64_t seed = 1; seed <= 40; ++seed)
    EXPECT_EQ(run_move_seed(seed, 0, Plot::kNewcomers).violation, std::nullopt) << seed;
  EXPECT_TRUE(reached("group turned away"));
  EXPECT_TRUE(reached("write-off comes too late"));
}

TEST(MoveSeeds, AnEventThatTheHeirCreatesIsCheckedAgainstTheHeirsLog) {
  reached_marks().clear();
  for (uint64_t seed = 352; seed < 552 && !reached("heir creates an event"); ++seed)
    EXPECT_EQ(run_move_seed(seed, 0, Plot::kNewcomers).violation, std::nullopt) << seed;
  EXPECT_TRUE(reached("heir creates an event"));
}

TEST(MoveSeeds, CreationsAndArchivingsThatAreCutShortCanBeFinishedOrUndone) {
  reached_marks().clear();
  for (uint64_t seed = 1; seed <= 40; ++seed)
    EXPECT_EQ(run_move_seed(seed, 0, Plot::kSeasons).violation, std::nullopt) << seed;
  EXPECT_TRUE(reached("early refusal repeated"));
  for (const api::Command& step : std::vector<api::Command>{
           api::FindEvent{}, api::ReadPlacement{}, api::ReserveEvent{}, api::CreateEvent{},
           api::Archive{}, api::ListEvents{}, api::RetireEvent{}})
    EXPECT_TRUE(reached("cut short at " + std::string(name_of(step)))) << name_of(step);
}

TEST(MoveSeeds, MovesAmidStepsOfTheClocksAndOutagesPass) {
  for (uint64_t seed = 1; seed <= 30; ++seed)
    EXPECT_EQ(run_move_seed(seed, 0, Plot::kClocks).violation, std::nullopt) << seed;
}

TEST(MoveSeeds, ALateStepOfARetiredGroupBeginsNoArrival) {
  for (const uint64_t seed : {4312147, 4313522, 4317123, 4319104})
    EXPECT_EQ(run_move_seed(seed, 0, Plot::kTour).violation, std::nullopt) << seed;
}

TEST(MoveSeeds, ATargetRefusesACopyThatLacksChanges) {
  reached_marks().clear();
  const PlantedBug bug("late_changes_left");
  for (uint64_t seed = 1; seed <= 10; ++seed)
    EXPECT_EQ(run_move_seed(seed).violation, std::nullopt);
  EXPECT_TRUE(reached("copy differs"));
}

struct Bug {
  const char* name;
  const char* check;
  Plot plot = Plot::kBustle;
  uint64_t first_seed = 1;  // For a bug that makes runs long: one that is known to show it.
  friend void PrintTo(const Bug& bug, std::ostream* out) { *out << bug.name; }
};

class PlantedMoveBug : public testing::TestWithParam<Bug> {};

TEST_P(PlantedMoveBug, IsCaught) {
  const PlantedBug bug(GetParam().name);
  constexpr uint64_t kSeeds = 2000;
  uint64_t seed = GetParam().first_seed;
  for (uint64_t tried = 0; tried < kSeeds; ++tried, seed = seed % kSeeds + 1) {
    const Outcome outcome = run_move_seed(seed, 0, GetParam().plot);
    if (outcome.violation.value_or("").starts_with(GetParam().check)) return;
  }
  ADD_FAILURE() << "it passes the check on " << GetParam().check;
}

constexpr auto kBugs = std::to_array<Bug>({
    {"frozen_event_sells", "one seller"},
    {"thaw_unasked", "one seller"},
    {"refusal_not_final", "progress"},
    {"target_forgets_arrival", "one seller"},
    {"target_ignores_epoch", "the inventory cannot read"},
    {"source_ignores_epoch", "one seller"},
    {"elsewhere_stored", "backup", Plot::kBustle, 44},
    {"no_position_lead", "model"},
    {"no_time_floor", "model"},
    {"freeze_ages_holds", "model"},
    {"last_results_left", "model"},
    {"frozen_results_left", "model"},
    {"late_payloads_left", "the inventory cannot read a lost payload"},
    {"backup_keeps_nothing", "backup"},
    {"backup_keeps_both", "backup"},
    {"record_runs_backwards", "one seller", Plot::kTour},
    {"group_sells_unaccepted", "enrolment", Plot::kNewcomers},
    {"refused_group_enrols", "enrolment", Plot::kNewcomers},
    {"accepted_group_written_off", "enrolment", Plot::kNewcomers},
});

INSTANTIATE_TEST_SUITE_P(HandOver, PlantedMoveBug, testing::ValuesIn(kBugs));

}  // namespace
}  // namespace tessera::sim
