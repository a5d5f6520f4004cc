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
  // Four return, and two of them have this error.
  void cut_the_power(Duration error) {
    for (const ReplicaId id : world->all()) node(id).reboot();
    for (const ReplicaId id : {a, b}) node(id).set_clock_error(error);
    wait(10ms);
    revive({a, b, c, d});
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

TEST_P(WrongClocks, ThatOnlyTheLeaderCannotTellApartMakeItHandOver) {
  start();
  cut_the_power(-1min);
  const ReplicaId leader = leader_among({a, b, c, d});
  world->partition({leader}, {e});
  node(e).start();
  expect_the_right_time();
}

TEST_P(WrongClocks, TwoOfFourThatAreFarOffStopTheSaleAndEachSaysSo) {
  start();
  cut_the_power(-1min);
  const Attempt& read = expect_no_answer_from({a, b, c, d});
  wait(500ms);
  for (const ReplicaId id : {a, b, c, d}) {
    EXPECT_FALSE(report(id).ready);
    EXPECT_TRUE(report(id).hang.starts_with("its group cannot tell the time")) << report(id).hang;
  }
  node(a).set_clock_error(0s);
  result_of(read);
  EXPECT_NEAR(read.stamp.time, true_time(world->now()), 1000);
  until("readiness", [&] { return report(c).ready && report(c).hang.empty(); });
}

// An earlier format cannot log a doubt, so either pair may be the wrong one.
TEST_P(WrongClocks, TwoOfFourThatAreSecondsOffStopTheSaleBeforeTheSwitchUntilOneIsSet) {
  setup.format = 4;
  start();
  cut_the_power(-2s);
  const Attempt& read = expect_no_answer_from({a, b, c, d});
  node(a).set_clock_error(0s);
  result_of(read);
  EXPECT_NEAR(read.stamp.time, true_time(world->now()), 1000);
}

TEST_P(WrongClocks, TwoOfFourThatAreSecondsOffNeitherStopTheSaleNorAgeAHold) {
  start();
  const api::HoldId hold = std::get<api::Held>(result_of(hold_the_seats())).hold;
  const auto ends = [&](Duration slowest_clock = 0s) {
    const UnixMs earliest = true_time(world->now() + slowest_clock);
    const Attempt& read = send(api::ReadHold{hold});
    const UnixMs deadline = std::get<api::HoldInfo>(result_of(read)).deadline;
    EXPECT_LE(read.stamp.time, true_time(world->now()) + 100);
    EXPECT_GE(read.stamp.time + 100, earliest);
    return true_time(world->now()) + deadline - read.stamp.time;
  };
  for (const Duration error : {-2000ms, 1500ms, -4500ms, 4500ms}) {
    SCOPED_TRACE(error / 1ms);
    const UnixMs before = ends();
    cut_the_power(error);
    leader_among({a, b, c, d});
    wait(6s);
    const Duration slowest = std::min<Duration>(error, 0s);
    const UnixMs split = ends(slowest);
    EXPECT_GT(split + 100, before);
    EXPECT_LT(split, before - slowest / 1ms + 100);
    EXPECT_TRUE(report(c).ready);
    EXPECT_NEAR(report(c).time_doubt_ms, std::chrono::abs(error) / 1ms, 100);
    // Whoever leads knows that the log has gone by the earlier clocks.
    const ReplicaId leader = leader_among({a, b, c, d});
    kill({leader});
    for (const ReplicaId id : {a, b}) node(id).set_clock_error(0s);
    revive({leader, e});
    await_all_ready();
    const UnixMs mended = ends();
    EXPECT_GT(mended + 100, split);
    EXPECT_LT(mended, split + 1000);  // The election that ends the doubt.
  }
}

}  // namespace
}  // namespace tessera::sim
