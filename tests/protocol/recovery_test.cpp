#include "tessera/replica/recovery.h"

#include <gtest/gtest.h>

namespace tessera::replica {
namespace {

// Entries as (index, term), after a checkpoint at index 5 of term 2.
Recovery recover(std::initializer_list<std::pair<uint64_t, uint64_t>> entries) {
  Recovery recovery({Index{5}, Term{2}, 0, founding_membership({{}})});
  for (const auto& [index, term] : entries) {
    EXPECT_TRUE(recovery.add(RecordKind::kEntry, Index{index}, encode(wire::Entry{Term{term}})));
  }
  return recovery;
}

TEST(Recovery, ALaterRecordReplacesTheTail) {
  Recovery recovery = recover({{5, 2}, {6, 2}, {7, 2}, {8, 2}, {7, 3}});
  EXPECT_TRUE(recovery.finish());
  EXPECT_EQ(recovery.entries().size(), 2);
}

TEST(Recovery, DropsATailThatDoesNotFollowTheCheckpoint) {
  Recovery recovery = recover({{4, 1}, {5, 1}, {6, 1}});
  EXPECT_TRUE(recovery.finish());
  EXPECT_TRUE(recovery.entries().empty());
  EXPECT_FALSE(recovery.log_follows_checkpoint());
}

TEST(Recovery, NoticesACheckpointOlderThanTheLog) {
  EXPECT_FALSE(recover({{6, 2}, {7, 2}}).finish());
  EXPECT_FALSE(recover({{5, 2}, {7, 2}}).finish());
}

}  // namespace
}  // namespace tessera::replica
