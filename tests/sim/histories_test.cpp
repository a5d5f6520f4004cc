// Two histories or two states that meet late, or with few replicas to judge them.
#include "sim/rollbacks.h"

namespace tessera::sim {
namespace {

class Histories : public Rollbacks {
 protected:
  // C, D and E sell. C is then rolled back and vouched for, and goes on with A and B.
  void lose_a_sale() {
    start();
    steer_to(e);
    const auto roll_back = snapshot_c();
    for (const ReplicaId id : {a, b}) node(id).kill();
    buy_the_seats();
    wait(200ms);
    roll_back();
    world->oracle().expect_divergence();
    node(c).vouch();
    for (const ReplicaId id : {a, b, c}) node(id).start();
    ASSERT_TRUE(seats_are_free());
  }

  bool stopped(ReplicaId id) { return !report(id).diverged.empty(); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Histories, kScriptSeeds);

TEST_P(Histories, ThatDifferStopTheRestThoughTheFirstTwoWereRestarted) {
  lose_a_sale();
  wait(200ms);
  for (const ReplicaId id : {b, c}) node(id).kill();
  node(d).start();
  until("two stops", [&] { return stopped(a) && stopped(d); });
  for (const ReplicaId id : {a, d}) node(id).kill();
  wait(100ms);
  for (const ReplicaId id : {a, d, b, c}) node(id).start();
  until("the other stops", [&] { return stopped(b) && stopped(c); });
  world.reset();
}

// A leader that is restored with its memory logs other entries under the era of those that it lost.
TEST_P(Histories, OfOneEraAreToldApartByItsLastEntries) {
  start();
  const auto history = [&] {
    std::optional<CheckpointMeta> found;
    node(b).tell([&](replica::Replica& replica) { found = replica.history(); });
    until("its turn", [&] { return found.has_value(); });
    return decode_meta(encode_meta(*found)).value();
  };
  std::vector<CheckpointMeta> points;
  for (int entry = 0; entry < 100; ++entry) {
    result_of(send(api::ReadAvailability{}));
    points.push_back(history());
  }
  for (const ReplicaId leader : {c, d, e}) steer_to(leader);
  wait(100ms);
  const CheckpointMeta later = history();
  for (const CheckpointMeta& point : points) {
    const Chain other{point.chain.era, point.chain.hash + 1};
    EXPECT_TRUE(later.includes(point.index, point.chain) && !later.includes(point.index, other));
    EXPECT_TRUE(later.excludes(point.index, other) && !later.excludes(point.index, point.chain));
  }
}

TEST_P(Histories, ATieOfStatesAnswersNothingAndBlamesNobody) {
  setup.replicas = 3;
  start();
  world->oracle().expect_divergence();
  node(c).kill();
  const auto [damaged, sound] = GetParam() % 2 == 0 ? std::pair(a, b) : std::pair(b, a);
  node(damaged).machine().skip_next_write();
  hold_the_seats();
  wait(300ms);
  const Attempt& later = hold_the_seats();
  wait(2s);
  EXPECT_FALSE(later.answered());
  EXPECT_FALSE(stopped(a) || stopped(b));
  node(c).start();
  until("a stop", [this, id = damaged] { return stopped(id); });
  EXPECT_FALSE(seats_are_free());
  EXPECT_FALSE(stopped(sound) || stopped(c));
  world.reset();
}

// A known issue: no answer waits for a second replica to apply its request.
TEST_P(Histories, AFaultInMemoryStillGivesOneWrongAnswer) {
  setup.settings.spread = Spread::kLeader;  // So the leader is the one to answer.
  start();
  world->oracle().expect_divergence();
  node(a).machine().skip_next_write();
  EXPECT_FALSE(seats_are_free());
  world.reset();
}

}  // namespace
}  // namespace tessera::sim
