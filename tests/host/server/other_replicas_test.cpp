#include "tessera/host/server/other_replicas.h"

#include <gtest/gtest.h>

namespace tessera::server {
namespace {

// Replica 4 has a new disk. The entry that admits it has reached only these.
Statuses voters_of(std::initializer_list<ReplicaId> ids, ReplicaSet informed) {
  constexpr Incarnation kNewDisk{7};
  Statuses voters;
  for (const ReplicaId id : ids) {
    admin::Status& status = voters[id];
    status.incarnation = id == 4 ? kNewDisk : Incarnation::kFounder;
    status.report.membership = founding_membership(5);
    status.report.membership.members[4].incarnation =
        contains(informed, id) ? kNewDisk : Incarnation::kNone;
  }
  return voters;
}

// Release 0.3.0 reports neither of these.
void report_last_term(admin::Status& status, Term term) {
  status.report.readiness = Readiness::kMayVote;
  status.report.last_term = term;
}

TEST(Vouch, CountsTheVotersOfTheBestLog) {
  Statuses voters = voters_of({0, 2, 4}, only(0) | only(4));
  for (auto& [id, status] : voters) report_last_term(status, id == 2 ? Term{2} : Term{1});
  EXPECT_FALSE(can_elect(voters));
  report_last_term(voters[0], Term{3});
  EXPECT_TRUE(can_elect(voters));
  EXPECT_TRUE(can_elect(voters_of({0, 2, 4}, only(0) | only(2) | only(4))));
}

// The admission is entry 5, of term 2, so replica 2 would vote for either of the others.
TEST(Vouch, SeesAnElectionWhicheverReplicasReportNoLastTerm) {
  for (ReplicaSet older = 0; older <= first_replicas(5); ++older) {
    Statuses voters = voters_of({0, 2, 4}, only(0) | only(4));
    for (auto& [id, status] : voters) {
      status.report.term = Term{2};
      status.report.last = id == 2 ? Index{4} : Index{5};
      if (!contains(older, id)) report_last_term(status, Term{2});
    }
    EXPECT_TRUE(can_elect(voters)) << int{older};
  }
}

TEST(Vouch, TakesALogWithNoLastTermToEndInAnyTermThatItsReplicaHasReached) {
  Statuses voters = voters_of({0, 2, 4}, only(0) | only(4));
  for (auto& [id, status] : voters) {
    status.report.term = id == 2 ? Term{3} : Term{2};
    status.report.last = id == 2 ? Index{9} : Index{5};
  }
  EXPECT_TRUE(can_elect(voters)) << "the longest log may end in term 1";
  report_last_term(voters[2], Term{3});
  EXPECT_FALSE(can_elect(voters));
}

TEST(Vouch, CountsAnyMajorityThatAgrees) {
  EXPECT_TRUE(can_elect(voters_of({0, 2, 3, 4}, only(0) | only(4))));
  EXPECT_FALSE(can_elect(voters_of({0, 4}, only(0) | only(4))));
}

}  // namespace
}  // namespace tessera::server
