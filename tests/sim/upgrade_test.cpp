// The switch from the previous release's format, and the races around it.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class Upgrade : public Scenario {
 protected:
  void SetUp() override {
    setup.format = kPreviousFormat;
    start();
    load(300);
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

TEST_P(Upgrade, NeitherRestartsNorAWipedReplicaChangeTheFormat) {
  for (const uint8_t format : {kPreviousFormat, kLogFormat}) {
    if (format == kLogFormat) world->switch_format();
    node(b).wipe();
    node(b).start();
    wait(11s);  // Past a checkpoint.
    for (const ReplicaId id : world->all()) node(id).cut_power();
    world->heal();
    await_all_ready();
    EXPECT_TRUE(all_have(&replica::Report::format, format));
    EXPECT_TRUE(all_have(&replica::Report::pledged, format));
  }
}

TEST_P(Upgrade, TheSwitchWaitsForAMemberThatIsDown) {
  node(e).kill();
  node(b).tell(&replica::Replica::pledge);
  wait(2s);
  EXPECT_EQ(report(a).pledged, kLogFormat);
  EXPECT_EQ(report(a).format, kPreviousFormat);
  world->expect_progress();
  node(e).start();
  await_all_switched();
  EXPECT_TRUE(reached("format switched"));
}

}  // namespace
}  // namespace tessera::sim
