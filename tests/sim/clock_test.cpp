#include "sim/scenario.h"

namespace tessera::sim {
namespace {

using Clocks = Scenario;
INSTANTIATE_TEST_SUITE_P(Seeds, Clocks, kScriptSeeds);

TEST_P(Clocks, LogTimeFollowsThemBackOnceTheyAreSetRight) {
  start();
  const auto log_time_error = [this] {
    const Attempt& read = send(api::ReadAvailability{});
    result_of(read);
    return static_cast<int64_t>(read.stamp.time - true_time(world->now())) * 1ms;
  };
  world->oracle().expect_clocks_off(24h);
  for (const ReplicaId id : world->all()) node(id).set_clock_error(24h);
  wait(100ms);
  EXPECT_GT(log_time_error(), 23h);

  for (const ReplicaId id : {a, b}) node(id).set_clock_error(0h);
  wait(1s);
  EXPECT_GT(log_time_error(), 23h);
  node(c).set_clock_error(0h);
  wait(100ms);
  EXPECT_TRUE(reached("log time set back"));
  EXPECT_LT(std::chrono::abs(log_time_error()), 100ms);
}

// Holds last 15 minutes here.
class ClockSteps : public Scenario {
 protected:
  void hold() {
    start();
    world->oracle().expect_clocks_off(48h);
    hold_ = std::get<api::Held>(result_of(hold_the_seats())).hold;
    ends_ = world->now() + 15min;
  }
  void set_clocks(const World::Places& places, Duration error) {
    for (const ReplicaId id : places) node(id).set_clock_error(error);
  }
  void expect_its_true_time_left(Duration error) {
    const Attempt& read = send(api::ReadHold{hold_});
    const api::Result result = result_of(read);
    ASSERT_EQ(api::status_of(result), api::Status::kOk);
    EXPECT_NEAR(read.stamp.time, true_time(world->now() + error), 500);
    EXPECT_NEAR(std::get<api::HoldInfo>(result).deadline - read.stamp.time,
                (ends_ - world->now()) / 1ms, 500);
  }

  api::HoldId hold_{};
  Instant ends_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, ClockSteps, kScriptSeeds);

TEST_P(ClockSteps, LeaveAHoldTheTimeThatItHadLeft) {
  hold();
  for (const Duration error : std::initializer_list<Duration>{1h, 1h + 6s, -24h, 0s, -7s, 0s}) {
    wait(9s);
    set_clocks(world->all(), error);
    wait(1s);
    expect_its_true_time_left(error);
  }
}

TEST_P(ClockSteps, ThatNoRequestSeesDoNotProlongAHold) {
  hold();
  for (int round = 0; round < 3; ++round) {
    for (const Duration error : {-30s, -38s, 0s}) {
      wait(10s);
      set_clocks(world->all(), error);
    }
  }
  wait(1s);
  expect_its_true_time_left(0s);
}

TEST_P(ClockSteps, MayComeOneByOneUnderLoad) {
  hold();
  load(200);
  for (const ReplicaId id : {b, a, c, d, e}) {
    set_clocks({id}, 1h);
    wait(700ms);
  }
  EXPECT_TRUE(reached("log time set forward"));
  expect_its_true_time_left(1h);
}

TEST_P(ClockSteps, AreLoggedOnceWhoeverLeads) {
  hold();
  Duration error{};
  for (const Duration step : {1h, -2h}) {
    for (const Duration lives : {0ms, 20ms, 51ms, 53ms, 200ms}) {
      const ReplicaId leader = leader_among(world->all());
      expect_its_true_time_left(error);
      set_clocks(world->all(), error += step);
      wait(lives);
      node(leader).kill();
      leader_among(world->all_but({leader}));
      node(leader).start();
      await_all_ready();
    }
  }
  expect_its_true_time_left(error);
}

TEST_P(ClockSteps, ThatABareMajorityTakesLateCostAHoldNothing) {
  setup.replicas = 3;
  hold();
  node(c).kill();
  for (const ReplicaId id : {a, b}) {
    wait(8s);
    set_clocks({id}, 1h);
  }
  wait(1s);
  expect_its_true_time_left(1h);
}

TEST_P(ClockSteps, AreNotHiddenByAReplicaThatReturns) {
  hold();
  node(e).pause();
  wait(2s);
  set_clocks({a, b, c}, -1h);
  wait(2s);
  set_clocks({a}, 0h);
  wait(2s);
  node(e).resume();
  wait(2s);
  expect_its_true_time_left(0h);
}

TEST_P(ClockSteps, AreNotLoggedAgainByAReplicaThatWasAway) {
  hold();
  Duration error{};
  for (const Duration step : {10s, -10s}) {
    steer_to(a);
    node(e).pause();
    wait(2s);
    set_clocks(world->all(), error += step);
    wait(20s);
    node(e).resume();
    steer_to(e);
    expect_its_true_time_left(error);
  }
}

TEST_P(ClockSteps, BackCountInTheElectionOfAnIdleGroup) {
  hold();
  wait(22s);
  node(a).kill();
  set_clocks(world->all(), -15s);
  leader_among(world->all_but({a}));
  expect_its_true_time_left(-15s);
}

TEST_P(ClockSteps, AreLoggedByOneThatHadHeardOnlyItsLeader) {
  hold();
  Duration error{};
  for (const Duration step : std::initializer_list<Duration>{1h, -2h, 8s, -8s}) {
    steer_to(a);
    world->partition({b}, {c, d, e});
    wait(12s);
    expect_its_true_time_left(error);
    node(a).kill();
    for (const ReplicaId id : {c, d, e}) world->partition({id}, world->all_but({id}));
    set_clocks(world->all(), error += step);
    wait(1s);
    world->fabric().mend_all_of(node(b).ip());
    ASSERT_EQ(leader_among({b, c, d, e}), b);
    world->heal();
    await_all_ready();
    expect_its_true_time_left(error);
  }
}

TEST_P(ClockSteps, WhileAMajorityIsStoppedAreToldByItsMachines) {
  hold();
  wait(1s);
  for (const ReplicaId id : {d, e}) node(id).pause();
  Duration error{};
  for (const Duration step : std::initializer_list<Duration>{1h, 8s, 0s, 1h}) {
    wait(9s);
    for (const ReplicaId id : {a, b, c}) node(id).kill();
    set_clocks(world->all(), error += step);
    wait(20s);
    for (const ReplicaId id : {a, b, c}) node(id).start();
    leader_among({a, b, c});
    expect_its_true_time_left(error);
  }
  for (const ReplicaId id : {d, e}) node(id).resume();
  steer_to(e);
  expect_its_true_time_left(error);
}

TEST_P(ClockSteps, WhileAMajorityRebootsAreToldByTheOthers) {
  hold();
  Duration error{};
  for (const bool others_run : {true, false}) {
    steer_to(a);
    // They lag, so neither is elected.
    for (const ReplicaId id : {d, e}) others_run ? world->isolate(id) : node(id).kill();
    expect_its_true_time_left(error);
    for (const ReplicaId id : {a, b, c}) node(id).reboot();
    set_clocks({a, b, c}, error += 1h);
    wait(20s);
    for (const ReplicaId id : {a, b, c}) node(id).start();
    wait(2s);
    world->heal();
    for (const ReplicaId id : {d, e}) node(id).start();
    await_all_ready();
    expect_its_true_time_left(error);
  }
}

TEST_P(ClockSteps, AreToldByASurvivorThatIsHeardButDeaf) {
  hold();
  wait(1s);
  for (const ReplicaId id : {a, b, c, d}) {
    node(id).reboot();
    world->fabric().cut(node(id).ip(), node(e).ip());
  }
  set_clocks(world->all(), 1h);
  wait(3s);
  for (const ReplicaId id : {a, b, c, d}) node(id).start();
  leader_among({a, b, c, d});
  expect_its_true_time_left(1h);
}

TEST_P(ClockSteps, AreNotLoggedAgainOnTheWordOfOneThatWasStopped) {
  hold();
  wait(1s);
  for (const ReplicaId id : {d, e}) node(id).kill();
  set_clocks(world->all(), 10s);
  wait(1s);
  expect_its_true_time_left(10s);
  for (const ReplicaId id : {a, b, c}) node(id).reboot();
  wait(30s);
  for (const ReplicaId id : world->all()) node(id).start();
  await_all_ready();
  expect_its_true_time_left(10s);
}

TEST_P(ClockSteps, AreNotJudgedByALookFromBeforeTheLastOne) {
  hold();
  Duration error{};
  for (const Duration second : {1h, 0h, -1h}) {
    wait(10s);
    node(e).kill();
    set_clocks(world->all(), error -= 1h);
    wait(10s);
    for (const ReplicaId id : world->all()) node(id).kill();
    set_clocks(world->all(), error += second);
    for (const ReplicaId id : world->all()) node(id).start();
    await_all_ready();
    expect_its_true_time_left(error);
  }
}

TEST_P(ClockSteps, BackWhileAllAreStoppedGiveAHoldNoTime) {
  hold();
  Duration error{};
  for (const Duration idle : {0s, 15s}) {
    wait(idle);
    for (const ReplicaId id : world->all()) node(id).kill();
    set_clocks(world->all(), error -= 1h);
    wait(20s);
    for (const ReplicaId id : world->all()) node(id).start();
    await_all_ready();
    expect_its_true_time_left(error);
  }
}

TEST_P(ClockSteps, BackThatAnOutageOutlastsGiveAHoldNoTime) {
  hold();
  Duration error{};
  for (const Duration step : {8s, 27s, 33s}) {
    wait(step / 4);
    for (const ReplicaId id : world->all()) node(id).kill();
    set_clocks(world->all(), error -= step);
    wait(30s);
    for (const ReplicaId id : world->all()) node(id).start();
    await_all_ready();
    expect_its_true_time_left(error);
    // No later leader logs it again.
    for (const ReplicaId id : world->all()) node(id).kill();
    for (const ReplicaId id : world->all()) node(id).start();
    await_all_ready();
    expect_its_true_time_left(error);
  }
}

TEST_P(ClockSteps, BackCountWhateverKindOfOutageOutlastsThem) {
  hold();
  Duration error{};
  const auto outage = [&](Duration step, const std::function<void()>& begin) {
    steer_to(a);
    expect_its_true_time_left(error);
    begin();
    wait(1s);
    set_clocks(world->all(), error -= step);
    wait(13s);
    world->heal();
    await_all_ready();
    expect_its_true_time_left(error);
  };
  for (const Duration step : {8s, 13s, 17s}) {
    outage(step, [&] {
      for (const ReplicaId id : {c, d, e}) node(id).kill();
    });
    outage(step, [&] {
      for (const ReplicaId id : world->all()) node(id).kill();
    });
    outage(step, [&] {
      for (const ReplicaId id : world->all()) node(id).pause();
    });
    outage(step, [&] {
      for (const ReplicaId id : world->all()) world->isolate(id);
    });
  }
}

TEST_P(ClockSteps, BackThatALeaderSawLongBeforeItCouldLeadCount) {
  setup.replicas = 3;
  hold();
  Duration error{};
  for (int round = 0; round < 4; ++round) {
    steer_to(a);
    expect_its_true_time_left(error);
    for (const ReplicaId deaf : {b, c}) {
      for (const ReplicaId id : world->all_but({deaf})) {
        world->fabric().cut(node(id).ip(), node(deaf).ip());
      }
    }
    wait(2s);
    set_clocks(world->all(), error -= 12s);
    wait(15s);
    world->heal();
    await_all_ready();
    expect_its_true_time_left(error);
  }
}

TEST_P(ClockSteps, AreNotShortenedByOneThatStoppedALittleEarlier) {
  hold();
  Duration error{};
  for (const Duration step : std::initializer_list<Duration>{9s, 1h}) {
    wait(1s);
    node(e).kill();
    wait(4400ms);
    expect_its_true_time_left(error);
    for (const ReplicaId id : world->all()) node(id).kill();
    set_clocks(world->all(), error += step);
    for (const ReplicaId id : world->all()) node(id).start();
    await_all_ready();
    expect_its_true_time_left(error);
  }
}

TEST_P(ClockSteps, BackInAShortPauseOfMostGiveAHoldNoTime) {
  hold();
  wait(1s);
  for (const ReplicaId id : {a, b, c, d}) node(id).pause();
  wait(1s);
  set_clocks(world->all(), -13s);
  wait(2100ms);
  for (const ReplicaId id : {a, b}) node(id).resume();
  wait(3s);
  expect_its_true_time_left(-13s);
}

TEST_P(ClockSteps, BackAreNotShrunkByTheLongRoundTripOfAPeerThatWakes) {
  hold();
  wait(1s);
  for (const ReplicaId id : {b, e}) node(id).pause();
  wait(100ms);
  for (const ReplicaId id : {b, d}) world->isolate(id);
  wait(2s);
  set_clocks(world->all(), -1h);
  wait(600ms);
  node(b).resume();
  wait(700ms);
  node(e).resume();
  wait(700ms);
  world->heal();
  await_all_ready();
  expect_its_true_time_left(-1h);
}

// Expected to fail: it asserts the miss. Two monotonic clocks that have leapt would look the same.
TEST_P(ClockSteps, BackThatOnlyAMinorityCanTellLengthenAHold) {
  hold();
  wait(1s);
  for (const ReplicaId id : {a, b}) node(id).kill();
  for (const ReplicaId id : {c, d, e}) node(id).reboot();
  set_clocks(world->all(), -10s);
  wait(30s);
  for (const ReplicaId id : world->all()) node(id).start();
  await_all_ready();
  ends_ += 10s;
  expect_its_true_time_left(-10s);
}

// Expected to fail: it asserts the miss. Its look does not tell how much of its absence the log
// saw.
TEST_P(ClockSteps, ThatOnlyALongAbsentOneCanTellCostAHoldItsAbsence) {
  hold();
  wait(1s);
  node(e).kill();
  wait(20s);
  expect_its_true_time_left(0s);
  for (const ReplicaId id : {a, b, c, d}) node(id).reboot();
  set_clocks(world->all(), 1h);
  node(e).start();
  for (const ReplicaId id : {a, b, c, d}) node(id).start();
  await_all_ready();
  ends_ -= 20s;
  expect_its_true_time_left(1h);
}

// Expected to fail: it asserts the miss. No clock has run through the outage.
TEST_P(ClockSteps, WhileEveryMachineRebootsAreTakenForTheOutage) {
  hold();
  for (const ReplicaId id : world->all()) node(id).reboot();
  set_clocks(world->all(), 1h);
  for (const ReplicaId id : world->all()) node(id).start();
  await_all_ready();
  EXPECT_EQ(status_of(send(api::ReadHold{hold_})), api::Status::kExpired);
}

TEST_P(ClockSteps, AreNotMadeOfAPauseOrAnOutage) {
  hold();
  for (const World::Places& places : {World::Places{a}, World::Places{b, c, d}, world->all()}) {
    for (const ReplicaId id : places) node(id).pause();
    wait(12s);
    for (const ReplicaId id : places) node(id).resume();
    await_all_ready();
    for (const ReplicaId id : places) node(id).kill();
    wait(12s);
    for (const ReplicaId id : places) node(id).start();
    await_all_ready();
  }
  EXPECT_FALSE(reached("log time set forward"));
  expect_its_true_time_left(0s);
}

TEST_P(ClockSteps, AreNotMadeOfStatusesThatHadStoppedEchoingAPausedReplica) {
  hold();
  for (const ReplicaId sleeper : {b, c, e}) {
    steer_to(a);
    node(sleeper).pause();
    wait(1500ms);
    for (const ReplicaId id : world->all_but({sleeper})) node(id).kill();
    wait(12s);
    node(sleeper).resume();
    wait(100ms);
    for (const ReplicaId id : world->all_but({sleeper})) node(id).start();
    await_all_ready();
    expect_its_true_time_left(0s);
  }
  EXPECT_FALSE(reached("log time set forward"));
}

using ClockStepMisses = ClockSteps;
INSTANTIATE_TEST_SUITE_P(Seeds, ClockStepMisses, testing::Values(6));

// Expected to fail: it asserts the miss.
TEST_P(ClockStepMisses, TwoStepsBackAsAnOutageBeginsLengthenAHold) {
  hold();
  wait(1s);
  set_clocks({a, b}, -8s);
  wait(1s);
  set_clocks(world->all(), -8s);
  for (const ReplicaId id : world->all()) world->isolate(id);
  wait(1s);
  set_clocks(world->all(), -22s);
  wait(6500ms);
  for (const ReplicaId id : {a, c, e}) node(id).kill();
  wait(2s);
  world->fabric().mend_all();
  wait(7s);
  world->heal();
  await_all_ready();
  const Attempt& read = send(api::ReadHold{hold_});
  const UnixMs deadline = std::get<api::HoldInfo>(result_of(read)).deadline;
  EXPECT_GT(deadline - read.stamp.time, (ends_ - world->now() + 5s) / 1ms);
}

}  // namespace
}  // namespace tessera::sim
