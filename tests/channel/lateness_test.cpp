#include "tessera/channel/lateness.h"

#include <gtest/gtest.h>

namespace tessera::channel {
namespace {

constexpr ReplicaSet kAll = 0b11111;

// In how many of a thousand draws each replica is excused.
std::array<int, 5> excuses(Lateness& lateness, ReplicaSet candidates = kAll) {
  std::array<int, 5> counts{};
  for (int draw = 0; draw < 1000; ++draw) {
    const ReplicaSet excused = lateness.excuse(candidates, 3);
    for (ReplicaId id = 0; id < 5; ++id) counts.at(id) += contains(excused, id) ? 1 : 0;
  }
  return counts;
}

TEST(Lateness, AnOftenLateKeeperIsNearlyAlwaysExcused) {
  Lateness lateness(1);
  for (int body = 0; body < 20; ++body) lateness.count(0b00111, 0b00010);
  const auto counts = excuses(lateness);
  EXPECT_GT(counts[1], 970);
  EXPECT_LT(counts[1], 1000);
  EXPECT_EQ(counts[0] + counts[2] + counts[3] + counts[4], 0);
}

TEST(Lateness, AMajorityIsLeftHoweverManyAreLate) {
  Lateness lateness(1);
  for (const ReplicaSet late : {0b01111, 0b00111, 0b00011, 0b00001}) lateness.count(kAll, late);
  const auto counts = excuses(lateness);
  EXPECT_GT(counts[0], counts[1]);
  EXPECT_GT(counts[1], 0);
  EXPECT_EQ(counts[2] + counts[3] + counts[4], 0);
  EXPECT_EQ(excuses(lateness, 0b00111), (std::array<int, 5>{}));
}

TEST(Lateness, AnExcusedKeeperIsForgivenInTime) {
  Lateness lateness(1);
  for (int body = 0; body < 1000; ++body) lateness.count(0b00111, 0b00010);
  for (int body = 0; body < 8000; ++body) lateness.count(0b11100, 0b00010);
  EXPECT_EQ(excuses(lateness), (std::array<int, 5>{}));
}

}  // namespace
}  // namespace tessera::channel
