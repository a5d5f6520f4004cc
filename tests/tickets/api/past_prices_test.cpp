#include "tessera/tickets/api/past_prices.h"

#include <gtest/gtest.h>

namespace tessera::api {
namespace {

TEST(PastPrices, EachRevisionFindsItsRowWhereverTheyLeap) {
  for (const std::vector<Revision>& revisions : std::vector<std::vector<Revision>>{
           {0},
           {0, 1, 2},
           {0, 900},
           {0, 1, 900, 901},
           {0, 900, 901, uint64_t{1} << 52, (uint64_t{1} << 52) + 1}}) {
    PastPrices past;
    for (Money price = 0; past.size() + 1 < revisions.size(); ++price) past.push_back({price});
    const PastPrices bare = past;
    note_leaps(past, [&](size_t place) { return revisions.at(place); });
    EXPECT_EQ(past == bare, revisions.back() == bare.size());
    EXPECT_EQ(revision_after(past), revisions.back());
    for (size_t place = 0; place < bare.size(); ++place)
      EXPECT_EQ(prices_at(past, revisions[place]), bare[place]);
    EXPECT_THROW(prices_at(past, revisions.back()), std::out_of_range);
  }
}

}  // namespace
}  // namespace tessera::api
