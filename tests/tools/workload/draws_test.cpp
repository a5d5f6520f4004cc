#include <gtest/gtest.h>

#include <set>

#include "tessera/tools/workload/arrivals.h"
#include "tessera/tools/workload/chaos.h"
#include "tessera/tools/workload/popularity.h"

namespace tessera::workload {
namespace {

TEST(Weighted, FollowsItsWeights) {
  const Weighted weighted(std::vector<double>{1, 0, 6, 3});
  Random random(1);
  std::vector<int> counts(4);
  for (int i = 0; i < 100'000; ++i) ++counts[weighted.draw(random)];
  EXPECT_NEAR(counts[0], 10'000, 500);
  EXPECT_EQ(counts[1], 0);
  EXPECT_NEAR(counts[2], 60'000, 800);
}

TEST(Arrivals, FollowTheShapeAndStayLevelAfterIt) {
  Workload workload{.duration = 4s};
  workload.traffic.shape = {{0, 0}, {2, 2}, {2, 0}, {3, 0}, {3, 0.5}};
  Arrivals arrivals(workload, 100'000, Random(1));
  EXPECT_DOUBLE_EQ(arrivals.expected(), 250'000);
  std::vector<int> counts(4);
  for (Duration at = arrivals.next(); at != Duration::max(); at = arrivals.next()) {
    ++counts.at(at / 1s);
  }
  EXPECT_NEAR(counts[0], 50'000, 1000);
  EXPECT_NEAR(counts[1], 150'000, 2000);
  EXPECT_EQ(counts[2], 0);
  EXPECT_NEAR(counts[3], 50'000, 1000);
}

TEST(Arrivals, HaveExponentialGaps) {
  Workload workload{.duration = 100s};
  workload.traffic.shape = {{0, 1}};
  Arrivals arrivals(workload, 1000, Random(2));
  int long_gaps = 0;
  Duration last{};
  for (Duration at = arrivals.next(); at != Duration::max(); at = arrivals.next()) {
    long_gaps += at - std::exchange(last, at) > 2ms;
  }
  EXPECT_NEAR(long_gaps, 100'000 * std::exp(-2), 500);
}

TEST(Popularity, CopiesShareAlikeAndAReRankMovesTheHottest) {
  Workload workload{.inventory = {.events = 50, .forecast_error = 0.2, .copies = 2}};
  workload.traffic.event_zipf = 1;
  workload.traffic.rerank_at = {5s};
  const Popularity popularity(workload);
  const uint32_t hottest = popularity.creation_order().front() % 50;
  Random random(3);
  std::vector<int> counts(100);
  for (int i = 0; i < 200'000; ++i) ++counts[popularity.draw(1s, random)];
  const double share = zipf_shares(50, 1)[0] / 2;
  EXPECT_NEAR(counts[hottest], 200'000 * share, 700);
  EXPECT_NEAR(counts[hottest + 50], 200'000 * share, 700);
  EXPECT_NEAR(popularity.forecast_share(hottest, 0, 0s).value_or(0), share, share * 0.2);
  EXPECT_LT(popularity.share(hottest, 5s), share);
}

TEST(Chaos, UsesEveryActionAndNeverThreeAtOnce) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const std::vector<Fault> faults = random_faults(seed, 60s, 3);
    std::set<Action> actions;
    for (const Fault& fault : faults) {
      actions.insert(fault.action);
      int under_way = 0;
      bool restart = false;
      for (const Fault& other : faults) {
        if (other.at > fault.at || other.at + other.lasts.value_or(1h) < fault.at) continue;
        ++under_way;
        restart |= other.action == Action::kRestartGroup;
      }
      EXPECT_LE(under_way, restart ? 1 : 2);
    }
    EXPECT_EQ(actions.size(), kActionNames.size() - 1);  // A stutter is only ever asked for.
  }
}

}  // namespace
}  // namespace tessera::workload
