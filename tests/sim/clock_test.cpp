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

// Holds last 15 minutes here. Each fault moves the bounds of the true time at which one must end.
class ClockSteps : public Scenario {
 protected:
  void hold() {
    start();
    world->oracle().expect_clocks_off(48h);
    hold_ = std::get<api::Held>(result_of(hold_the_seats())).hold;
    due_ = earliest_ = latest_ = world->now() + 15min;
    checked_ = world->oracle().applied();
    ended_ = earliest_;
  }
  // The time since the last entry is lost with the step.
  void set_clocks(const World::Places& places, Duration error) {
    for (const ReplicaId id : places) node(id).set_clock_error(error);
    latest_ += 1s;
    steps_.push_back(world->now());
  }
  // The group cannot serve for so long, and then needs an election.
  void stay_out(Duration time) {
    wait(time);
    out_ += time;
    latest_ += time + 2s;
    was_out_ = true;
  }
  void expect_its_time_left(Duration error) {
    const Attempt& read = send(api::ReadHold{hold_});
    const api::Result result = result_of(read);
    ASSERT_EQ(api::status_of(result), api::Status::kOk);
    const Duration ahead =
        static_cast<int64_t>(read.stamp.time - true_time(world->now() + error)) * 1ms;
    EXPECT_GT(ahead, -500ms);
    // Log time waits for clocks that an outage has brought back to within 5 s of it.
    EXPECT_LT(ahead, (was_out_ && error < error_ ? 5s : ahead_) + 500ms);
    const Instant ends =
        world->now() +
        static_cast<int64_t>(std::get<api::HoldInfo>(result).deadline - read.stamp.time) * 1ms;
    // A gap of up to 5 s counts as time, and a step back can shrink a longer one to that.
    const Duration gap = out_ + error - error_;
    if (out_ > 5s) earliest_ += gap > 5s ? out_ : out_ - std::clamp<Duration>(gap + 1s, 0s, 5s);
    EXPECT_GT((ends - earliest_) / 1ms, -500);
    EXPECT_LT((ends - latest_) / 1ms, 500);
    expect_no_other_gain(read.stamp, std::get<api::HoldInfo>(result).deadline);
    ahead_ = std::max(ahead, Duration{});
    earliest_ = std::max(earliest_, ends);
    latest_ = ends + ahead_;
    error_ = error;
    out_ = {};
    was_out_ = false;
  }
  // Over its first deadline, with no allowance for any fault.
  Duration true_gain() {
    const Attempt& read = send(api::ReadHold{hold_});
    const UnixMs deadline = std::get<api::HoldInfo>(result_of(read)).deadline;
    return world->now() + static_cast<int64_t>(deadline - read.stamp.time) * 1ms - due_;
  }

  api::HoldId hold_{};
  Instant earliest_;
  Instant latest_;

 private:
  // `latest_` allows for the longest that a fault may take. This allows only what it did take: the
  // true time between two entries with a step between them, or in an outage. So an election alone
  // gives a hold nothing.
  void expect_no_other_gain(Stamp stamp, UnixMs deadline) {
    const Oracle& oracle = world->oracle();
    const Index read{stamp.position >> 16};
    Instant latest = ended_ + ahead_;
    Instant from = oracle.created(checked_);
    // Nothing had committed for 5 s, and that was still so after the earlier entry.
    const auto stalled = [&](Instant to) {
      for (Index at = checked_; at < read; ++at) {
        const Instant outage = oracle.first_applied(at) + 5s;
        if (outage <= to && oracle.first_applied(at + 1) >= std::max(outage, from)) return true;
      }
      return false;
    };
    for (Index at = checked_ + 1; at <= read; ++at) {
      const Instant to = oracle.created(at);
      if (oracle.time_of(at) == oracle.time_of(at - 1) && at < read) continue;
      const auto is_between = [&](Instant step) { return step + kNoticed >= from && step <= to; };
      if (to > from + 5s || stalled(to) || std::ranges::any_of(steps_, is_between))
        latest += to - from;
      from = to;
    }
    checked_ = read;
    ended_ = oracle.created(read) + static_cast<int64_t>(deadline - stamp.time) * 1ms;
    EXPECT_LT((ended_ - latest) / 1ms, 100);
  }

  static constexpr Duration kNoticed = 100ms;  // A step, from the peers' statuses.

  Instant due_;
  std::vector<Instant> steps_;
  Index checked_{};
  Instant ended_;
  // At the last check, and since.
  Duration error_{};
  Duration ahead_{};
  Duration out_{};
  bool was_out_ = false;
};
INSTANTIATE_TEST_SUITE_P(Seeds, ClockSteps, script_seeds(3, {6}));

TEST_P(ClockSteps, LeaveAHoldTheTimeThatItHadLeft) {
  hold();
  for (const Duration error : std::initializer_list<Duration>{1h, 1h + 6s, -24h, 0s, -7s, 0s}) {
    wait(9s);
    set_clocks(world->all(), error);
    wait(1s);
    expect_its_time_left(error);
  }
}

TEST_P(ClockSteps, ThatNoRequestSeesProlongAHoldByUnderASecondEach) {
  hold();
  for (int round = 0; round < 3; ++round) {
    for (const Duration error : {-30s, -38s, 0s}) {
      wait(10s);
      set_clocks(world->all(), error);
    }
  }
  wait(1s);
  expect_its_time_left(0s);
}

// Calls keep the time since the last entry short, so no step is allowed for.
TEST_P(ClockSteps, UnderLoadLeaveAHoldItsTrueTime) {
  hold();
  load(100);
  for (const Duration error : std::initializer_list<Duration>{1h, 1h + 6s, -24h, 0s, -7s, 0s}) {
    wait(3s);
    set_clocks(world->all(), error);
    wait(1s);
    EXPECT_LT(std::chrono::abs(true_gain()) / 1ms, 500);
  }
}

// An idle group logs the time only once a second, and these steps come late in that second.
TEST_P(ClockSteps, ThatNoRequestSeesLeaveAHoldItsTrueTime) {
  hold();
  for (int round = 0; round < 3; ++round) {
    for (const Duration error : {-30s, -38s, 0s}) {
      wait(10'600ms);
      set_clocks(world->all(), error);
    }
  }
  wait(1s);
  EXPECT_LT(std::chrono::abs(true_gain()) / 1ms, 500);
}

TEST_P(ClockSteps, BackOfJustOver5sCountWheneverAnIdleGroupTakesThem) {
  hold();
  for (int step = 1; step <= 5; ++step) {
    wait(10'150ms);
    set_clocks(world->all(), step * -5200ms);
  }
  wait(10s);
  EXPECT_LT(std::chrono::abs(true_gain()) / 1ms, 500);
}

TEST_P(ClockSteps, MayComeOneByOneUnderLoad) {
  hold();
  load(200);
  for (const ReplicaId id : {b, a, c, d, e}) {
    set_clocks({id}, 1h);
    wait(700ms);
  }
  expect_its_time_left(1h);
}

TEST_P(ClockSteps, CountOnceWhoeverLeads) {
  hold();
  Duration error{};
  for (const Duration step : {1h, -2h}) {
    for (const Duration lives : {0ms, 20ms, 51ms, 53ms, 200ms}) {
      const ReplicaId leader = leader_among(world->all());
      expect_its_time_left(error);
      set_clocks(world->all(), error += step);
      wait(lives);
      node(leader).kill();
      stay_out(0s);
      leader_among(world->all_but({leader}));
      node(leader).start();
      await_all_ready();
    }
  }
  expect_its_time_left(error);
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
  expect_its_time_left(1h);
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
  expect_its_time_left(0h);
}

TEST_P(ClockSteps, AreNotCountedAgainByAReplicaThatWasAway) {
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
    expect_its_time_left(error);
  }
}

TEST_P(ClockSteps, BackCountInTheElectionOfAnIdleGroup) {
  hold();
  wait(22s);
  node(a).kill();
  set_clocks(world->all(), -15s);
  stay_out(0s);
  leader_among(world->all_but({a}));
  expect_its_time_left(-15s);
}

TEST_P(ClockSteps, CountUnderOneThatHadHeardOnlyItsLeader) {
  hold();
  Duration error{};
  for (const Duration step : std::initializer_list<Duration>{1h, -2h, 8s, -8s}) {
    steer_to(a);
    world->partition({b}, {c, d, e});
    wait(12s);
    expect_its_time_left(error);
    node(a).kill();
    for (const ReplicaId id : {c, d, e}) world->partition({id}, world->all_but({id}));
    set_clocks(world->all(), error += step);
    stay_out(1s);
    world->fabric().mend_all_of(node(b).ip());
    ASSERT_EQ(leader_among({b, c, d, e}), b);
    world->heal();
    await_all_ready();
    expect_its_time_left(error);
  }
}

TEST_P(ClockSteps, WhileAMajorityIsStoppedEndNoHold) {
  hold();
  wait(1s);
  for (const ReplicaId id : {d, e}) node(id).pause();
  Duration error{};
  for (const Duration step : std::initializer_list<Duration>{1h, 8s, 0s, 1h}) {
    wait(9s);
    for (const ReplicaId id : {a, b, c}) node(id).kill();
    set_clocks(world->all(), error += step);
    stay_out(20s);
    for (const ReplicaId id : {a, b, c}) node(id).start();
    leader_among({a, b, c});
    expect_its_time_left(error);
  }
  for (const ReplicaId id : {d, e}) node(id).resume();
  steer_to(e);
  expect_its_time_left(error);
}

TEST_P(ClockSteps, WhileAMajorityRebootsEndNoHold) {
  hold();
  Duration error{};
  for (const bool others_run : {true, false}) {
    steer_to(a);
    // They lag, so neither is elected.
    for (const ReplicaId id : {d, e}) others_run ? world->isolate(id) : node(id).kill();
    expect_its_time_left(error);
    for (const ReplicaId id : {a, b, c}) node(id).reboot();
    set_clocks({a, b, c}, error += 1h);
    stay_out(20s);
    for (const ReplicaId id : {a, b, c}) node(id).start();
    stay_out(2s);
    world->heal();
    for (const ReplicaId id : {d, e}) node(id).start();
    await_all_ready();
    expect_its_time_left(error);
  }
}

TEST_P(ClockSteps, WhoseOnlySurvivorIsDeafEndNoHold) {
  hold();
  wait(1s);
  for (const ReplicaId id : {a, b, c, d}) {
    node(id).reboot();
    world->fabric().cut(node(id).ip(), node(e).ip());
  }
  set_clocks(world->all(), 1h);
  stay_out(3s);
  for (const ReplicaId id : {a, b, c, d}) node(id).start();
  leader_among({a, b, c, d});
  expect_its_time_left(1h);
}

TEST_P(ClockSteps, AreNotCountedAgainOnTheReturnOfOneThatWasStopped) {
  hold();
  wait(1s);
  for (const ReplicaId id : {d, e}) node(id).kill();
  set_clocks(world->all(), 10s);
  wait(1s);
  expect_its_time_left(10s);
  for (const ReplicaId id : {a, b, c}) node(id).reboot();
  stay_out(30s);
  for (const ReplicaId id : world->all()) node(id).start();
  await_all_ready();
  expect_its_time_left(10s);
}

TEST_P(ClockSteps, ThatOneHasMissedDoNotSpoilTheNext) {
  hold();
  Duration error{};
  for (const Duration second : {1h, 0h, -1h}) {
    wait(10s);
    node(e).kill();
    set_clocks(world->all(), error -= 1h);
    wait(10s);
    for (const ReplicaId id : world->all()) node(id).kill();
    set_clocks(world->all(), error += second);
    stay_out(0s);
    for (const ReplicaId id : world->all()) node(id).start();
    await_all_ready();
    expect_its_time_left(error);
  }
}

TEST_P(ClockSteps, BackWhileAllAreStoppedGiveAHoldOnlyTheOutage) {
  hold();
  Duration error{};
  for (const Duration idle : {0s, 15s}) {
    wait(idle);
    for (const ReplicaId id : world->all()) node(id).kill();
    set_clocks(world->all(), error -= 1h);
    stay_out(20s);
    for (const ReplicaId id : world->all()) node(id).start();
    await_all_ready();
    expect_its_time_left(error);
  }
}

TEST_P(ClockSteps, BackThatAnOutageOutlastsGiveAHoldOnlyTheOutage) {
  hold();
  Duration error{};
  for (const Duration step : {8s, 27s, 33s}) {
    wait(step / 4);
    for (const ReplicaId id : world->all()) node(id).kill();
    set_clocks(world->all(), error -= step);
    stay_out(30s);
    for (const ReplicaId id : world->all()) node(id).start();
    await_all_ready();
    expect_its_time_left(error);
    // No later leader counts it again.
    for (const ReplicaId id : world->all()) node(id).kill();
    stay_out(0s);
    for (const ReplicaId id : world->all()) node(id).start();
    await_all_ready();
    expect_its_time_left(error);
  }
}

TEST_P(ClockSteps, BackEndNoHoldWhateverKindOfOutageOutlastsThem) {
  hold();
  Duration error{};
  const auto outage = [&](Duration step, const std::function<void()>& begin) {
    steer_to(a);
    expect_its_time_left(error);
    begin();
    stay_out(1s);
    set_clocks(world->all(), error -= step);
    stay_out(13s);
    world->heal();
    await_all_ready();
    expect_its_time_left(error);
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

TEST_P(ClockSteps, BackThatALeaderSawLongBeforeItCouldLeadEndNoHold) {
  setup.replicas = 3;
  hold();
  Duration error{};
  for (int round = 0; round < 4; ++round) {
    steer_to(a);
    expect_its_time_left(error);
    for (const ReplicaId deaf : {b, c}) {
      for (const ReplicaId id : world->all_but({deaf})) {
        world->fabric().cut(node(id).ip(), node(deaf).ip());
      }
    }
    stay_out(2s);
    set_clocks(world->all(), error -= 12s);
    stay_out(15s);
    world->heal();
    await_all_ready();
    expect_its_time_left(error);
  }
}

TEST_P(ClockSteps, AreNotShortenedByOneThatStoppedALittleEarlier) {
  hold();
  Duration error{};
  for (const Duration step : std::initializer_list<Duration>{9s, 1h}) {
    wait(1s);
    node(e).kill();
    wait(4400ms);
    expect_its_time_left(error);
    for (const ReplicaId id : world->all()) node(id).kill();
    set_clocks(world->all(), error += step);
    stay_out(0s);
    for (const ReplicaId id : world->all()) node(id).start();
    await_all_ready();
    expect_its_time_left(error);
  }
}

TEST_P(ClockSteps, BackInAShortPauseOfMostGiveAHoldOnlyThePause) {
  hold();
  wait(1s);
  for (const ReplicaId id : {a, b, c, d}) node(id).pause();
  stay_out(1s);
  set_clocks(world->all(), -13s);
  stay_out(2100ms);
  for (const ReplicaId id : {a, b}) node(id).resume();
  wait(3s);
  expect_its_time_left(-13s);
}

TEST_P(ClockSteps, BackAreNotShrunkByTheLongRoundTripOfAPeerThatWakes) {
  hold();
  wait(1s);
  for (const ReplicaId id : {b, e}) node(id).pause();
  wait(100ms);
  for (const ReplicaId id : {b, d}) world->isolate(id);
  stay_out(2s);
  set_clocks(world->all(), -1h);
  stay_out(600ms);
  node(b).resume();
  wait(700ms);
  node(e).resume();
  wait(700ms);
  world->heal();
  await_all_ready();
  expect_its_time_left(-1h);
}

TEST_P(ClockSteps, BackWhileAMajorityRebootsGiveAHoldOnlyTheOutage) {
  hold();
  wait(1s);
  for (const ReplicaId id : {a, b}) node(id).kill();
  for (const ReplicaId id : {c, d, e}) node(id).reboot();
  set_clocks(world->all(), -10s);
  stay_out(30s);
  for (const ReplicaId id : world->all()) node(id).start();
  await_all_ready();
  expect_its_time_left(-10s);
}

TEST_P(ClockSteps, WhileAllButALongAbsentOneRebootCostAHoldNothing) {
  hold();
  wait(1s);
  node(e).kill();
  wait(20s);
  expect_its_time_left(0s);
  for (const ReplicaId id : {a, b, c, d}) node(id).reboot();
  set_clocks(world->all(), 1h);
  stay_out(0s);
  node(e).start();
  for (const ReplicaId id : {a, b, c, d}) node(id).start();
  await_all_ready();
  expect_its_time_left(1h);
}

TEST_P(ClockSteps, WhileEveryMachineRebootsCostAHoldNothing) {
  hold();
  for (const ReplicaId id : world->all()) node(id).reboot();
  set_clocks(world->all(), 1h);
  stay_out(0s);
  for (const ReplicaId id : world->all()) node(id).start();
  await_all_ready();
  expect_its_time_left(1h);
}

TEST_P(ClockSteps, AreNotNeededForAHoldToOutliveAPauseOrAnOutage) {
  hold();
  for (const World::Places& places : {World::Places{a}, World::Places{b, c, d}, world->all()}) {
    for (const ReplicaId id : places) node(id).pause();
    places.size() > 2 ? stay_out(12s) : wait(12s);
    for (const ReplicaId id : places) node(id).resume();
    await_all_ready();
    expect_its_time_left(0s);
    for (const ReplicaId id : places) node(id).kill();
    places.size() > 2 ? stay_out(12s) : wait(12s);
    for (const ReplicaId id : places) node(id).start();
    await_all_ready();
    expect_its_time_left(0s);
  }
}

TEST_P(ClockSteps, AreNotMadeOfStatusesThatHadStoppedEchoingAPausedReplica) {
  hold();
  for (const ReplicaId sleeper : {b, c, e}) {
    steer_to(a);
    node(sleeper).pause();
    wait(1500ms);
    for (const ReplicaId id : world->all_but({sleeper})) node(id).kill();
    stay_out(12s);
    node(sleeper).resume();
    wait(100ms);
    for (const ReplicaId id : world->all_but({sleeper})) node(id).start();
    await_all_ready();
    expect_its_time_left(0s);
  }
}

TEST_P(ClockSteps, BackTwiceAsAnOutageBeginsGiveAHoldOnlyTheOutage) {
  hold();
  wait(1s);
  set_clocks({a, b}, -8s);
  wait(1s);
  set_clocks(world->all(), -8s);
  for (const ReplicaId id : world->all()) world->isolate(id);
  stay_out(1s);
  set_clocks(world->all(), -22s);
  stay_out(6500ms);
  for (const ReplicaId id : {a, c, e}) node(id).kill();
  stay_out(2s);
  world->fabric().mend_all();
  stay_out(7s);
  world->heal();
  await_all_ready();
  expect_its_time_left(-22s);
}

TEST_P(ClockSteps, ForwardAfterACrashThatFollowedOneBackCostAHoldNothing) {
  hold();
  Duration error{};
  for (const Duration lives : {10ms, 40ms, 60ms, 90ms}) {
    wait(1s);
    set_clocks(world->all(), error -= 1h);
    wait(lives);
    for (const ReplicaId id : world->all()) node(id).kill();
    set_clocks(world->all(), error += 1min);
    stay_out(2s);
    for (const ReplicaId id : world->all()) node(id).start();
    await_all_ready();
    expect_its_time_left(error);
  }
}

class HoldTime : public ClockSteps {
 protected:
  // No entry may commit that is made after `fault` has begun. Returns by how much the hold has
  // aged.
  Duration ageing_in(const std::function<void()>& fault) {
    wait(2s);
    const Duration gain = true_gain();
    const Instant began = world->now();
    fault();
    EXPECT_LE(world->oracle().created(world->oracle().applied()), began);
    const Duration silence = world->now() - began;
    world->heal();
    await_all_ready();
    return silence - (true_gain() - gain);
  }
  // The leader restarts in a cut of the network. As soon as one has won, the others' disks hang.
  void elect_and_hang(Duration cut, Duration hang) {
    const ReplicaId last = leader_among(world->all());
    node(last).kill();
    for (const ReplicaId id : world->all()) world->isolate(id);
    node(last).start();
    wait(cut);
    world->fabric().mend_all();
    for (const ReplicaId id : world->all_but({leader_among(world->all())}))
      node(id).paces().log.hung = true;
    wait(hang);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, HoldTime, kScriptSeeds);

TEST_P(HoldTime, IsLoggedEverySecondWhileAHoldIsLiveAndNotOtherwise) {
  hold();
  for (const ReplicaId leader : {a, b}) {
    steer_to(leader);
    wait(100ms);
    for (int second = 0; second < 10; ++second) {
      const Index before = report(leader).last;
      wait(1s);
      EXPECT_GT(report(leader).last, before);
      EXPECT_LE(report(leader).last, before + 2);
    }
  }
  expect_its_time_left(0s);
  EXPECT_EQ(status_of(send(api::Purchase{hold_})), api::Status::kOk);
  wait(100ms);
  const Index last = report(b).last;
  wait(20s);
  EXPECT_EQ(report(b).last, last);
}

TEST_P(HoldTime, FollowsOneRuleBeforeAndAfterTheSwitch) {
  setup.format = kOldestFormat;
  hold();
  for (const Duration error : {1h, 2h}) {
    if (error == 2h) world->switch_format();
    wait(20s);
    for (const ReplicaId id : world->all()) node(id).reboot();
    set_clocks(world->all(), error);
    stay_out(20s);
    world->heal();
    await_all_ready();
    expect_its_time_left(error);
  }
}

TEST_P(HoldTime, PassesInAGroupWhoseCommitsTakeSeconds) {
  hold();
  for (const ReplicaId id : world->all())
    node(id).paces().least_sync = node(id).paces().most_sync = 2s;
  // The first commits need several syncs each. Over 5 s without one is an outage.
  const Instant end = world->now() + 60s;
  Duration out{};
  while (world->now() < end) {
    const Index commit = report(a).commit;
    const Duration took = until(
        "a commit", [&] { return report(a).commit > commit; }, 7s);
    if (took > 5s) out += took;
  }
  EXPECT_LT(out, 13s);
  latest_ += out;
  world->heal();
  wait(10s);
  expect_its_time_left(0s);
}

TEST_P(HoldTime, PassesInFullWhileNoCommitTakes5s) {
  hold();
  for (const Duration sync : {500ms, 1000ms, 1500ms}) {
    for (const ReplicaId id : world->all())
      node(id).paces().least_sync = node(id).paces().most_sync = sync;
    wait(30s);
  }
  world->heal();
  wait(10s);
  expect_its_time_left(0s);
}

TEST_P(HoldTime, StandsStillWhileAMajoritysDisksHang) {
  hold();
  for (const ReplicaId id : {c, d, e}) node(id).paces().log.hung = true;
  wait(1s);
  stay_out(60s);
  world->heal();
  await_all_ready();
  expect_its_time_left(0s);
}

TEST_P(HoldTime, StandsStillInAHangOfAnyLengthWhateverIsAskedMeanwhile) {
  hold();
  for (const Duration hang : {5200ms, 7000ms, 10'000ms, 30'000ms}) {
    for (const int reads : {0, 5, 50}) {
      SCOPED_TRACE(fmt::format("{} reads in {} ms", reads, hang / 1ms));
      steer_to(a);
      wait(2s);
      expect_its_time_left(0s);
      for (const ReplicaId id : {c, d, e}) node(id).paces().log.hung = true;
      // The leader logs the time until an entry has waited for most of a second.
      earliest_ -= 1s;
      for (int sent = 0; sent < reads; ++sent)
        world->scheduler().after(hang * sent / reads, [this] { send(api::ReadAvailability{}); });
      stay_out(hang);
      world->heal();
      await_all_ready();
      expect_its_time_left(0s);
    }
  }
}

TEST_P(HoldTime, StandsStillInAHangThatANewLeaderEnds) {
  hold();
  load(100);
  for (const bool hands_over : {false, true}) {
    steer_to(a);
    wait(1s);
    expect_its_time_left(0s);
    for (const ReplicaId id : {c, d, e}) node(id).paces().log.hung = true;
    earliest_ -= 1s;  // As above.
    stay_out(2s);
    hands_over ? node(a).tell([&](replica::Replica& replica) { replica.hand_over(b); })
               : node(a).kill();
    stay_out(3200ms);
    world->heal();
    await_all_ready();
    expect_its_time_left(0s);
  }
}

TEST_P(HoldTime, PassesForAtMost5sIfTheNextLeaderCannotCommit) {
  hold();
  for (const double calls_per_s : {0, 100}) {
    if (calls_per_s > 0) load(calls_per_s);
    for (const Duration cut : {1500ms, 3500ms, 4500ms}) {
      for (const Duration hang : {3800ms, 8000ms}) {
        SCOPED_TRACE(fmt::format("a cut of {} ms, and a hang of {}", cut / 1ms, hang / 1ms));
        EXPECT_LT(ageing_in([&] { elect_and_hang(cut, hang); }) / 1ms, 5100);
      }
    }
  }
}

// Its followers work out for themselves that its last entries have committed.
TEST_P(HoldTime, StandsStillInAHangWhoseLeaderDiesJustAsItEnds) {
  hold();
  load(100);
  // After slow commits a leader orders for longest.
  for (const ReplicaId id : world->all())
    node(id).paces().least_sync = node(id).paces().most_sync = 1200ms;
  wait(10s);
  const ReplicaId leader = leader_among(world->all());
  for (const ReplicaId id : world->all()) node(id).paces() = {.log = {.hung = true}};
  wait(8s);
  node(leader).kill();
  for (const ReplicaId id : world->all_but({leader})) node(id).paces() = {};
  leader_among(world->all_but({leader}));
  world->heal();
  await_all_ready();
  EXPECT_GT(true_gain() / 1ms, 8000 - 5000);
}

TEST_P(HoldTime, PassesInAShortSilenceUnderTwoLeaders) {
  hold();
  load(100);
  EXPECT_GT(ageing_in([&] { elect_and_hang(2s, 2500ms); }) / 1ms, 4400);
}

TEST_P(HoldTime, PassesForUnder1sIfTheLeaderAfterAnOutageIsSlowToCommit) {
  hold();
  load(100);
  EXPECT_LT(ageing_in([&] { elect_and_hang(6s, 3500ms); }) / 1ms, 1000);
}

// A known issue, so this asserts the loss. Each leader orders calls until it sees that none commit.
TEST_P(HoldTime, StillPassesUnderEachFurtherLeaderThatCannotCommit) {
  hold();
  load(100);
  constexpr int kLeaders = 6;
  const Duration aged = ageing_in([&] {
    for (const ReplicaId id : {b, c, d, e}) world->partition({id}, world->all_but({a, id}));
    world->fabric().set_filter(
        [](const Packet& packet, Address /*to*/) { return is<wire::Append>(packet); });
    for (int count = 0; count < kLeaders; ++count) {
      node(a).kill();
      wait(2500ms);
      node(a).start();
      leader_among({a});
      wait(1s);
    }
  });
  EXPECT_GT(aged / 1ms, 5500);
  EXPECT_LT(aged / 1ms, 5000 + (kLeaders - 1) * 900);
}

// A known issue, so this asserts the gain. No replica had yet saved that the entry was committed.
TEST_P(HoldTime, StillStandsStillInAShortGapAfterACommitThatNobodyRecalls) {
  hold();
  for (int restart = 0; restart < 2; ++restart) {
    const Instant began = world->now();
    for (const ReplicaId id : world->all()) node(id).kill();
    wait(2500ms);
    for (const ReplicaId id : world->all()) node(id).start();
    const Oracle& oracle = world->oracle();
    until("a commit", [&] { return oracle.created(oracle.applied()) > began; });
    ASSERT_LT(world->now(), began + 4s);
  }
  await_all_ready();
  EXPECT_GT(true_gain() / 1ms, 2000);
}

// The clocks go back by a little more than the outage lasts, so log time waits for them while
// commits flow again. The entry that finds them ahead is an ordinary one, whoever logs it.
TEST_P(HoldTime, PassesAtOnceAfterAnOutageThatTheClocksHid) {
  hold();
  load(100);
  const auto deadline = [&] {
    return std::get<api::HoldInfo>(result_of(send(api::ReadHold{hold_}))).deadline;
  };
  const UnixMs first = deadline();
  Duration error{};
  for (const bool leader_dies : {false, true}) {
    for (const ReplicaId id : world->all()) node(id).paces().log.hung = true;
    wait(40ms);
    for (const ReplicaId id : world->all()) node(id).pause();
    set_clocks(world->all(), error -= 8s);
    wait(7s);
    for (const ReplicaId id : world->all()) node(id).paces().log.hung = false;
    for (const ReplicaId id : world->all()) node(id).resume();
    wait(940ms);  // The clocks catch up with the log before a further election could end.
    if (leader_dies) node(leader_among(world->all())).kill();
    wait(3s);
    EXPECT_EQ(deadline(), first) << leader_dies;
  }
}

TEST_P(HoldTime, PassesInAShortHang) {
  hold();
  load(100);
  for (const ReplicaId id : {c, d, e}) node(id).paces().log.hung = true;
  wait(3s);
  world->heal();
  wait(2s);
  expect_its_time_left(0s);
}

TEST_P(HoldTime, PassesInAHangOfJustUnder5s) {
  hold();
  load(100);
  wait(1s);
  for (const ReplicaId id : {c, d, e}) node(id).paces().log.hung = true;
  wait(4600ms);
  world->heal();
  wait(2s);
  expect_its_time_left(0s);
}

TEST_P(HoldTime, PassesInAnElection) {
  hold();
  for (int round = 0; round < 3; ++round) {
    const ReplicaId leader = leader_among(world->all());
    node(leader).kill();
    leader_among(world->all_but({leader}));
    node(leader).start();
    await_all_ready();
  }
  expect_its_time_left(0s);
}

// A known issue, so this asserts the loss. The group cannot tell such clients from idle ones.
TEST_P(HoldTime, PassesWhileNoClientCanReachAGroupThatCommits) {
  hold();
  confine(1, {});
  wait(20s);
  world->heal();
  expect_its_time_left(0s);
}

}  // namespace
}  // namespace tessera::sim
