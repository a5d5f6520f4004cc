#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class WrongClocks : public Scenario {
 protected:
  void kill(const World::Places& places) {
    for (const ReplicaId id : places) node(id).kill();
  }
  void revive(const World::Places& places) {
    for (const ReplicaId id : places) node(id).start();
  }
  void expect_the_right_time() {
    leader_among(world->all());
    const Attempt& read = send(api::ReadAvailability{});
    result_of(read);
    EXPECT_NEAR(read.stamp.time, true_time(world->now()), 1000);
  }
  const Attempt& expect_no_answer_from(const World::Places& places) {
    leader_among(places);
    const Attempt& read = send(api::ReadAvailability{});
    wait(1s);
    EXPECT_FALSE(read.answered());
    EXPECT_TRUE(reached("clocks cannot be told apart"));
    return read;
  }
  // The leader is paused first, so that it finds no newer statuses behind the old ones.
  void expect_no_old_time_after_pauses_of(const World::Places& places) {
    for (const Duration pause : {800ms, 3000ms, 7000ms}) {
      wait(2s);
      node(leader_among(places)).pause();
      wait(150ms);
      for (const ReplicaId id : places) node(id).pause();
      wait(pause);
      const UnixMs sent = true_time(world->now());
      const Attempt& read = send(api::ReadAvailability{});
      wait(100ms);
      for (const ReplicaId id : places) node(id).resume();
      result_of(read);
      EXPECT_GE(read.stamp.time, sent);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, WrongClocks, kScriptSeeds);

TEST_P(WrongClocks, DecideNothingWhicheverAreDown) {
  start();
  for (const Duration error : std::initializer_list<Duration>{1h, -1h, 8s, -8s, 3s, -3s}) {
    for (const ReplicaId id : {b, c}) node(id).set_clock_error(error);
    wait(1s);
    kill({a, d});
    wait(10s);
    expect_the_right_time();
    // Each learns the time from the others again.
    for (const ReplicaId id : {e, b, c}) {
      kill({id});
      revive({id});
      wait(3s);
    }
    wait(10s);
    expect_the_right_time();
    revive({a, d});
    await_all_ready();
  }
}

TEST_P(WrongClocks, DoNotStopTimeInAGroupOfThree) {
  setup.replicas = 3;
  start();
  node(b).set_clock_error(-1h);
  wait(1s);
  kill({a});
  wait(16s);
  expect_the_right_time();
}

TEST_P(WrongClocks, AreNotMadeOfStatusesThatWaitedThroughAPause) {
  setup.replicas = 3;
  start();
  kill({b});
  for (const Duration pause : {800ms, 2400ms, 7000ms}) {
    for (const ReplicaId id : {a, c}) {
      wait(2s);
      node(id).pause();
      wait(pause);
      const UnixMs sent = true_time(world->now());
      const Attempt& read = send(api::ReadAvailability{});
      wait(100ms);
      node(id).resume();
      result_of(read);
      EXPECT_GE(read.stamp.time, sent);
    }
  }
}

TEST_P(WrongClocks, AreNotMadeOfAMajoritysStatusesThatWaitedEither) {
  start();
  expect_no_old_time_after_pauses_of(world->all());
}

TEST_P(WrongClocks, AreNotMadeOfTheOnlyPeersLastStatus) {
  setup.replicas = 3;
  start();
  kill({b});
  expect_no_old_time_after_pauses_of({a, c});
}

TEST_P(WrongClocks, StopTheSaleIfNobodyCanTellThem) {
  start();
  for (const ReplicaId id : {b, c}) node(id).set_clock_error(1h);
  kill(world->all());
  wait(10ms);  // Or statuses that are still on their way would tell the time.
  revive({a, b, c});
  leader_among({a, b, c});
  const Attempt& read = send(api::ReadAvailability{});
  wait(2s);
  EXPECT_TRUE(reached("clocks cannot be told apart"));
  revive({d, e});
  result_of(read);
  EXPECT_NEAR(read.stamp.time, true_time(world->now()), 1000);
}

TEST_P(WrongClocks, ThatTheLogHadFollowedDecideNothingAfterARestart) {
  start();
  world->oracle().expect_clocks_off(1h);
  for (const World::Places& missed : {World::Places{a}, World::Places{a, b}}) {
    for (const ReplicaId id : world->all()) node(id).set_clock_error(1h);
    wait(1s);
    result_of(send(api::ReadAvailability{}));
    kill(world->all());
    for (const ReplicaId id : world->all_but(missed)) node(id).set_clock_error(0h);
    wait(10ms);
    revive({a, b, c});
    const Attempt& read = expect_no_answer_from({a, b, c});
    revive({d, e});
    result_of(read);
    EXPECT_NEAR(read.stamp.time, true_time(world->now()), 1000);
  }
}

// A known issue, so this asserts the wait. Either pair may be the wrong one.
TEST_P(WrongClocks, TwoOfFourStopTheSaleAfterAPowerCutUntilOneIsSet) {
  start();
  for (const ReplicaId id : world->all()) node(id).reboot();
  for (const ReplicaId id : {a, b}) node(id).set_clock_error(-2s);
  wait(10ms);
  revive({a, b, c, d});
  const Attempt& read = expect_no_answer_from({a, b, c, d});
  node(a).set_clock_error(0s);
  result_of(read);
  EXPECT_NEAR(read.stamp.time, true_time(world->now()), 1000);
}

}  // namespace
}  // namespace tessera::sim
