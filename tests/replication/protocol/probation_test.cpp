// What a replica may do that cannot prove its disk to be its newest.
#include "replication/protocol/bench_top.h"

namespace tessera {
namespace {

class Unproven : public BenchTop {
 protected:
  // The others have all recorded its stay, so only their testimony is lacking.
  Unproven() {
    context.format = wire::kStaysFormat;
    settle();
    for (const ReplicaId id : {1, 2, 3, 4})
      node.on_stay_answer(id, answer_of(id, log.stays().at(0)));
  }

  // The witness's log is of term 1.
  void testify(ReplicaId id, uint64_t term, uint64_t last, ReplicaSet backed = 0,
               ReplicaId voted_for = kNoReplica) {
    node.observe_term(Term{term});
    node.on_testimony(
        header(id, term),
        {context.run, true, Index{last}, Term{1}, backed, context.membership, {}, voted_for});
    settle();
  }
  void settle() {
    for (int turn = 0; turn < 2; ++turn) {
      node.poll();
      node.on_synced(writes);
    }
  }
  // Replica 1 leads.
  void take_an_entry(uint64_t term) {
    node.observe_term(Term{term});
    hear(1, {.leader = 1, .last = Index{1}});
    ASSERT_TRUE(node.on_append(header(1, term), {.entries = {{Term{1}}}}));
    node.append_ready(UINT64_MAX);
    settle();
  }
  bool votes_for(ReplicaId id, uint64_t term, uint64_t last) {
    node.observe_term(Term{term});
    node.on_vote_ask(header(id, term), {false, Index{last}, Term{1}, Incarnation::kFounder});
    settle();
    return !take_sent<wire::Vote>().empty();
  }

  consensus::Node node{{context, roster, post, log, [](const auto&) {}}, {}, Proof::kNone};
};

TEST_F(Unproven, AcknowledgesOnlyOnceItHasHeardThreeOthers) {
  testify(1, 1, 1);
  testify(2, 1, 1);
  context.now += 24h;
  take_an_entry(1);
  EXPECT_EQ(node.acknowledged(), Index{0});
  testify(3, 1, 1);
  EXPECT_EQ(node.acknowledged(), Index{1});
  EXPECT_FALSE(node.on_probation());
}

TEST_F(Unproven, IgnoresWhatAnEarlierRunWasTold) {
  testify(1, 1, 1);
  testify(2, 1, 1);
  node.on_testimony(header(3, 1), {.asked_by = {7, 7}, .members = context.membership});
  EXPECT_TRUE(node.awaits_witnesses());
}

TEST_F(Unproven, RecordsThatTheTermsVoteIsGoneBeforeItHasAProof) {
  for (const ReplicaId id : {1, 2, 3}) testify(id, 1, 1);
  take_an_entry(1);
  ASSERT_FALSE(node.on_probation());
  EXPECT_FALSE(votes_for(4, 1, 9));
  EXPECT_TRUE(votes_for(4, 2, 9));
}

// It may have voted for replica 4, which a late vote could then elect without this entry.
TEST_F(Unproven, AcknowledgesNothingInTheTermBeforeAnUnheardCandidates) {
  testify(1, 1, 1);
  testify(2, 1, 1, only(4));
  testify(3, 1, 1);
  take_an_entry(1);
  EXPECT_EQ(node.acknowledged(), Index{0});
  testify(4, 1, 1);
  EXPECT_EQ(node.acknowledged(), Index{1});
}

TEST_F(Unproven, DoesNotVoteInAnUnheardCandidatesTerm) {
  for (const ReplicaId id : {1, 2, 3}) testify(id, 1, 1, only(4));
  for (const ReplicaId id : {1, 2, 3}) testify(id, 2, 1);
  EXPECT_FALSE(votes_for(1, 2, 1));
  EXPECT_TRUE(votes_for(1, 3, 1));
}

TEST_F(Unproven, DoesNotVoteInTheTermOfItsOwnUnheardHeir) {
  for (const ReplicaId id : {1, 2, 3}) testify(id, 1, 1, 0, id == 2 ? context.id : kNoReplica);
  for (const ReplicaId id : {1, 2, 3}) testify(id, 2, 1);
  EXPECT_FALSE(votes_for(1, 2, 1));
  EXPECT_TRUE(votes_for(1, 3, 1));
}

// Its place's last disk may have voted for the asker, or allowed anyone to stand.
TEST_F(Unproven, AsAWitnessVouchesForNoTermThatItEnteredWithoutAVote) {
  const auto backed = [this] {
    node.on_inquiry(header(1, static_cast<uint64_t>(context.term)), {});
    return take_sent<wire::Testimony>().at(0).second.backed;
  };
  context.membership.members[context.id].incarnation = Incarnation::kNone;
  node.observe_term(Term{5});
  node.poll();
  context.membership.members[context.id].incarnation = context.incarnation;
  EXPECT_EQ(backed(), context.everyone());
  node.observe_term(Term{6});
  node.poll();
  EXPECT_EQ(backed(), 0);
}

// Replica 0 has heard these of a group of seven, which all voted for `leader`.
Term spent_among_seven(ReplicaId leader, ReplicaSet heard) {
  Membership members;
  members.members.resize(7, {.incarnation = Incarnation::kFounder});
  consensus::Witnesses witnesses(0);
  for (ReplicaId id = 1; id < 7; ++id) {
    if (!contains(heard, id)) continue;
    witnesses.hear({.from = id, .incarnation = Incarnation::kFounder, .term = Term{1}},
                   {.members = members, .voted_for = leader}, {}, members);
  }
  return witnesses.verdict().value_or(consensus::Witnesses::Verdict{}).spent;
}

TEST(Witnesses, DoubtTheNextTermOnlyIfALeaderAndItsHeirCanBothBeUnheard) {
  const ReplicaSet four = first_replicas(5);
  EXPECT_EQ(spent_among_seven(6, four), Term{2});
  EXPECT_EQ(spent_among_seven(4, four), Term{1});
  EXPECT_EQ(spent_among_seven(6, four | only(5)), Term{1});
  EXPECT_EQ(spent_among_seven(6, four | only(6)), Term{1});
}

TEST_F(Unproven, VotesByTheLogsOfThreeThatHaveLeftTheOldTerm) {
  for (const ReplicaId id : {1, 2, 3}) testify(id, 1, 1);
  for (const ReplicaId id : {1, 2}) testify(id, 2, 1);
  EXPECT_FALSE(votes_for(1, 2, 1));
  testify(3, 2, 5);
  context.now += 24h;
  EXPECT_FALSE(votes_for(1, 3, 4));
  testify(4, 3, 4);  // Any three will do.
  EXPECT_FALSE(votes_for(1, 4, 3));
  EXPECT_TRUE(votes_for(1, 5, 4));
}

// Replica 3 was wiped, had a leader's entry that emptied its place, and got its old disk back.
TEST_F(Unproven, GoesByNoMembersThatOnlyAVanishedLearnerHad) {
  peers::Sender learner = header(3, 1);
  learner.incarnation = Incarnation{77};
  Membership emptied = context.membership;
  emptied.members[3].incarnation = Incarnation::kNone;
  node.on_testimony(learner, {context.run, true, Index{2}, Term{1}, 0, emptied});
  for (const ReplicaId id : {1, 2}) testify(id, 1, 1);
  EXPECT_TRUE(node.awaits_witnesses());
  testify(3, 1, 1);
  EXPECT_FALSE(node.awaits_witnesses());
}

// Its log is longer than the receipt says, but with a tail that a later leader had replaced.
TEST_F(Unproven, IsExposedByTheTermOfAReceiptLongAfterItsStart) {
  for (const ReplicaId id : {1, 2, 3}) testify(id, 1, 1);
  take_an_entry(1);
  node.on_receipt({context.incarnation, Index{1}, Term{1}});
  ASSERT_FALSE(node.on_probation());
  node.on_receipt({context.incarnation, Index{1}, Term{2}});
  EXPECT_TRUE(node.awaits_witnesses());
  EXPECT_FALSE(votes_for(1, 3, 9));
}

// A foothold and an installed snapshot each move the log, and drop the follower's window.
TEST_F(Unproven, ACopyOfAWitnessesLogGivesWayToAJumpOfTheCommit) {
  for (const uint64_t term : {1, 2}) {
    for (const ReplicaId id : {1, 2, 3}) testify(id, term, 20);
  }
  context.now += 1s;
  hear(3, {.last = Index{20}, .last_term = Term{1}});
  settle();
  ASSERT_EQ(context.witness, 3);
  const MadeBody body = make_body(1);
  const wire::Entry waiting{Term{1}, 0, 1, {body.ref}};
  node.on_tail(3, {Index{20}, Term{1}, {}, {.entries = {{Term{1}}, waiting}}});
  node.append_ready(UINT64_MAX);
  settle();
  ASSERT_EQ(log.last(), Index{1});
  EXPECT_EQ(node.acknowledged(), Index{0}) << "no leader has these";

  node.follower()->drop_window();
  log.skip_to({.index = Index{9}, .term = Term{1}, .membership = context.membership});
  deliver(body);
  node.append_ready(UINT64_MAX);
  EXPECT_EQ(log.last(), Index{9});
  node.on_tail(3, {Index{20}, Term{1}, {}, {Index{9}, Term{1}, {}, {}, {}, {waiting}}});
  node.append_ready(UINT64_MAX);
  EXPECT_EQ(log.last(), Index{10});

  // What it has copied turns out not to be what was committed.
  node.on_tail(3, {Index{20}, Term{1}, {}, {Index{10}, Term{1}, {}, {}, {}, {{Term{1}}}}});
  node.append_ready(UINT64_MAX);
  ASSERT_EQ(log.last(), Index{11});
  node.follower()->drop_window();
  log.skip_to({.index = Index{10}, .term = Term{2}, .membership = context.membership});
  EXPECT_EQ(node.follower()->received(), Index{10});
}

// The leader takes a log that is shorter than what it was told for an old disk.
TEST_F(Unproven, CopiesNothingInATermInWhichItMayHaveAcknowledged) {
  for (const ReplicaId id : {1, 2, 3}) testify(id, 1, 20);
  context.now += 1s;
  hear(3, {.last = Index{20}, .last_term = Term{1}});
  settle();
  EXPECT_EQ(context.term, Term{1});
  EXPECT_EQ(context.witness, kNoReplica);
}

}  // namespace
}  // namespace tessera
