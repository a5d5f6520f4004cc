// Replicas that are stopped for 30% of the time, in bursts of 2 to 10 ms.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class Stutters : public Scenario {
 protected:
  // A load at which a majority of copies is all that `thin_above_bytes_per_s` allows.
  void start_a_sale() {
    setup.clients = 24;
    setup.settings.log_bytes = 64 * kMiB;
    setup.settings.bodies_per_s = 4000;
    setup.settings.thin_above_bytes_per_s = kMiB;
    start();
    wait(kPathsAreLearned);
    load(5000);
    wait(500ms);
    calm_p99 = p99_of_the_next(500ms);
    term = report(a).term;
  }

  void stutter(ReplicaId id) {
    world->scheduler().after(world->random().between(0ms, 28ms), [this, id] {
      if (over_) return;
      node(id).pause();
      world->scheduler().after(world->random().between(2ms, 10ms), [this, id] {
        node(id).resume();
        stutter(id);
      });
    });
  }

  Duration p99_of_the_next(Duration time) {
    const Instant began = world->now();
    wait(time);
    return percentile(waits_since(began), 99);
  }

  // For each payload that is ordered in that time.
  double copies_in_the_next(Duration time) {
    const uint64_t logged = total(&Counters::payloads_logged);
    const uint64_t ordered = report(a).counters.payloads_ordered;
    wait(time);
    return 1.0 * (total(&Counters::payloads_logged) - logged) /
           (report(a).counters.payloads_ordered - ordered);
  }

  void TearDown() override {
    over_ = true;
    Scenario::TearDown();
  }

  Duration calm_p99{};
  Term term{};

 private:
  bool over_ = false;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Stutters, script_seeds(2));

TEST_P(Stutters, OfOneFollowerAreHidden) {
  start_a_sale();
  stutter(b);
  wait(500ms);
  EXPECT_LE(p99_of_the_next(1s), calm_p99 + 1ms);
  EXPECT_EQ(report(a).term, term);
}

TEST_P(Stutters, OfTwoFollowersAreHidden) {
  start_a_sale();
  for (const ReplicaId id : {b, c}) stutter(id);
  wait(500ms);
  EXPECT_LE(p99_of_the_next(1s), calm_p99 + 1500us);
  EXPECT_EQ(report(a).term, term);
}

TEST_P(Stutters, OfTheLeaderMoveTheLeadToASoundReplicaWithinASecond) {
  start_a_sale();
  for (const ReplicaId id : {a, b}) stutter(id);
  until(
      "a hand-over", [&] { return report(c).term != term; }, 1s);
  wait(500ms);
  EXPECT_NE(leader_among(world->all()), a);
  EXPECT_NE(leader_among(world->all()), b);
  EXPECT_LE(p99_of_the_next(1s), calm_p99 + 1500us);
  EXPECT_EQ(report(c).term, next(term));
}

TEST_P(Stutters, OfAllReplicasLeaveTheLeadWhereItIs) {
  start_a_sale();
  for (const ReplicaId id : world->all()) stutter(id);
  wait(500ms);
  const uint64_t replies = total(&Counters::replies);
  const uint64_t by_standbys = total(&Counters::standby_replies);
  EXPECT_GT(copies_in_the_next(6s), 3.5);
  EXPECT_GT(total(&Counters::standby_replies) - by_standbys,
            (total(&Counters::replies) - replies) / 4);
  EXPECT_EQ(report(a).term, term);
  EXPECT_EQ(total(&Counters::requests_shed), 0);
}

TEST_P(Stutters, GetAFourthCopyOnlyWhileTheLinksHaveRoomForIt) {
  start_a_sale();
  EXPECT_LT(copies_in_the_next(500ms), 3.1);
  stutter(b);
  wait(500ms);
  EXPECT_GT(copies_in_the_next(500ms), 3.8);
  for (const ReplicaId id : world->all()) world->fabric().narrow(node(id).ip(), 3'800'000, 100ms);
  wait(500ms);
  EXPECT_LT(copies_in_the_next(1s), 3.3);
  world->fabric().widen_all();
}

}  // namespace
}  // namespace tessera::sim
