#include "tessera/replication/replica/agreement.h"

#include "replication/protocol/bench_top.h"

namespace tessera {
namespace {

class AgreementTest : public BenchTop {
 protected:
  // Replica 1 is the only one heard.
  void compare(tessera::Run run, uint64_t index, bool same) {
    agreement.on_applied(Index{index}, {index});
    const wire::Status status{.applied = Index{index}, .state = Checksum{same ? index : 0}};
    hear(1, status, run);
    agreement.on_status(1, status, founding());
  }

  replica::Agreement agreement{context, roster, log};
};

TEST_F(AgreementTest, ADifferenceCountsForAsLongAsThatRunOfThePeer) {
  compare({1, 1}, 1, false);
  compare({1, 1}, 2, true);
  EXPECT_TRUE(agreement.reason_to_stop());
  compare({2, 2}, 3, true);
  EXPECT_FALSE(agreement.reason_to_stop());
}

}  // namespace
}  // namespace tessera
