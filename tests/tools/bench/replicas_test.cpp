#include "tessera/tools/bench/replicas.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tessera/host/admin/procedures.h"
#include "tessera/host/client/client.h"
#include "tessera/tools/cluster/local.h"

namespace tessera::bench {
namespace {

using Answer = admin::Answered<admin::StateDigest>;
using Lines = std::vector<std::string>;

constexpr Index kAt{7};
const Answer kSame{admin::StateDigest{kAt, Checksum{1}}};
const Answer kOther{admin::StateDigest{kAt, Checksum{2}}};
const Answer kLater{admin::StateDigest{Index{8}, Checksum{1}}};
const Answer kLagging{.error = "it is catching up"};

TEST(Digests, AMajorityIsEnoughAndTheRestAreNamed) {
  const Comparison found = judge_digests(1, kAt, 3, {kSame, kLagging, kSame, kLater, kSame});
  EXPECT_EQ(found.compared, 3);
  EXPECT_EQ(found.problems, Lines{});
  EXPECT_EQ(found.left_out, (Lines{"group 1 replica 1: it is catching up",
                                   "group 1 replica 3: its digest is from another index"}));
}

TEST(Digests, OneThatDiffersFailsThoughAMajorityAgrees) {
  const Comparison found = judge_digests(1, kAt, 3, {kSame, kSame, kSame, kLagging, kOther});
  EXPECT_TRUE(found.differ);
  EXPECT_EQ(found.problems, Lines{"group 1: replicas' states differ at index 7"});
}

TEST(Digests, TooFewFail) {
  const Comparison found = judge_digests(1, kAt, 3, {kSame, kSame, kLater, kLagging, kLagging});
  EXPECT_EQ(found.compared, 0);
  EXPECT_EQ(found.problems.size(), 1);
}

// On real processes.
class Comparing : public testing::Test {
 protected:
  Comparing()
      : cluster_({.folder = fmt::format("bench-test-{:x}", config::random_uid().low),
                  .program = TESSERA_PROGRAM,
                  .settings = {.warm_bytes = 0, .priority = 0, .log_bytes = 16 * kMiB}}),
        plan_{.cluster = cluster_.config(), .keys = cluster_.keys(), .patience = 3s} {
    cluster_.wait_ready();
    admin::hand_over(cluster_.admin(), 0, 0, 30s);
    cluster_.wait_ready();
  }

  void cut_off(ReplicaId id) {
    ASSERT_TRUE(cluster_.admin().call({0, id}, admin::kIsolated, 30s).value);
    const auto ready = [&] {
      return cluster_.admin().call({0, id}, admin::GetStatus{}, 30s).value.value().report.ready;
    };
    while (ready()) std::this_thread::sleep_for(10ms);
  }

  cluster::LocalCluster cluster_;
  Plan plan_;
};

TEST_F(Comparing, LeavesOutOneThatLagsUnlessAllMustAnswer) {
  cut_off(4);
  const Comparison found = compare_replicas(plan_, false);
  EXPECT_EQ(found.problems, Lines{});
  EXPECT_EQ(found.compared, 4);
  EXPECT_EQ(found.left_out, Lines{"group 0 replica 4: it is not ready"});
  EXPECT_EQ(compare_replicas(plan_, true).problems.size(), 1);
}

// It hears heartbeats, but a full buffer lets no entry into its log.
TEST_F(Comparing, LeavesOutOneThatSeemsReadyAndNeverGetsThere) {
  admin::Client& admin = cluster_.admin();
  ASSERT_TRUE(admin.call({0, 4}, admin::Faults{.disk_hung = true}, 30s).value);
  client::Client client(plan_.client_options(KeyKind::kSale));
  for (size_t bytes = 0; bytes < 6 * kMiB; bytes += kMaxPayloadBytes) {
    client.call({api::event_id(1, 0), api::Purchase{}, Bytes(kMaxPayloadBytes)});
  }
  ASSERT_TRUE(admin.call({0, 4}, admin::GetStatus{}, 30s).value.value().report.ready);
  const Comparison found = compare_replicas(plan_, false);
  EXPECT_EQ(found.problems, Lines{});
  EXPECT_EQ(found.compared, 4);
  EXPECT_EQ(found.left_out, Lines{"group 0 replica 4: it gave no digest in time"});
}

TEST_F(Comparing, FailsWithoutAMajority) {
  for (const ReplicaId id : {2, 3, 4}) cut_off(id);
  const Comparison found = compare_replicas(plan_, false);
  EXPECT_EQ(found.compared, 0);
  EXPECT_EQ(found.problems.size(), 1);
  EXPECT_GE(found.left_out.size(), 3);
}

}  // namespace
}  // namespace tessera::bench
