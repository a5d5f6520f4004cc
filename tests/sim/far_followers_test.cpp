// The longest paths that the manual allows, to two followers that the majority then needs.
#include <fmt/format.h>

#include "sim/failover.h"

namespace tessera::sim {
namespace {

class FarFollowers : public Failover {
 protected:
  void start_with_two_far_away() {
    start_under_load(
        {.calls_per_s = 8000, .least_payload_bytes = 1000, .most_payload_bytes = 1000});
    set_delay(240ms);
  }

  void set_delay(Duration delay) {
    if (ended) return;
    for (const ReplicaId id : {d, e}) world->fabric().move_away(node(id).ip(), delay);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, FarFollowers, kScriptSeeds);

TEST_P(FarFollowers, MakeTheMajorityAfterAPowerCutOfAll) {
  start_with_two_far_away();
  wait(3s);
  for (const ReplicaId id : world->all()) node(id).cut_power();
  wait(300ms);
  for (const ReplicaId id : {b, d, e}) world->revive(id);
  expect_answers_to_resume();
}

TEST_P(FarFollowers, WakeAsTheLeaderDies) {
  start_with_two_far_away();
  for (const ReplicaId id : {d, e}) node(id).pause();
  wait(6s);
  node(a).kill();
  for (const ReplicaId id : {d, e}) node(id).resume();
  expect_answers_to_resume();
  EXPECT_TRUE(reached("entries follow a foothold unasked"));
}

TEST_P(FarFollowers, MakeTheMajorityWhenTwoDie) {
  start_with_two_far_away();
  wait(Random(GetParam()).between(0ms, 4s));
  for (const ReplicaId id : {a, b}) node(id).kill();
  expect_answers_to_resume();
}

TEST_P(FarFollowers, MakeTheMajorityUnderTheSameLeaderWhenTheNearOnesDie) {
  start_with_two_far_away();
  wait(Random(GetParam()).between(1s, 3s));
  const uint64_t elections = total(&Counters::elections);
  for (const ReplicaId id : {b, c}) node(id).kill();
  expect_answers_to_resume();
  EXPECT_LE(total(&Counters::elections), elections);
}

TEST_P(FarFollowers, AreNotWaitedForByALeaderThatANearMajorityCanReplace) {
  start_under_load({.calls_per_s = 8000, .least_payload_bytes = 1000, .most_payload_bytes = 1000});
  world->fabric().move_away(node(e).ip(), 250ms);
  node(e).kill();
  wait(4s);
  node(e).start();
  wait(2s);
  for (const ReplicaId id : {b, c}) {
    world->fabric().cut(node(a).ip(), node(id).ip());
    if (GetParam() % 2 == 0) world->fabric().cut(node(id).ip(), node(a).ip());
  }
  const Term term = report(a).term;
  wait(2200ms);
  EXPECT_GT(report(d).term, term);
  EXPECT_NE(world->leader().value_or(a), a);
}

TEST_P(FarFollowers, WhosePathsKeepChangingMakeTheMajorityWhenTwoDie) {
  start_with_two_far_away();
  Random draw(GetParam());
  const bool rises = draw.chance(0.5);
  for (Duration at{}; at < 8s; at += rises ? 20ms : draw.between(200ms, 1s)) {
    const Duration delay = rises ? std::min<Duration>(at * 6 / 100, 240ms)
                                 : draw.one_of<Duration>({0ms, 60ms, 168ms, 240ms});
    world->scheduler().after(at, [this, delay] { set_delay(delay); });
  }
  wait(draw.between(1s, 4s));
  for (const ReplicaId id : {a, b}) node(id).kill();
  expect_answers_to_resume();
}

class FarSite : public Failover {
 protected:
  void restart_both(Duration distance) {
    start();
    for (const ReplicaId id : {d, e}) {
      world->fabric().move_away(node(id).ip(), distance);
      world->fabric().add_to_site(node(id).ip());
    }
    load(2500);
    wait(2s);
    for (const ReplicaId id : {d, e}) node(id).kill();
    wait(4s);
    for (const ReplicaId id : {d, e}) node(id).start();
  }

  // Of the paths between the leader and its near followers, while the far ones lag.
  Duration silence_after_a_cut(bool to_leader, bool from_leader) {
    restart_both(240ms);
    wait(1500ms);
    const Instant cut = world->now();
    for (const ReplicaId id : {b, c}) {
      if (to_leader) world->fabric().cut(node(id).ip(), node(a).ip());
      if (from_leader) world->fabric().cut(node(a).ip(), node(id).ip());
    }
    wait(7s);
    return longest_silence(cut);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, FarSite, kScriptSeeds);

TEST_P(FarSite, CatchesUpUnderLoad) {
  restart_both(Random(GetParam()).one_of<Duration>({75ms, 150ms, 240ms}));
  wait(2s);
  until(
      "catching up", [&] { return report(d).ready && report(e).ready; }, 8s);
  for (int look = 0; look < 50; ++look) {
    wait(100ms);
    ASSERT_FALSE(report(d).catching_up || report(e).catching_up);
  }
}

TEST_P(FarSite, IsWaitedForByALeaderThatIsCutOffFromTheNearOnes) {
  EXPECT_LT(silence_after_a_cut(true, GetParam() % 2 == 0), 3s);
}

using FarSiteUnheard = FarSite;
INSTANTIATE_TEST_SUITE_P(Seeds, FarSiteUnheard, script_seeds(3, {47}));

TEST_P(FarSiteUnheard, AnswersResumeWhenTheNearOnesCannotHearTheLeader) {
  EXPECT_LT(silence_after_a_cut(false, true), 3s);
}

TEST_P(FarSiteUnheard, ALeaderWaitsForLaggardsThatHaveOnlyJustInstalled) {
  setup.settings.retained_bytes = 8 * kKiB;
  restart_both(240ms);
  load(100);
  const auto far = [&](auto test) { return test(report(d)) && test(report(e)); };
  for (const ReplicaId id : {d, e}) node(id).paces().state.hung = true;
  wait(1500ms);
  for (const ReplicaId id : {b, c}) world->fabric().cut(node(a).ip(), node(id).ip());
  until(
      "footholds", [&] { return far([](const auto& one) { return one.hollow(); }); }, 10s);
  const Term term = report(a).term;
  // Each ends its own checkpoint, and then gets as far as its install.
  for (const ReplicaId id : {d, e}) node(id).paces().state.hung = false;
  wait(100ms);
  for (const ReplicaId id : {d, e}) node(id).paces().apply.hung = true;
  const auto installs = [](const auto& one) {
    return one.headway.stage == Headway::Stage::kInstall;
  };
  until(
      "installs", [&] { return far(installs); }, 20s);
  // Commits stall as they do when hollow logs are full, until just after the leader hears of that.
  for (const ReplicaId id : {d, e}) node(id).paces().log.hung = true;
  for (Index seen{}; std::exchange(seen, report(a).commit) != report(a).commit;) wait(500ms);
  wait(900ms);
  for (const ReplicaId id : {d, e}) node(id).paces().apply.hung = false;
  until("the installs' end", [&] { return far([](const auto& one) { return !one.hollow(); }); });
  wait(100ms);
  for (const ReplicaId id : {d, e}) node(id).paces().log.hung = false;
  const Index stalled = report(a).commit;
  until("a commit", [&] { return report(a).commit > stalled || !node(a).leads(); });
  EXPECT_TRUE(node(a).leads());
  EXPECT_EQ(report(a).term, term);
}

}  // namespace
}  // namespace tessera::sim
