// Seeds with waiting lists and frozen holds, and proof that they catch a list that cheats.
#include <gtest/gtest.h>

#include "sim/cluster/move_seed.h"
#include "sim/harness/hooks.h"

namespace tessera::sim {
namespace {

TEST(ListSeeds, PassAmidMovesBackupsAndTheSwitch) {
  reached_marks().clear();
  for (uint64_t seed = 1; seed <= 30; ++seed)
    EXPECT_EQ(run_list_seed(seed).violation, std::nullopt) << seed;
  const auto reached = [](std::string_view mark) { return reached_marks().contains(mark); };
  EXPECT_TRUE(reached("a direct hold asks for an awaited place"));
  EXPECT_TRUE(reached("a second offer waits for an earlier entry"));
}

TEST(ListSeeds, ThoseThatOnceFailedPass) {
  for (const uint64_t seed : {5041, 7468, 16715, 18536})
    EXPECT_EQ(run_list_seed(seed).violation, std::nullopt) << seed;
}

class PlantedListBug : public testing::TestWithParam<const char*> {};

TEST_P(PlantedListBug, IsCaught) {
  const PlantedBug bug(GetParam());
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    if (run_list_seed(seed).violation.value_or("").starts_with("model: wrong_answer")) return;
  }
  ADD_FAILURE() << "it passes the model";
}

INSTANTIATE_TEST_SUITE_P(Lists, PlantedListBug,
                         testing::Values("list_out_of_turn", "list_cap_ignored", "hold_jumps_list",
                                         "awaited_seat_retaken", "frozen_hold_expires"));

}  // namespace
}  // namespace tessera::sim
