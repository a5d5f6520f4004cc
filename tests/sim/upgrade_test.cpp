// The switch from the previous release's format, and the races around it.
#include "sim/cluster/move_seed.h"
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class Upgrade : public Scenario {
 protected:
  static uint8_t first_format() {
    const std::string_view suite =
        testing::UnitTest::GetInstance()->current_test_info()->test_suite_name();
    if (suite.find("FromFormat3") != std::string_view::npos) return 3;
    return suite.find("FromFormat4") != std::string_view::npos ? 4 : kPreviousFormat;
  }
  void SetUp() override {
    setup.format = first_format();
    setup.settings.retained_bytes = 8 * kKiB;
    start();
    load(300);
  }

  void checkpoint_all() {
    wait(300ms);
    for (const ReplicaId id : world->all())
      node(id).tell([](auto& replica) { replica.checkpoint([] {}); });
    wait(300ms);
  }
  bool all_have(uint8_t replica::Report::*field, uint8_t format) {
    return std::ranges::all_of(world->all(),
                               [&](ReplicaId id) { return report(id).*field == format; });
  }
  void await_all_switched() {
    until(
        "every replica's switch", [&] { return all_have(&replica::Report::format, kLogFormat); },
        10s);
    await_all_ready();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Upgrade, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(SeedsFromFormat3, Upgrade, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(SeedsFromFormat4, Upgrade, kScriptSeeds);

TEST_P(Upgrade, NeitherRestartsNorAWipedReplicaChangeTheFormat) {
  for (const uint8_t format : {first_format(), kLogFormat}) {
    if (format == kLogFormat) world->switch_format();
    checkpoint_all();
    node(b).wipe();
    node(b).start();
    await_all_ready();
    for (const ReplicaId id : world->all()) node(id).cut_power();
    world->heal();
    await_all_ready();
    EXPECT_TRUE(all_have(&replica::Report::format, format));
    EXPECT_TRUE(all_have(&replica::Report::pledged, format));
  }
}

class UpgradeFromFormat3 : public Upgrade {};
INSTANTIATE_TEST_SUITE_P(Seeds, UpgradeFromFormat3, kScriptSeeds);

TEST_P(UpgradeFromFormat3, ThePreviousReleasesSwitchLeavesTheWayBackToIt) {
  node(e).install(kPreviousFormat);
  await_all_ready();
  node(e).pledge(kPreviousFormat);
  until(
      "the first switch", [&] { return all_have(&replica::Report::format, kPreviousFormat); }, 10s);
  EXPECT_TRUE(all_have(&replica::Report::pledged, kPreviousFormat));
  node(e).install(kLogFormat);
  world->switch_format();
  await_all_switched();
}

TEST_P(Upgrade, TheSwitchWaitsForAMemberThatIsDown) {
  node(e).kill();
  node(b).pledge(kLogFormat);
  wait(2s);
  EXPECT_EQ(report(a).pledged, kLogFormat);
  EXPECT_EQ(report(a).format, first_format());
  world->expect_progress();
  node(e).start();
  await_all_switched();
  EXPECT_TRUE(reached("format switched"));
}

TEST_P(Upgrade, AMemberThatGoesBackJustAsTheSwitchIsAskedForHoldsItUpAndStillCounts) {
  node(a).pledge(kLogFormat);
  node(e).install(kPreviousFormat);
  wait(1s);
  EXPECT_TRUE(all_have(&replica::Report::format, first_format()));
  for (const ReplicaId id : {a, b}) node(id).kill();
  world->expect_progress();
  node(e).install(kLogFormat);
  world->heal();
  await_all_switched();
}

TEST_P(Upgrade, ASwitchThatWasNeverCommittedIsTruncated) {
  world->fabric().set_filter([&](const Packet& packet, Address /*to*/) {
    return reached("format switched") && packet.from.ip == node(a).ip();
  });
  node(a).pledge(kLogFormat);
  until("the leader's switch", [] { return reached("format switched"); });
  world->isolate(a);
  world->fabric().set_filter({});
  node(e).wipe();
  node(e).install(kPreviousFormat);
  node(e).start();
  world->expect_progress();
  world->heal();
  await_all_ready();
  steer_to(a);
  world->expect_progress();
  EXPECT_TRUE(all_have(&replica::Report::format, first_format()));
  node(e).install(kLogFormat);
  await_all_switched();
}

TEST_P(Upgrade, ThePreviousReleaseOnAnEmptyDiskGetsNothingAfterTheSwitch) {
  world->switch_format();
  checkpoint_all();
  node(e).wipe();
  node(e).install(kPreviousFormat);
  node(e).start();
  wait(1s);
  EXPECT_EQ(report(e).last, Index{});
  EXPECT_EQ(report(a).membership.since, Index{});
  world->expect_progress();
  node(e).install(kLogFormat);
  await_all_switched();
  EXPECT_GT(report(e).counters.snapshots_installed, 0);
}

TEST(UpgradeSeeds, PassWithMixedReleases) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    const Hardship hardship{
        .slow_snapshots = seed % 4 == 1 ? 5s : 0s, .rollbacks = seed % 4 == 0, .upgrade = true};
    EXPECT_EQ(run_seed(seed, 0, hardship).violation, std::nullopt) << "seed " << seed;
  }
}

TEST(UpgradeSeeds, PassThoughTheSwitchIsAskedForBeforeTheFirstEntry) {
  for (const uint64_t seed : {795, 1202, 1386}) {
    for (const uint8_t format : {3, 4, 5}) {
      EXPECT_EQ(run_seed(seed, 0, {.upgrade = true, .from_format = format}).violation, std::nullopt)
          << "seed " << seed << " from format " << int{format};
    }
  }
}

TEST(UpgradeSeeds, PassWhileEventsMove) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    EXPECT_EQ(run_move_seed(seed, 0, Plot::kUpgrade).violation, std::nullopt) << "seed " << seed;
  }
}

// The even seeds of the tests above begin in the previous release's format, and the odd ones in 3.
class EvenUpgradeSeeds : public testing::TestWithParam<int> {
 protected:
  uint8_t format_ = GetParam();
};
INSTANTIATE_TEST_SUITE_P(FromFormat, EvenUpgradeSeeds, testing::Values(3, 4));

TEST_P(EvenUpgradeSeeds, Pass) {
  for (uint64_t seed = 2; seed <= 60; seed += 2) {
    const Hardship hardship{.rollbacks = seed % 4 == 0, .upgrade = true, .from_format = format_};
    EXPECT_EQ(run_seed(seed, 0, hardship).violation, std::nullopt) << "seed " << seed;
  }
}

TEST_P(EvenUpgradeSeeds, PassWhileEventsMove) {
  for (uint64_t seed = 2; seed <= 40; seed += 2) {
    EXPECT_EQ(run_move_seed(seed, 0, Plot::kUpgrade, format_).violation, std::nullopt)
        << "seed " << seed;
  }
}

}  // namespace
}  // namespace tessera::sim
