#include "tessera/tools/backup/sources.h"

#include <gtest/gtest.h>

namespace tessera::backup {
namespace {

int next_of(Sources& sources, Duration patience) {
  const std::optional<admin::Target> target = sources.next(patience);
  return target ? target->replica : -1;
}

TEST(Sources, AReplicaThatBecomesReadyLaterIsTried) {
  const std::vector<std::vector<admin::Target>> looks{{}, {}, {{0, 1}}, {{0, 1}}, {{0, 1}, {0, 0}}};
  size_t at = 0;
  Sources sources(2, [&] { return looks.at(at++); });
  EXPECT_EQ(next_of(sources, 1h), 1);
  EXPECT_EQ(next_of(sources, 1h), 0);
  EXPECT_EQ(next_of(sources, 1h), -1);
}

TEST(Sources, ItGivesUpOnAReplicaThatStaysDown) {
  Sources sources(2, [] { return std::vector<admin::Target>{{0, 1}}; });
  EXPECT_EQ(next_of(sources, 50ms), 1);
  EXPECT_EQ(next_of(sources, 50ms), -1);
}

}  // namespace
}  // namespace tessera::backup
