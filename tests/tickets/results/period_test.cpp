#include "tessera/tickets/results/period.h"

#include <gtest/gtest.h>

#include <ctime>

namespace tessera::results {
namespace {

class PeriodTest : public testing::Test {
 protected:
  void add_keys(uint64_t event, uint64_t count) {
    for (uint64_t key = 0; key < count; ++key) period_.add_key({event, {1, key}}, {});
  }
  size_t listed(uint64_t event) {
    std::deque<Period::Named> records;
    period_.list(event, records);
    for (const auto& [id, record] : records)
      EXPECT_EQ(record, period_.find_key({event, id.client}));
    return records.size();
  }

  Period period_{std::make_shared<state::ChunkPool>()};
};

TEST_F(PeriodTest, ListsAndForgetsFewKeysOrMany) {
  add_keys(1, 7);
  for (const uint64_t count : {0, 1, 16'383, 16'384, 16'385, 3}) {
    add_keys(2, count);
    add_keys(2, count);
    EXPECT_EQ(listed(2), count);
    period_.forget(2);
    EXPECT_EQ(listed(2), 0);
    EXPECT_EQ(period_.keys().size(), 7);
  }
  period_.clear();
  EXPECT_EQ(listed(1), 0);
}

// By processor time, and against work in the same run, so that a busy machine does not matter.
TEST_F(PeriodTest, QuietEventsCostNoWalkThroughABusyOnesKeys) {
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

}  // namespace
}  // namespace tessera::results
