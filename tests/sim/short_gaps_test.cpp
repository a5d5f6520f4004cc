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
    for (const ReplicaId id : world->all()) node(id).paces().per_request = per_request;
    world->clients().set_load({.calls_per_s = 40'000, .gives_up = true, .most_open = 100'000});
    wait(1s);  // The leader first has to learn that all of them are busy.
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

TEST_P(ShortGaps, ARateThatTheOperatorChoseIsKept) {
  setup.settings.bodies_per_s = 6000;
  start_a_sale();
  EXPECT_EQ(report(a).grant.gap_us * 1us, Duration(1s) * 48 / 6000);
}

}  // namespace
}  // namespace tessera::sim
