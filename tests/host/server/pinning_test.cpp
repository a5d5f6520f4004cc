#include "tessera/host/server/pinning.h"

#include <gtest/gtest.h>

namespace tessera::server {
namespace {

using Cores = std::vector<int>;

TEST(Pinning, CountsOnlyDevicesInterruptsAndSkipsOfflineCores) {
  EXPECT_EQ(device_interrupts("        CPU0   CPU1   CPU3\n"
                              "  38:      0      5    700  PCI-MSIX 1-edge  net-input.0\n"
                              "  39:     20      1      2  PCI-MSIX 2-edge  net-output.0\n"
                              " LOC:   9000   9000   9000  Local timer interrupts\n"
                              " ERR:      0\n"),
            (std::vector<uint64_t>{20, 6, 0, 702}));
  EXPECT_TRUE(device_interrupts("").empty());
}

TEST(Pinning, TakesTheTwoQuietestUsableCores) {
  const MachineUse second{{900, 0, 5000, 8000, 10}, 0, 1};
  EXPECT_EQ(choose_cores(second, {0, 1, 2, 3}, {}), (Cores{1, 0}));
  EXPECT_EQ(choose_cores(second, {0, 2, 3, 4}, {}), (Cores{4, 0}));
}

TEST(Pinning, MovesOnlyForMuchQuieterCores) {
  EXPECT_EQ(choose_cores({{0, 300, 0, 400}, 0, 1}, {0, 1, 2, 3}, {3, 1}), (Cores{3, 1}));
  EXPECT_EQ(choose_cores({{0, 300, 100, 8000}, 0, 1}, {0, 1, 2, 3}, {3, 1}), (Cores{1, 0}));
}

TEST(Pinning, BeginsUnderLoadOutlastsALullAndLetsGoWhenNotAlone) {
  const std::vector<uint64_t> interrupts{0, 0, 5000, 8000};
  EXPECT_EQ(choose_cores({interrupts, 0, 0.05}, {0, 1, 2, 3}, {}), Cores{});
  EXPECT_EQ(choose_cores({{3, 0, 0, 9}, 0, 0.05}, {0, 1, 2, 3}, {3, 0}), (Cores{3, 0}));
  EXPECT_EQ(choose_cores({interrupts, 0.5, 1}, {0, 1, 2, 3}, {0, 1}), Cores{});
}

TEST(Pinning, LeavesTinyLargeAndUnknownMachinesToTheKernel) {
  const MachineUse second{std::vector<uint64_t>(16), 0, 1};
  EXPECT_EQ(choose_cores(second, {0, 1, 2}, {}), Cores{});
  EXPECT_EQ(choose_cores(second, {0, 1, 2, 3, 4, 5, 6, 7, 8}, {}), Cores{});
  EXPECT_EQ(choose_cores({{}, 0, 1}, {0, 1, 2, 3}, {}), Cores{});
}

TEST(Pinning, APeriodsUseIsTheDifference) {
  const MachineUse use = MachineUse{{10, 5, 7}, 3, 9}.since({{4, 6}, 1, 8});
  EXPECT_EQ(use.interrupts, (std::vector<uint64_t>{6, 0, 7}));
  EXPECT_EQ(use.others_s, 2);
  EXPECT_EQ(use.own_s, 1);
}

}  // namespace
}  // namespace tessera::server
