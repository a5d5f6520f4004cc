// The operator's word that a machine has only rebooted, and when a replica takes it.
#include "sim/rollbacks.h"

namespace tessera::sim {
namespace {

class Vouches : public Rollbacks {
 protected:
  VouchAnswer vouch(ReplicaId id) {
    node(id).vouch();
    until("a final answer", [&] {
      return node(id).vouch_answer().value_or(VouchAnswer::kNotWaiting) != VouchAnswer::kNotWaiting;
    });
    return node(id).vouch_answer().value();
  }
  void reboot_and_start(const World::Places& places) {
    for (const ReplicaId id : places) node(id).reboot();
    for (const ReplicaId id : places) node(id).start();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Vouches, script_seeds(6));

TEST_P(Vouches, AreNeedlessWhileTheWitnessesRun) {
  start();
  EXPECT_EQ(vouch(c), VouchAnswer::kNeedless);
  reboot_and_start({c});
  EXPECT_EQ(vouch(c), VouchAnswer::kNeedless);
  EXPECT_FALSE(reached("a vouch stands in for witnesses"));
}

// A still leads, but can commit nothing without C.
TEST_P(Vouches, AreTakenBesideALeaderWhoseMajorityHasJustStopped) {
  start();
  buy_the_seats();
  for (const ReplicaId id : {d, e}) node(id).kill();
  reboot_and_start({c});
  ASSERT_TRUE(node(a).leads());
  EXPECT_EQ(vouch(c), VouchAnswer::kTaken);
  EXPECT_FALSE(seats_are_free());
}

TEST_P(Vouches, OutlastARestartButNotAReboot) {
  start();
  buy_the_seats();
  for (const ReplicaId id : {d, e}) node(id).kill();
  reboot_and_start({a, b, c});
  for (const ReplicaId id : {a, b}) EXPECT_EQ(vouch(id), VouchAnswer::kTaken);
  node(a).cut_power();
  node(a).start();
  reboot_and_start({b});
  EXPECT_EQ(vouch(c), VouchAnswer::kTaken);
  expect_no_leader_among({a, b, c});
  EXPECT_EQ(vouch(a), VouchAnswer::kNeedless);
  EXPECT_EQ(vouch(b), VouchAnswer::kTaken);
  EXPECT_FALSE(seats_are_free());
}

// The replica remembers that through a restart at which no peer runs to tell it again.
TEST_P(Vouches, AreRefusedForADiskThatAPeerHasShownToBeOld) {
  start();
  steer_to(e);
  const auto roll_back = snapshot_c();
  result_of(send(api::ReadAvailability{}));
  wait(1s);
  for (const ReplicaId id : {a, b}) node(id).kill();
  buy_the_seats();
  roll_back();
  for (const ReplicaId id : {a, b, c}) node(id).start();
  EXPECT_EQ(vouch(c), VouchAnswer::kShort);
  for (const ReplicaId id : {a, b}) node(id).kill();
  reboot_and_start({c});
  EXPECT_EQ(vouch(c), VouchAnswer::kShort);
  start_all();
  EXPECT_FALSE(seats_are_free());
}

TEST_P(Vouches, FallWhenAPeerThatComesLaterShowsThat) {
  start();
  steer_to(e);
  const auto roll_back = snapshot_c();
  result_of(send(api::ReadAvailability{}));
  wait(1s);
  for (const ReplicaId id : {a, b}) node(id).kill();
  buy_the_seats();
  roll_back();
  node(c).start();
  EXPECT_EQ(vouch(c), VouchAnswer::kTaken);
  for (const ReplicaId id : {a, b}) node(id).start();
  expect_no_leader_among({a, b, c});
  start_all();
  EXPECT_FALSE(seats_are_free());
}

}  // namespace
}  // namespace tessera::sim
