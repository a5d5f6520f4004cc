#include "tessera/tools/bench/tally.h"

#include <gtest/gtest.h>

#include "tessera/base/codec.h"

namespace tessera::bench {
namespace {

Ending answered(Duration intended, Duration ended) {
  return {.outcome = Outcome::kHeld, .intended = intended, .ended = ended};
}

TEST(Histogram, QuantilesAreCloseAndNeverTooLow) {
  for (Duration wait = 0us; wait < 100s; wait += 1us + wait / 7) {
    FineHistogram histogram;
    histogram.add(wait);
    EXPECT_GE(histogram.quantile(0.5), wait);
    EXPECT_LE(histogram.quantile(0.5), wait + wait / 256);
  }
}

TEST(Tally, ShedAndUnansweredRequestsAreInfinitelyLate) {
  Tally tally;
  for (int i = 0; i < 997; ++i) tally.count(answered(0us, 200us));
  tally.count({.outcome = Outcome::kShed});
  tally.count({.outcome = Outcome::kUnanswered});
  tally.count({.outcome = Outcome::kHeld, .was_shed = true});
  EXPECT_EQ(tally.offered(), 1000);
  EXPECT_EQ(tally.answered(), 998);
  EXPECT_EQ(tally.waits.quantile(0.997), 200us);
  EXPECT_EQ(tally.waits.quantile(0.998), std::nullopt);
}

TEST(Tally, SilenceNeedsAWaitingRequestAndNoAnswerToAnyone) {
  Tally one;
  one.count(answered(0ms, 1ms));
  one.count(answered(5000ms, 5700ms));
  EXPECT_EQ(one.groups[0].longest_silence(), 700ms);

  Tally other;
  other.count(answered(5199ms, 5200ms));
  one.merge(decode<Tally>(encode(other)).value_or(Tally{}));
  EXPECT_EQ(one.groups[0].longest_silence(), 499ms);
  EXPECT_EQ(one.offered(), 3);
}

TEST(Tally, AWaitBelongsToItsOffersSecondAndAnAnswerToItsOwn) {
  Tally tally;
  tally.count(answered(900ms, 2100ms));
  const std::vector<Second>& seconds = tally.groups[0].seconds;
  EXPECT_EQ(seconds.at(0).waits.total(), 1);
  EXPECT_EQ(seconds.at(0).answered, 0);
  EXPECT_EQ(seconds.at(2).answered, 1);
}

TEST(Tally, ALateGeneratorVoidsTheRun) {
  Tally tally{.generators = {{}}};
  for (int i = 0; i < 1000; ++i) tally.generators[0].count(0s, i < 5 ? 500ms : 1ms);
  EXPECT_TRUE(tally.kept_up());
  Tally often = tally;
  for (int i = 0; i < 10; ++i) often.generators[0].count(0s, 11ms);
  EXPECT_FALSE(often.kept_up());
  tally.generators[0].count(0s, 2s);
  EXPECT_FALSE(tally.kept_up());
}

TEST(Outcome, RepeatsAndRefusalsAreNoSales) {
  const Request purchase{.op = Op::kPurchase};
  const Request repeat{.op = Op::kPurchase, .repeat = true};
  EXPECT_EQ(name_of(outcome_of(purchase, api::Purchased{})), "purchased");
  EXPECT_EQ(name_of(outcome_of(purchase, api::Status::kExpired)), "expired");
  EXPECT_EQ(name_of(outcome_of(repeat, api::Purchased{})), "repeated");
  EXPECT_EQ(name_of(outcome_of(repeat, api::Status::kIdReused)), "id_reused");
}

}  // namespace
}  // namespace tessera::bench
