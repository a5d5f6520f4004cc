#include "tessera/tickets/results/period.h"

#include <gtest/gtest.h>

#include <ctime>

namespace tessera::results {
namespace {

// The parameter is the number of the events' bundles.
class PeriodTest : public testing::TestWithParam<uint64_t> {
 protected:
  static uint64_t hash_of(uint64_t event, uint64_t key) { return key * 31 + event; }
  void add_keys(uint64_t event, uint64_t count) {
    for (uint64_t key = 0; key < count; ++key)
      period_.add_key({event, {1, key}}, hash_of(event, key), {}, GetParam());
  }
  size_t listed(uint64_t event) {
    std::deque<Period::Named> records;
    period_.list(event, records);
    for (const auto& [id, record] : records)
      EXPECT_EQ(record, period_.find_key({event, id.client}, hash_of(event, id.client.low)));
    return records.size();
  }

  Period period_{std::make_shared<state::ChunkPool>()};
};

TEST_P(PeriodTest, ListsAndForgetsFewKeysOrMany) {
  add_keys(1, 7);
  for (const uint64_t count : {0, 1, 16'383, 16'384, 16'385, 3}) {
    add_keys(2, count);
    if (GetParam() == Period::kAsRows) add_keys(2, count);  // Only a row can come twice.
    EXPECT_EQ(listed(2), count);
    period_.forget(2);
    EXPECT_EQ(listed(2), 0);
    EXPECT_EQ(listed(1), 7);
    EXPECT_EQ(period_.find_key({2, {1, 0}}, hash_of(2, 0)), nullptr);
  }
  period_.clear();
  EXPECT_EQ(listed(1), 0);
}

// By processor time, and against work in the same run, so that a busy machine does not matter.
TEST_P(PeriodTest, QuietEventsCostNoWalkThroughABusyOnesKeys) {
  const std::clock_t began = std::clock();
  add_keys(0, 500'000);
  const std::clock_t filled = std::clock();
  for (uint64_t event = 1; event <= 1000; ++event) {
    add_keys(event, 1);
    ASSERT_EQ(listed(event), 1);
    period_.forget(event);
  }
  EXPECT_LT(std::clock() - filled, 5 * (filled - began));
}

INSTANTIATE_TEST_SUITE_P(BundlesAndRows, PeriodTest, testing::Values(0, Period::kAsRows));

}  // namespace
}  // namespace tessera::results
