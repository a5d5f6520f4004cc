// A group with time to spare shortens the gaps between batches, and a full one does not.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class ShortGaps : public Scenario {
 protected:
  // So many that every client has a call waiting when its gap ends.
  void start_a_sale(Duration per_request = {}) {
    setup.clients = 48;
    setup.settings.log_bytes = 64 * kMiB;
    start();
    wait(kPathsAreLearned);
    for (const ReplicaId id : world->all()) node(id).paces().per_request = per_request;
    world->clients().set_load({.calls_per_s = 40'000, .gives_up = true, .most_open = 100'000});
    wait(1s);
  }

  double bodies_per_s() {
    const uint64_t before = world->clients().traffic().bodies;
    wait(200ms);
    return 5.0 * (world->clients().traffic().bodies - before);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, ShortGaps, script_seeds(1));

TEST_P(ShortGaps, AGroupWithoutAQueueTakesUpToTwiceTheBodies) {
  start_a_sale();
  const double rate = bodies_per_s();
  EXPECT_GT(rate, 10'000);
  EXPECT_LT(rate, 16'500);
}

TEST_P(ShortGaps, AFullGroupKeepsToTheSetting) {
  start_a_sale(/*per_request=*/30us);
  EXPECT_LT(bodies_per_s(), 8500);
}

TEST_P(ShortGaps, LargeBodiesComeUpToFourTimesAsOften) {
  setup.clients = 8;
  setup.settings = {.copies = Copies::kMajority, .bodies_per_s = 500, .log_bytes = 256 * kMiB};
  start();
  wait(kPathsAreLearned);
  world->clients().set_load({.calls_per_s = 8000,
                             .least_payload_bytes = 4000,
                             .most_payload_bytes = 4000,
                             .gives_up = true,
                             .most_open = 100'000});
  wait(1s);
  const double rate = bodies_per_s();
  EXPECT_GT(rate, 1400);
  EXPECT_LT(rate, 2100);
}

// With 25 us for each datagram the replicas can carry this load, but not in the smallest batches.
class NearlyFull : public Scenario {};
INSTANTIATE_TEST_SUITE_P(Seeds, NearlyFull, kScriptSeeds);

TEST_P(NearlyFull, AGroupJustWithinItsCapacityShedsNothing) {
  setup.clients = 48;
  setup.settings = {
      .max_datagram_bytes = 1472, .copies = Copies::kMajority, .log_bytes = 256 * kMiB};
  setup.settings.thin_above_bytes_per_s = 5'000'000;
  start();
  wait(kPathsAreLearned);
  world->fabric().weather().loss = 0.01;
  world->fabric().weather().only_multicast_is_lost = true;
  for (const ReplicaId id : world->all()) node(id).paces().per_datagram = 25us;
  world->clients().set_load({.calls_per_s = 16'000,
                             .least_payload_bytes = 4000,
                             .most_payload_bytes = 4000,
                             .gives_up = true,
                             .most_open = 1'000'000});
  wait(3s);
  EXPECT_EQ(total(&Counters::requests_shed), 0);
  EXPECT_GT(std::ranges::count_if(world->clients().history(), &Attempt::answered), 47'000);
}

}  // namespace
}  // namespace tessera::sim
