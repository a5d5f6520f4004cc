// Clients that are restored or cloned with their memory, and so share a run and its body numbers.
// The oracle checks that every answer is the call's own, and no older than the call.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class ClientCopies : public Scenario {
 protected:
  void copy_under_load(double calls_per_s) {
    start();
    world->fabric().weather().loss = 0.01;
    world->clients().set_load({.calls_per_s = calls_per_s, .most_payload_bytes = 40});
    wait(2s);
    Random draw(GetParam());
    for (int copies = 0; copies < 40; ++copies) {
      const size_t original = draw.between(1, 2);
      world->clients().restart(original);
      wait(draw.between(0ms, 200ms));
      world->clients().restart(draw.between(1, 2), original);
      wait(draw.between(0ms, 200ms));
    }
    wait(1s);
    for (const Attempt& attempt : world->clients().history()) {
      ASSERT_LT(std::min(attempt.ended, world->now()) - attempt.started, 1s);
    }
  }

  // The first call of a client, and the same as the first of its restored copy.
  void expect_a_new_answer_to(const api::Command& read) {
    world->clients().restart(1);
    const Attempt& first = send(read);
    result_of(first);
    result_of(hold_the_seats(2));
    world->clients().restart(1, 1);
    const Attempt& second = send(read);
    result_of(second);
    EXPECT_GT(second.stamp, first.stamp);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, ClientCopies, kScriptSeeds);

TEST_P(ClientCopies, GetTheirOwnAnswers) { copy_under_load(500); }

TEST_P(ClientCopies, GetTheirOwnAnswersThroughRelays) {
  setup.clients = 14;
  setup.settings.bodies_per_s = 100;
  copy_under_load(1000);
  EXPECT_TRUE(reached("request relayed"));
}

TEST_P(ClientCopies, GetNoOldAnswerToTheVerySameRead) {
  start();
  expect_a_new_answer_to(api::ReadAvailability{});
  expect_a_new_answer_to(api::ReadManifest{});
}

TEST_P(ClientCopies, AreSlowOnlyOnceAfterARestoreFromFarBack) {
  start();
  for (int call = 0; call < 50; ++call) result_of(send(api::ReadAvailability{}));
  wait(5s);
  world->clients().restart(1, 1);
  result_of(send(api::ReadAvailability{}));
  const Instant since = world->now();
  for (int call = 0; call < 5; ++call) result_of(send(api::ReadAvailability{}));
  EXPECT_LT(waits_since(since).back(), 35ms);
}

// The replicas still have the original's bodies, but no longer their answers.
TEST_P(ClientCopies, DoNotTryEachNumberThatTheirOriginalHasUsed) {
  start();
  for (const Duration idle : {1500ms, 5000ms}) {
    world->clients().restart(1);
    for (int call = 0; call < 100; ++call) {
      result_of(send(api::ReadAvailability{}));
      wait(20ms);
    }
    wait(idle);
    world->clients().restart(1, 1);
    const Instant since = world->now();
    result_of(send(api::ReadAvailability{}));
    EXPECT_LT(waits_since(since).back(), 500ms);
  }
}

}  // namespace
}  // namespace tessera::sim
