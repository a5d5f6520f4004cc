#include "tessera/tools/bench/replicas.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tessera/host/admin/procedures.h"
#include "tessera/host/admin/responder.h"
#include "tessera/host/config/address.h"
#include "tessera/host/net/endpoint.h"
#include "tessera/host/net/poll.h"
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

// Answers in a stopped replica's place: it always gives that status, and nothing else. A real one
// whose disk hangs does so for only 5 s, and then says that it is not ready.
class StuckReplica final : Network {
 public:
  StuckReplica(const Plan& plan, ReplicaId id, const admin::Status& status)
      : endpoint_({plan.cluster.id, plan.keys},
                  {.local = control_of(config::parse_address(plan.cluster.groups[0].names[id])),
                   .accepts = {KeyKind::kOperator}}),
        responder_(id, endpoint_.run(), *this,
                   [status](const admin::Request& asked, const admin::Responder::Respond& respond) {
                     if (std::holds_alternative<admin::GetStatus>(asked))
                       respond({.value = encode(status)});
                   }),
        thread_([this](const std::stop_token& stop) { serve(stop); }) {}

 private:
  void serve(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      net::wait_readable(endpoint_.socket().fd(), net::now() + 20ms);
      endpoint_.receive(64, [this](GroupId /*group*/, const Datagram& datagram) {
        responder_.on_datagram(datagram, net::now());
      });
      endpoint_.flush();
    }
  }
  void send(std::span<const Address> to, KeyKind key, ByteView head, ByteView tail) override {
    endpoint_.send(0, to, key, head, tail);
  }

  net::Endpoint endpoint_;
  admin::Responder responder_;
  std::jthread thread_;
};

TEST_F(Comparing, LeavesOutOneThatSeemsReadyAndNeverGetsThere) {
  admin::Status status;
  while (!status.report.ready)
    status = cluster_.admin().call({0, 4}, admin::GetStatus{}, 30s).value.value();
  cluster_.kill({0, 4});
  const StuckReplica stuck(plan_, 4, status);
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
