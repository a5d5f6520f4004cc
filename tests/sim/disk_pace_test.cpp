// Logs whose disks have a rate.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class TimedDisks : public Scenario {
 protected:
  static constexpr uint64_t kLoadBytesPerS = 16'000'000;

  void start_with(uint64_t disk_bytes_per_s) {
    setup.clients = 4;
    setup.settings = {.copies = Copies::kAll, .log_bytes = 64 * kMiB};
    start();
    steer_to(0);  // It begins its checkpoints last, so its log gets the fullest.
    std::tie(a, b, c, d, e) = std::tuple(0, 1, 2, 3, 4);
    for (const ReplicaId id : world->all()) node(id).paces().log_bytes_per_s = disk_bytes_per_s;
    world->clients().set_load({.calls_per_s = kLoadBytesPerS / 16'000.0,
                               .least_payload_bytes = 16'000,
                               .most_payload_bytes = 16'000,
                               .patience = 5s,
                               .most_open = 12'000});
  }

  void hiccup(Duration length) {
    for (const ReplicaId id : world->all()) node(id).paces().log.hung = true;
    wait(length);
    for (const ReplicaId id : world->all()) node(id).paces().log.hung = false;
  }

  size_t shed() {
    return std::ranges::count(world->clients().history(), channel::Ending::kShed, &Attempt::ending);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, TimedDisks, script_seeds(2));

TEST_P(TimedDisks, HiccupsCutNoWindowAndShedNothing) {
  start_with(kLoadBytesPerS * 3 / 2);
  wait(500ms);
  const auto cuts = reached_marks()["window cut"];
  for (int round = 0; round < 60; ++round) {
    hiccup(world->random().between(40ms, 60ms));
    wait(250ms);
  }
  EXPECT_EQ(reached_marks()["window cut"], cuts);
  EXPECT_EQ(shed(), 0);
}

// It asserts the miss. These would end in time without the log's rests, which delay the calls.
TEST_P(TimedDisks, LongCheckpointsAreExpectedToDelayCalls) {
  start_with(kLoadBytesPerS * 5 / 4);
  for (const ReplicaId id : world->all()) node(id).paces().state = {1700ms, 1700ms};
  wait(500ms);
  const Instant began = world->now();
  until(
      "a log that is filling up", [&] { return node(0).log_bytes() > 48 * kMiB; }, 5s);
  until("the checkpoints", [&] { return total(&Counters::checkpoints) >= 5; });
  wait(300ms);
  EXPECT_GT(percentile(waits_since(began), 99), 30ms);
}

TEST_P(TimedDisks, AnOverloadIsShedAndLeavesAShortBacklog) {
  start_with(kLoadBytesPerS / 2);
  const Term term = report(a).term;
  for (int look = 0; look < 40; ++look) {
    wait(100ms);
    ASSERT_LT(node(b).unsynced_bytes(), 2 * kMiB);
  }
  EXPECT_GT(shed(), 0);
  EXPECT_EQ(report(a).term, term);
}

TEST_P(TimedDisks, ALeaderWhoseDiskAloneStaysSlowHandsOver) {
  start_with(kLoadBytesPerS / 2);
  const Term term = report(a).term;
  wait(3s);
  ASSERT_GT(shed(), 0);
  ASSERT_EQ(report(a).term, term);
  for (const ReplicaId id : {b, c, d, e}) node(id).paces().log_bytes_per_s = 20 * kLoadBytesPerS;
  until(
      "a hand-over", [&] { return report(b).term != term; }, 5s);
}

}  // namespace
}  // namespace tessera::sim
