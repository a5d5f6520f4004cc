// The leader's grant must fill a long path, and make room for slow syncs.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class LongPaths : public Scenario {
 protected:
  LongPaths() {
    setup.clients = 2;
    setup.settings.log_bytes = 256 * kMiB;
  }

  void set_clients_round_trip(Duration trip) {
    for (size_t client = 0; client < world->clients().size(); ++client) {
      world->fabric().delay_into(Clients::ip(client), trip / 2);
      world->fabric().delay_from(Clients::ip(client), trip / 2);
    }
  }

  size_t answers_a_second_after(double calls_per_s, Duration length) {
    load(calls_per_s);
    wait(length);
    const Instant began = world->now();
    wait(1s);
    return std::ranges::count_if(world->clients().history(), [&](const Attempt& attempt) {
      return attempt.answered() && attempt.ended >= began;
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LongPaths, script_seeds(1));

TEST_P(LongPaths, AreFilled) {
  start();
  set_clients_round_trip(100ms);
  EXPECT_GT(answers_a_second_after(20'000, 3s), 19'000);
}

TEST_P(LongPaths, ThatSuddenlyGrowAreFilledAgain) {
  start();
  answers_a_second_after(5000, {});
  set_clients_round_trip(300ms);
  EXPECT_GT(answers_a_second_after(5000, 10s), 4500);
}

TEST_P(LongPaths, SheddingEndsWithTheRush) {
  start();
  for (const ReplicaId id : world->all()) node(id).paces().per_request = 100us;
  set_clients_round_trip(80ms);
  answers_a_second_after(2000, {});
  answers_a_second_after(40'000, {});
  const auto shed_since = [this](Instant since) {
    return std::ranges::count_if(world->clients().history(), [&](const Attempt& attempt) {
      return attempt.ending == channel::Ending::kShed && attempt.started >= since;
    });
  };
  world->clients().set_load({});
  ASSERT_GT(shed_since(kStart), 0);
  until(
      "the end of the rush's retries", [&] { return world->clients().open() == 0; }, 10s);
  const Instant calm = world->now();
  EXPECT_GT(answers_a_second_after(2000, 2s), 1900);
  EXPECT_EQ(shed_since(calm), 0);
}

TEST_P(LongPaths, SlowSyncsAtALowRateLeaveTheWindowOpenForARush) {
  start();
  answers_a_second_after(1000, {});
  for (const ReplicaId id : world->all()) {
    node(id).paces().least_sync = node(id).paces().most_sync = 20ms;
  }
  wait(2s);
  const Instant slow = world->now();
  wait(1s);
  const Duration usual = waits_since(slow).back();
  const Instant rush = world->now();
  answers_a_second_after(10'000, {});
  EXPECT_LE(waits_since(rush).back(), usual + 20ms);
}

}  // namespace
}  // namespace tessera::sim
