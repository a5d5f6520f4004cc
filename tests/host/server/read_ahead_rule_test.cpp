#include "tessera/host/server/read_ahead_rule.h"

#include <gtest/gtest.h>

namespace tessera::server {
namespace {

class ReadAheadRuleTest : public testing::Test {
 protected:
  // Each millisecond brings 200 requests. Returns the share of them that were looked at.
  double run(Duration time, double share_in_reads, size_t requests_per_read) {
    size_t turns = 0;
    for (const Instant end = now_ + time; now_ < end; now_ += 1ms) {
      read_for_ += std::chrono::duration_cast<Duration>(1ms * share_in_reads);
      // A turn that was cut short is followed by another.
      if (!rule_.wanted(now_, read_for_) && !rule_.wanted(now_, read_for_)) continue;
      ++turns;
      for (size_t request = 0; request < 200; ++request)
        rule_.count(request % requests_per_read == 0);
    }
    return 1.0ms * turns / time;
  }

  ReadAheadRule rule_;
  Instant now_{1h};
  Duration read_for_{};
};

TEST_F(ReadAheadRuleTest, ARareReadStartsNothing) { EXPECT_EQ(run(10s, 0.05, 100), 0); }

TEST_F(ReadAheadRuleTest, FewRetriesAreReadAheadForASpellThoughThatEndsTheWaiting) {
  EXPECT_GT(run(200ms, 0.3, 100), 0.4);
  EXPECT_EQ(run(1s, 0, 100), 1);
  run(1s, 0, 100);
  EXPECT_EQ(run(1s, 0, 100), 0);
}

TEST_F(ReadAheadRuleTest, AReaderForEachRequestIsOnlyForAThreadThatMostlyWaits) {
  EXPECT_LT(run(10s, 0.3, 1), 0.02);
  EXPECT_GT(run(1s, 0.9, 1), 0.99);
  EXPECT_LT(run(10s, 0, 1), 0.01);
}

TEST_F(ReadAheadRuleTest, ALongLogDoesNotKeepTheReplicaInOneTurn) {
  run(1s, 0.9, 100);
  size_t requests = 0;
  for (; requests <= ReadAheadRule::kRequestsPerTurn && rule_.wanted(now_, read_for_); ++requests)
    rule_.count(false);
  EXPECT_LE(requests, ReadAheadRule::kRequestsPerTurn);
  EXPECT_TRUE(rule_.wanted(now_, read_for_));
}

}  // namespace
}  // namespace tessera::server
