#include "tessera/tools/bench/report.h"

#include <gtest/gtest.h>

#include <boost/json.hpp>

#include "tessera/tools/workload/built_in.h"

namespace tessera::bench {
namespace {

TEST(Report, NamesTheLaggardTheWorstSecondTheIdlestMinuteAndTheBusiestLink) {
  const Plan plan{.workload = workload::chaos_workload(std::vector<std::string>{"duration_s=120"})};
  Results results;
  Tally& tally = results.tally;
  tally.generators = {{.host = "north"}, {.host = "south", .share = 1, .thread = 2}};
  for (Duration at = 0s; at < 120s; at += 250ms) {
    const bool changes = at < 60s || at % 1s == 0s;
    tally.count({.group = static_cast<GroupId>(at / 250ms % 2),
                 .outcome = changes ? Outcome::kRefunded : Outcome::kAvailabilityRead,
                 .intended = at,
                 .ended = at + (at == 70s ? 32'767us : 1023us)});
    tally.generators[0].count(at, 100us);
    tally.generators[1].count(at, at / 4s == 17 ? 30ms + at % 4s / 100 : 50us);
  }
  results.replicas = {{.target = {0, 4}, .host = {.bytes_in = 360'000'000}},
                      {.target = {1, 2}, .host = {.bytes_in = 120'000'000}}};

  const boost::json::value report = make_report(plan, results);
  EXPECT_EQ(report.at_pointer("/seconds/67/most_lag_share"), 0);
  EXPECT_EQ(report.at_pointer("/seconds/70/most_lag_share"), 1);
  EXPECT_EQ(report.at_pointer("/minutes/0/state_changing_share"), 1.0);
  const std::string summary = summary_of(report.as_object());
  for (const char* expected :
       {"FELL BEHIND", "south, share 1, thread 2", "in second 71;",
        "p99 from 1.02 ms to 32.77 ms, in second 70", "at least 25.0% in each minute",
        "from 1.0 MB/s (group 1 replica 2) to 3.0 MB/s (group 0 replica 4)"}) {
    EXPECT_NE(summary.find(expected), std::string::npos) << summary;
  }
}

}  // namespace
}  // namespace tessera::bench
