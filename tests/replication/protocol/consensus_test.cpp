#include "replication/protocol/bench_top.h"

namespace tessera {
namespace {

class Consensus : public BenchTop {
 protected:
  void receive(uint64_t term, wire::Append append) {
    node.observe_term(Term{term});
    hear(1, {.leader = 1});
    ASSERT_TRUE(node.on_append(header(1, term), std::move(append)));
    node.follower()->append_ready(UINT64_MAX);
  }
  Consensus() {
    hear_everyone();
    for (const ReplicaId id : {1, 2}) node.on_stay_answer(id, answer_of(id));
  }

  void sync() { node.on_synced(writes); }
  void acknowledge(std::initializer_list<ReplicaId> by, uint64_t index) {
    for (const ReplicaId id : by) hear(id, {.matched = Index{index}});
    node.advance_commit();
  }

  consensus::Node node{{context, roster, post, log, [](const auto&) {}}, {}, Proof::kNewest};
};

TEST_F(Consensus, AcknowledgesOnlyWhatIsPresentAndSynced) {
  const MadeBody body = make_body(1);
  receive(1, {.entries = {{Term{1}, 0, 1, {body.ref}}, {Term{1}}}});
  sync();
  EXPECT_EQ(node.acknowledged(), Index{0});
  deliver(body);
  node.follower()->append_ready(UINT64_MAX);
  EXPECT_EQ(node.acknowledged(), Index{0});
  sync();
  EXPECT_EQ(node.acknowledged(), Index{2});
}

TEST_F(Consensus, ChangesNoMemberOnTheWordOfAReplicaOnProbation) {
  node.observe_term(Term{1});
  consensus::Parts parts{context, roster, post, log, [](const auto&) {}};
  consensus::Leader leader(parts, 0us, {});
  context.commit = log.last();
  log.raise_solid(log.last());
  for (const ReplicaId id : {0, 1}) hear(id, {.readiness = Readiness::kReady});
  hear(2, {.readiness = Readiness::kMayVote});
  hear(3, {.readiness = Readiness::kWithheld});
  EXPECT_FALSE(leader.replace({4, "9"}).empty());
  hear(2, {.readiness = Readiness::kProven});
  EXPECT_TRUE(leader.replace({4, "9"}).empty());
}

TEST_F(Consensus, EmptiesNoPlaceUntilAQuorumOfTheOthersHasBeenHeardAnew) {
  node.observe_term(Term{1});
  consensus::Parts parts{context, roster, post, log, [](const auto&) {}};
  consensus::Leader leader(parts, 0us, {});
  context.commit = log.last();
  log.raise_solid(log.last());
  const auto keeps_its_vote_after = [&](std::initializer_list<ReplicaId> heard) {
    for (const ReplicaId id : heard) hear(id, {.readiness = Readiness::kReady});
    std::ignore = leader.poll();
    return context.membership.votes(4, Incarnation::kFounder);
  };
  ASSERT_TRUE(keeps_its_vote_after({0, 1, 2, 3, 4}));
  context.now += 1ms;
  ASSERT_TRUE(leader.replace({4, "9"}).empty());
  EXPECT_FALSE(leader.replace({3, "8"}).empty());
  context.now += 1ms;
  EXPECT_TRUE(keeps_its_vote_after({0, 1, 4}));
  EXPECT_FALSE(keeps_its_vote_after({2}));
}

// A leader that is restored with its memory sees the same.
TEST_F(Consensus, BeginsAnEraWhenAPeersStatusDoesNotFollowOnFromItsLast) {
  node.observe_term(Term{1});
  context.format = kManyErasFormat;
  consensus::Parts parts{context, roster, post, log, [](const auto&) {}};
  consensus::Leader leader(parts, 0us, {});
  const auto next_era = [&] { return log.chain_at(leader.propose({})).era; };
  const uint64_t first = next_era();
  context.now += 50ms;
  hear(1);
  EXPECT_EQ(next_era(), first);
  context.now += 2s;
  hear(1);
  const uint64_t after_a_gap = next_era();
  EXPECT_NE(after_a_gap, first);
  hear(1, {}, {2, 2});
  EXPECT_NE(next_era(), after_a_gap);
  EXPECT_FALSE(log.has_rival(Term{1}, first));
}

TEST_F(Consensus, ASyncOfOverwrittenEntriesProvesNothing) {
  receive(1, {.entries = {{Term{1}}, {Term{1}}}});
  node.observe_term(Term{2});
  const WriteId before_overwrite = writes;
  receive(2, {.entries = {{Term{2}}}});
  log.on_synced(before_overwrite);
  EXPECT_EQ(node.acknowledged(), Index{0});
  EXPECT_EQ(log.last(), Index{1});
}

TEST_F(Consensus, CountsACommitOnlyForAnEntryOfTheCurrentTerm) {
  receive(3, {.entries = {{Term{2}}, {Term{3}}}});
  acknowledge({1, 2, 3}, 1);
  EXPECT_EQ(context.commit, Index{0});
  acknowledge({1, 2}, 2);
  EXPECT_EQ(context.commit, Index{0});
  acknowledge({3}, 2);
  EXPECT_EQ(context.commit, Index{2});
}

TEST_F(Consensus, VotesOnceATermAndOnlyAfterTheSync) {
  node.on_vote_ask(header(1, 0), {.trial = true, .voter = Incarnation::kFounder});
  ASSERT_EQ(take_sent<wire::Vote>().size(), 1);
  node.observe_term(Term{1});
  node.on_vote_ask(header(1, 1), {.voter = Incarnation::kFounder});
  node.on_vote_ask(header(2, 1), {.voter = Incarnation::kFounder});
  node.poll();
  EXPECT_TRUE(take_sent<wire::Vote>().empty());
  sync();
  node.poll();
  const auto votes = take_sent<wire::Vote>();
  ASSERT_EQ(votes.size(), 1);
  EXPECT_EQ(votes[0].first, 1);
}

TEST_F(Consensus, AsksForVotesOnceItsEntriesAreSyncedButBeforeItsVoteIs) {
  receive(1, {.entries = {{Term{1}}}});
  const WriteId entry = writes;
  node.on_take_over(header(1, 1));
  node.poll();
  ASSERT_EQ(node.role(), Role::kCandidate);
  EXPECT_TRUE(take_sent<wire::VoteAsk>().empty());
  node.on_synced(entry);
  node.poll();
  ASSERT_FALSE(log.vote_synced());
  EXPECT_EQ(take_sent<wire::VoteAsk>().size(), 4);
}

TEST_F(Consensus, LeadsOnlyOnceItsOwnVoteIsSynced) {
  node.on_take_over(header(1, 0));
  node.poll();
  for (const ReplicaId voter : {1, 2, 3, 4}) node.on_vote(header(voter, 1), {false, Term{1}});
  node.poll();
  EXPECT_EQ(node.role(), Role::kCandidate);
  sync();
  EXPECT_EQ(node.role(), Role::kLeader);
}

TEST_F(Consensus, ANewIncarnationDoesNotVoteForItsPredecessor) {
  context.incarnation = Incarnation{77};
  node.on_vote_ask(header(1, 0), {.trial = true, .voter = Incarnation::kFounder});
  EXPECT_TRUE(take_sent<wire::Vote>().empty());
}

TEST_F(Consensus, NoticesThatItsDiskLostAnAcknowledgement) {
  node.observe_term(Term{1});
  EXPECT_FALSE(node.on_append(header(1, 1),
                              {.incarnation = Incarnation::kFounder, .acknowledged = Index{4}}));
}

TEST_F(Consensus, ACopyOfAStatusIsNoSignOfLife) {
  hear(1);
  context.now += 1s;
  EXPECT_FALSE(roster.hear(header(1, 0), {}, roster[1].status));
  EXPECT_FALSE(roster.alive(1));
}

TEST(Clocks, TwoThatAreSecondsOffDecideNothingAfterARestartOfAll) {
  constexpr UnixMs kRight = 10'000'000;
  const auto time_with = [](UnixMs wrong) {
    peers::Clocks clocks(3, std::nullopt);
    for (const UnixMs time : {kRight, wrong, wrong}) clocks.add(time, std::nullopt);
    return clocks.time();
  };
  EXPECT_EQ(time_with(kRight + 4500), std::nullopt);
  EXPECT_EQ(time_with(kRight - 4500), std::nullopt);
  EXPECT_EQ(time_with(kRight + 1000), kRight + 1000);
  EXPECT_EQ(time_with(kRight - 60'000), std::nullopt);
}

TEST(Clocks, AMachineThatIsWrongByBothOfItsClocksDoesNotVouchForItself) {
  constexpr UnixMs kRight = 10'000'000;
  for (const UnixMs wrong : {kRight - 14'000, kRight + 14'000, kRight + 3'600'000}) {
    for (const UnixMs own : {kRight, wrong}) {
      peers::Clocks clocks(3, own);
      for (const UnixMs time : {kRight, kRight, wrong}) clocks.add(time, time);
      EXPECT_EQ(clocks.time(), std::nullopt);
      clocks.add(kRight, kRight);
      EXPECT_EQ(clocks.time(), kRight);
    }
  }
}

TEST(Clocks, AMachineThatWasFrozenForAFewSecondsDoesNotVouchForItself) {
  constexpr UnixMs kRight = 10'000'000;
  for (const UnixMs wrong : {kRight - 4000, kRight - 1200, kRight + 3000}) {
    peers::Clocks clocks(3, wrong);
    for (const UnixMs time : {kRight, kRight, wrong}) clocks.add(time, time);
    EXPECT_EQ(clocks.time(), std::nullopt);
  }
}

TEST(Clocks, ReckoningsThatHaveDriftedStillPickTheRightOne) {
  constexpr UnixMs kRight = 10'000'000;
  peers::Clocks clocks(3, kRight - 2000);
  clocks.add(kRight + 60'000, kRight - 2000);
  clocks.add(kRight - 60'000, kRight + 2000);
  clocks.add(kRight, kRight);
  EXPECT_EQ(clocks.time(), kRight);
}

TEST(Clocks, NoLoneReckoningDecides) {
  static constexpr UnixMs kRight = 10'000'000;
  static constexpr UnixMs kFrozen = kRight - 14'000;
  const auto time_with = [](UnixMs reckoned, UnixMs restarted, UnixMs also_restarted) {
    peers::Clocks clocks(3, std::nullopt);
    clocks.add(reckoned, reckoned);
    for (const UnixMs time : {restarted, also_restarted}) clocks.add(time, std::nullopt);
    return clocks.time();
  };
  EXPECT_EQ(time_with(kFrozen, kRight, kRight), std::nullopt);
  EXPECT_EQ(time_with(kRight, kRight, kFrozen), kRight);
}

// They look just like two right machines, beside one that has restarted with a wrong clock.
TEST(Clocks, TwoMachinesThatWereFrozenAlikeLeaveTheTimeInDoubtBesideOneThatHasRestarted) {
  constexpr UnixMs kFrozen = 10'000'000;
  const auto doubt_beside = [&](std::optional<UnixMs> reckoned, bool borrowed,
                                bool is_its_view = false) {
    peers::Clocks clocks(3, is_its_view ? reckoned : kFrozen);
    clocks.add(kFrozen, kFrozen);
    clocks.add(kFrozen, kFrozen);
    clocks.add(kFrozen + 14'000, reckoned, borrowed);
    EXPECT_EQ(clocks.reading().value().time, kFrozen);
    return clocks.reading().value().doubt_ms;
  };
  EXPECT_EQ(doubt_beside(std::nullopt, false), 14'000);
  EXPECT_EQ(doubt_beside(std::nullopt, false, /*is_its_view=*/true), 14'000);
  EXPECT_EQ(doubt_beside(kFrozen, true), 14'000);
  EXPECT_EQ(doubt_beside(kFrozen, false), 0);  // By its own reckoning, its clock has leapt.
}

TEST_F(Consensus, OneWrongClockDoesNotMoveLogTime) {
  context.now += 2s;
  hear(0, {.clock = 3'601'000});
  hear(1, {.clock = 1'000});
  EXPECT_EQ(roster.clocks().time(), std::nullopt);
  hear(2, {.clock = 1'002});
  EXPECT_EQ(roster.clocks().time(), 1'002);
}

}  // namespace
}  // namespace tessera
