// The seeds that every build runs, and proof that they can fail.
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <regex>
#include <set>
#include <sstream>

#include "sim/cluster/move_seed.h"
#include "sim/harness/hooks.h"

namespace tessera::sim {
namespace {

constexpr uint64_t kFixedSeeds = 300;

// The first group of each match, in any line of the file.
std::set<std::string> matches(const std::filesystem::path& file, const std::regex& pattern) {
  std::set<std::string> found;
  std::ifstream in(file);
  std::smatch match;
  for (std::string line; std::getline(in, line);) {
    if (std::regex_search(line, match, pattern)) found.insert(match[1]);
  }
  return found;
}

std::set<std::string> marks_in_the_source() {
  const std::regex mark(R"re(TESSERA_MARK\("([^"]+)"\))re");
  std::set<std::string> marks;
  for (const auto& file :
       std::filesystem::recursive_directory_iterator(TESSERA_SOURCE_DIR "/src")) {
    if (file.path().extension() == ".cpp") marks.merge(matches(file, mark));
  }
  return marks;
}

void expect_one_pass(uint64_t seed, const Hardship& hardship) {
  const Outcome outcome = run_seed(seed, 0, hardship);
  EXPECT_FALSE(outcome.violation) << "seed " << seed << (hardship.relays ? " --relays" : "")
                                  << (hardship.rollbacks ? " --rollbacks" : "")
                                  << (hardship.host_changes ? " --host-changes" : "")
                                  << (hardship.spills ? " --spills" : "") << ": "
                                  << outcome.violation.value_or("");
}

// Every third seed runs again with relays, and every fourth with rollbacks.
void expect_pass(uint64_t seed, Hardship hardship = {}) {
  expect_one_pass(seed, hardship);
  hardship.relays = seed % 3 == 0;
  hardship.rollbacks = seed % 4 == 0;
  if (hardship.relays || hardship.rollbacks) expect_one_pass(seed, hardship);
}

TEST(Seeds, TheFixedSetPassesAndReachesEveryMark) {
  reached_marks().clear();
  for (uint64_t seed = 1; seed <= kFixedSeeds; ++seed) expect_pass(seed);
  for (uint64_t seed = 1; seed <= kFixedSeeds; ++seed) {
    EXPECT_EQ(run_move_seed(seed).violation, std::nullopt) << "seed " << seed << " with --moves";
  }
  const std::set<std::string> marks = marks_in_the_source();
  ASSERT_FALSE(marks.empty());
  // Too rare for a random run. A script asserts each.
  std::set<std::string> scripted;
  for (const auto& file : std::filesystem::directory_iterator(TESSERA_SOURCE_DIR "/tests/sim")) {
    if (file.path().extension() != ".cpp") continue;
    scripted.merge(matches(file, std::regex(R"re(EXPECT_TRUE\(reached\("([^"]+)")re")));
  }
  for (const std::string& mark : marks) {
    EXPECT_TRUE(reached_marks().contains(mark) || scripted.contains(mark)) << mark;
  }
}

TEST(Seeds, SomePassWithLulls) {
  reached_marks().clear();
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    expect_one_pass(seed, {.rollbacks = seed % 4 == 0, .clocks = seed % 4 == 1, .lulls = true});
  }
  EXPECT_GT(reached_marks()["replica wakes"], 1000);
}

TEST(Seeds, SomePassOnNarrowLinks) {
  for (uint64_t seed = 1; seed <= 30; ++seed) expect_pass(seed, {.narrow_links = true});
  for (const uint64_t seed :
       {600007, 607994, 609112, 609259, 611712, 910896, 2100276, 2102069, 6210079, 8218933}) {
    expect_pass(seed, {.narrow_links = true});
  }
}

TEST(Seeds, SomePassWithStepsOfTheClocksAndOutages) {
  for (uint64_t seed = 1; seed <= 30; ++seed) expect_pass(seed, {.clocks = true});
}

TEST(Seeds, TheFixedSetPassesWithSpills) {
  for (uint64_t seed = 1; seed <= kFixedSeeds / 2; ++seed) expect_pass(seed, {.spills = true});
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    expect_one_pass(seed, {.slow_snapshots = 5s, .spills = true});
  }
}

TEST(Seeds, TheFixedSetPassesWithChangesOfHost) {
  for (uint64_t seed = 4; seed <= kFixedSeeds; seed += 4) {
    expect_one_pass(seed, {.relays = seed % 3 == 0, .rollbacks = true, .host_changes = true});
  }
}

TEST(Seeds, SomePassWithChangesOfHostAroundTheSwitch) {
  const Hardship hardship{.rollbacks = true, .upgrade = true, .host_changes = true};
  for (uint64_t seed = 1; seed <= 40; ++seed) expect_one_pass(seed, hardship);
  expect_one_pass(5060, hardship);
  for (uint64_t seed = 1; seed <= 20; ++seed) expect_pass(seed, {.upgrade = true, .spills = true});
}

// A replica took itself for a voter, and the operator believed it.
TEST(Seeds, ThoseThatMisledTheOperatorPass) {
  for (const uint64_t seed : {18951, 6002752, 6004902}) {
    expect_one_pass(seed, {.rollbacks = true, .host_changes = true});
  }
}

TEST(Seeds, SomePassWithSlowSnapshots) {
  reached_marks().clear();
  for (uint64_t seed = 1; seed <= 60; ++seed) expect_pass(seed, {.slow_snapshots = 5s});
  EXPECT_GT(reached_marks()["foothold taken"], 20);
}

TEST(Seeds, ThoseThatFailedWithSlowSnapshotsPass) {
  for (const uint64_t seed :
       {112,  184,  403,  550,  782,  939,   1273,   1619,    1636,    2167,    2393,
        3357, 3634, 4294, 6612, 9060, 10921, 710262, 2301863, 5302332, 8302931, 8401814})
    expect_pass(seed, {.slow_snapshots = 5s});
}

TEST(Seeds, ThoseThatOnceFailedPass) {
  std::ifstream list(TESSERA_SOURCE_DIR "/tests/sim/failed_seeds.txt");
  ASSERT_TRUE(list.is_open());
  for (std::string line; std::getline(list, line);) {
    std::istringstream seeds(line);  // A comment does not start with a number.
    for (uint64_t seed = 0; seeds >> seed;) expect_pass(seed);
  }
}

TEST(Seeds, ThoseThatFailedWithRelaysOrRollbacksPassWithThem) {
  expect_one_pass(301104, {.relays = true});
  for (const uint64_t seed : {400754, 401383, 403597, 4008720, 4011248}) {
    expect_one_pass(seed, {.rollbacks = true});
  }
}

// A new call waited behind thousands of one-call bodies from an outage.
TEST(Seeds, OneThatFailedOnSlowDisksPasses) { expect_pass(400683, {.slow_syncs = 150ms}); }

// A replaced machine that ran on hid its successor from a replica that was rolled back.
TEST(Seeds, OneThatFailedWithRollbacksPasses) { expect_one_pass(14723, {.rollbacks = true}); }

// So did one that knew later members, from a learner that had rebooted.
TEST(Seeds, OneWhoseLearnerAskedTheOldMachinePasses) {
  expect_one_pass(4100266, {.rollbacks = true});
}

// Only a learner that was gone had the entry that emptied its place.
TEST(Seeds, OneThatWentByAVanishedLearnersMembersPasses) {
  expect_one_pass(603132, {.rollbacks = true});
}

// A witness was wiped once it had been heard, and the replica did not say that it waited.
TEST(Seeds, ThoseThatWaitedInSilencePass) {
  for (const uint64_t seed : {1070, 1647, 1977}) expect_one_pass(seed, {.rollbacks = true});
}

TEST(Seeds, ASeedAlwaysGivesTheSameRun) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    EXPECT_EQ(run_seed(seed).fingerprint, run_seed(seed).fingerprint) << "seed " << seed;
  }
}

// A fixed seed must fail the check that is meant for this bug. Returns the first that does.
uint64_t expect_caught(const std::string& name, std::string_view check,
                       const Hardship& hardship = {}) {
  const PlantedBug bug(name);
  for (uint64_t seed = 1; seed <= kFixedSeeds; ++seed) {
    if (run_seed(seed, 0, hardship).violation.value_or("").starts_with(check)) return seed;
  }
  ADD_FAILURE() << name << " passes the check on " << check;
  return 0;
}

TEST(PlantedBugs, ReplyBeforeSync) { expect_caught("reply_before_sync", "durability"); }
TEST(PlantedBugs, AckWithoutBody) { expect_caught("ack_without_body", "durability"); }
// transfer_test.cpp plants no_transfer_fencing.
TEST(PlantedBugs, NoDuplicateCheck) { expect_caught("no_duplicate_check", "model"); }
TEST(PlantedBugs, GapUnmarked) { expect_caught("gap_unmarked", "model", {.clocks = true}); }
TEST(PlantedBugs, LocalRead) { expect_caught("local_read", "linearizable"); }
TEST(PlantedBugs, NoProbation) { expect_caught("no_probation", "agreement", {.rollbacks = true}); }
TEST(PlantedBugs, StaleProofCounts) {
  const Hardship hardship{.rollbacks = true, .host_changes = true};
  expect_one_pass(expect_caught("stale_proof_counts", "agreement", hardship), hardship);
}
TEST(PlantedBugs, WipedReplicaVotes) { expect_caught("wiped_replica_votes", "learner"); }

}  // namespace
}  // namespace tessera::sim
