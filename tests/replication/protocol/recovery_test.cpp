#include "tessera/replication/replica/recovery.h"

#include <gtest/gtest.h>

namespace tessera::replica {
namespace {

Bytes of_term(uint64_t term) { return encode(wire::kEntryRecordStart, wire::Entry{Term{term}}); }

// Entries as (index, term), after a checkpoint at index 5 of term 2.
Recovery recover(std::initializer_list<std::pair<uint64_t, uint64_t>> entries) {
  Recovery recovery({Index{5}, Term{2}, 0, founding_membership(1)});
  for (const auto& [index, term] : entries) {
    EXPECT_TRUE(recovery.add(RecordKind::kEntry, Index{index}, of_term(term)));
  }
  return recovery;
}

TEST(Recovery, ALaterRecordReplacesTheTail) {
  Recovery recovery = recover({{5, 2}, {6, 2}, {7, 2}, {8, 2}, {7, 3}});
  EXPECT_TRUE(recovery.finish());
  EXPECT_EQ(recovery.entries().size(), 2);
}

TEST(Recovery, KeepsTheEntriesThatLeadUpToTheCheckpoint) {
  Recovery recovery = recover({{1, 1}, {3, 1}, {4, 1}, {5, 1}, {6, 1}, {4, 2}, {5, 2}, {6, 2}});
  EXPECT_TRUE(recovery.finish());
  EXPECT_EQ(recovery.covered(), (std::deque<Bytes>{of_term(1), of_term(2), of_term(2)}));
}

TEST(Recovery, KeepsNoEntryFromBeforeARestart) {
  Recovery recovery = recover({{3, 1}, {4, 1}});
  EXPECT_TRUE(recovery.add(RecordKind::kRestart, Index{5}, {}));
  EXPECT_TRUE(recovery.finish());
  EXPECT_TRUE(recovery.covered().empty());
}

TEST(Recovery, DropsATailThatDoesNotFollowTheCheckpoint) {
  Recovery recovery = recover({{4, 1}, {5, 1}, {6, 1}});
  EXPECT_TRUE(recovery.finish());
  EXPECT_TRUE(recovery.entries().empty());
  EXPECT_TRUE(recovery.covered().empty());
  EXPECT_FALSE(recovery.log_follows_checkpoint());
}

TEST(Recovery, NoticesACheckpointOlderThanTheLog) {
  EXPECT_FALSE(recover({{6, 2}, {7, 2}}).finish());
  EXPECT_FALSE(recover({{5, 2}, {7, 2}}).finish());
}

}  // namespace
}  // namespace tessera::replica
