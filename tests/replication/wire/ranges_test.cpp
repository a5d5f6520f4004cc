#include "tessera/replication/wire/ranges.h"

#include <gtest/gtest.h>

#include <random>

namespace tessera::wire {
namespace {

TEST(Coverage, AgreesWithABitmap) {
  std::mt19937 random(1);
  for (int round = 0; round < 500; ++round) {
    Coverage coverage;
    std::array<bool, 30> have{};
    for (int i = 0; i < 6; ++i) {
      const auto begin = static_cast<uint32_t>(random() % 25);
      const auto end = static_cast<uint32_t>(begin + random() % 6);
      coverage.add({begin, end});
      std::fill(have.begin() + begin, have.begin() + end, true);
    }
    std::array<bool, 30> seen{};
    for (const Range held : coverage.held({kEverything})) {
      EXPECT_TRUE(coverage.covers(held));
      std::fill(seen.begin() + held.begin, seen.begin() + held.end, true);
    }
    EXPECT_EQ(seen, have);
    for (const Range hole : coverage.missing({0, 30})) coverage.add(hole);
    EXPECT_TRUE(coverage.covers({0, 30}));
  }
}

TEST(Pieces, StopAtTheBudgetAndMarkTheLast) {
  std::vector<std::pair<Range, bool>> sent;
  const auto note = [&](Range range, bool last) { sent.emplace_back(range, last); };
  for_each_piece({{0, 5}, {10, 30}}, 4, 8, note);
  EXPECT_EQ(sent, (decltype(sent){{{0, 4}, false}, {{4, 5}, false}, {{10, 14}, true}}));
}

TEST(Assembly, TakesPiecesInAnyOrderAndRefusesMisfits) {
  Assembly assembly;
  EXPECT_TRUE(assembly.add(4, 2, bytes_of("cd")));
  EXPECT_FALSE(assembly.add(5, 0, bytes_of("ab")));
  EXPECT_FALSE(assembly.add(4, 3, bytes_of("de")));
  EXPECT_EQ(assembly.missing(), (Ranges{{0, 2}}));
  EXPECT_TRUE(assembly.add(4, 0, bytes_of("ab")));
  ASSERT_TRUE(assembly.complete());
  EXPECT_EQ(text_of(assembly.bytes()), "abcd");
}

}  // namespace
}  // namespace tessera::wire
