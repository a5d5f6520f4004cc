#include "tessera/replication/replica/agreement.h"

#include "replication/protocol/bench_top.h"

namespace tessera {
namespace {

class AgreementTest : public BenchTop {
 protected:
  void compare(tessera::Run run, uint64_t index, bool same) {
    agreement.on_applied(Index{index}, {index});
    tell(1, {.applied = Index{index}, .state = Checksum{same ? index : 0}}, run);
  }
  void tell(ReplicaId id, const wire::Status& status, tessera::Run run = {}) {
    hear(id, status, run);
    agreement.compare_state(id, status);
    agreement.poll();
  }

  replica::Agreement agreement{context, roster, log};
};

TEST_F(AgreementTest, ADifferenceCountsForAsLongAsThatRunOfThePeer) {
  compare({1, 1}, 1, false);
  compare({1, 1}, 2, true);
  EXPECT_TRUE(context.in_doubt);
  compare({2, 2}, 3, true);
  EXPECT_FALSE(context.in_doubt);
}

TEST_F(AgreementTest, PeersThatWereNeverComparedBackNobody) {
  hear_everyone();
  compare({}, 1, false);
  post.to_client({{9, 9}}, {}, wire::BodiesPending{});
  EXPECT_EQ(sent_to_clients, 0);
  tell(2, {.dispute = {.backs = only(0)}});
  post.to_client({{9, 9}}, {}, wire::BodiesPending{});
  EXPECT_EQ(sent_to_clients, 1);
}

TEST_F(AgreementTest, OnlyAMajorityOfTheGroupStopsAReplicaForGood) {
  compare({}, 1, false);
  for (const uint8_t camp : {1, 2, 3}) {
    tell(1, {.applied = Index{1}, .state = Checksum{}, .dispute = {.camp = camp}});
    EXPECT_EQ(agreement.reason_to_stop().has_value(), camp == 3);
  }
}

}  // namespace
}  // namespace tessera
