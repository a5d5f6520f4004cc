// Seeds that have several of the runner's options at once.
#include <gtest/gtest.h>

#include "sim/cluster/move_seed.h"

namespace tessera::sim {
namespace {

void expect_mix_to_pass(uint64_t first, uint64_t last, const Hardship& hardship) {
  for (uint64_t seed = first; seed <= last; ++seed) {
    EXPECT_EQ(run_seed(seed, 0, hardship).violation, std::nullopt) << "seed " << seed;
  }
}

TEST(MixedSeeds, PassWithAnUpgradeAndSpills) {
  expect_mix_to_pass(1, 60, {.upgrade = true, .spills = true});
}

TEST(MixedSeeds, PassWithAnUpgradeAndChangesOfHost) {
  expect_mix_to_pass(1, 60, {.rollbacks = true, .upgrade = true, .host_changes = true});
}

TEST(MixedSeeds, PassWithAnUpgradeSpillsAndChangesOfHost) {
  expect_mix_to_pass(61, 120,
                     {.rollbacks = true, .upgrade = true, .host_changes = true, .spills = true});
}

TEST(MixedSeeds, PassWithCopies) { expect_mix_to_pass(1, 40, {.copies = true}); }

TEST(MixedSeeds, PassWithCopiesAndOldHostsThatStartAgain) {
  expect_mix_to_pass(41, 80, {.rollbacks = true, .host_changes = true, .copies = true});
}

TEST(MixedSeeds, PassWithSpillsAndStepsOfTheClocks) {
  expect_mix_to_pass(1, 30, {.clocks = true, .spills = true});
}

TEST(MixedSeeds, PassWithSpillsOnNarrowLinks) {
  expect_mix_to_pass(1, 30, {.narrow_links = true, .spills = true});
}

// A volume returned to a host that had kept its proof from before the switch, and split the group.
TEST(MixedSeeds, OneThatFailedInAnUpgradePasses) {
  for (const bool host_changes : {false, true}) {
    for (const uint8_t format : {3, 4, 5}) {
      expect_mix_to_pass(5060, 5060,
                         {.rollbacks = true,
                          .upgrade = true,
                          .host_changes = host_changes,
                          .from_format = format});
    }
  }
}

void expect_even_ones_to_pass_from(uint8_t format) {
  for (uint64_t seed = 2; seed <= 40; seed += 2) {
    expect_mix_to_pass(
        seed, seed,
        {.rollbacks = true, .upgrade = true, .host_changes = true, .from_format = format});
    expect_mix_to_pass(seed, seed, {.upgrade = true, .spills = true, .from_format = format});
  }
}

TEST(MixedSeeds, EvenOnesPassWithAnUpgradeFromFormat3) { expect_even_ones_to_pass_from(3); }
TEST(MixedSeeds, EvenOnesPassWithAnUpgradeFromFormat4) { expect_even_ones_to_pass_from(4); }

// One disk was damaged, another went back to an earlier incarnation, and a third machine rebooted.
TEST(MixedSeeds, ThoseThatWaitedForAVouchPass) {
  for (const uint64_t seed : {6002752, 6004902}) {
    expect_mix_to_pass(seed, seed, {.rollbacks = true, .host_changes = true, .spills = true});
  }
}

TEST(MixedSeeds, ThoseThatFailedWithStepsOfTheClocksPass) {
  // A new machine lacked its predecessor's steps.
  for (const uint64_t seed : {815, 1545}) expect_mix_to_pass(seed, seed, {.clocks = true});
  // A step ended a backup's leases, or a gap came while a moved event was ahead of its group.
  for (const uint64_t seed : {91, 178, 384, 403, 118, 1116, 1409}) {
    EXPECT_EQ(run_move_seed(seed, 0, Plot::kClocks).violation, std::nullopt) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tessera::sim
