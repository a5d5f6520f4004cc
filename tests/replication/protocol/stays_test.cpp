// Whose answers let a replica take part after a start.
#include "replication/protocol/bench_top.h"

namespace tessera {
namespace {

class Stays : public BenchTop {
 protected:
  Stays() { context.format = wire::kStaysFormat; }

  consensus::Parts parts{context, roster, post, log};
};

TEST_F(Stays, AProofCountsOnceTwoVotersHaveAnsweredThisRun) {
  consensus::Stays stays(parts, Proof::kNewest);
  wire::StayAnswer late = answer_of(2);
  late.asked_by = {7, 7};
  wire::StayAnswer wiped = answer_of(3);
  wiped.incarnation = Incarnation{9};
  wire::StayAnswer knows_of_a_change = answer_of(1);
  knows_of_a_change.last = Index{5};
  knows_of_a_change.voters[4] = Incarnation::kNone;
  for (const auto& answer : {late, wiped, knows_of_a_change, answer_of(4)}) {
    EXPECT_FALSE(stays.on_answer(answer.id, answer));
    EXPECT_FALSE(stays.confirmed());
  }
  EXPECT_FALSE(stays.on_answer(2, answer_of(2)));
  EXPECT_TRUE(stays.settled());
  EXPECT_EQ(writes, 0);
}

TEST_F(Stays, ALaterOneOverturnsAProofUntilThreeHaveSyncedItsSuccessor) {
  consensus::Stays stays(parts, Proof::kNewest);
  wire::StayAnswer witness = answer_of(1);
  witness.stays = {{0, Incarnation::kFounder, 40, 1}};
  EXPECT_TRUE(stays.on_answer(1, witness));
  const wire::Stay next = log.stays().at(0);
  EXPECT_GT(next.number, 40);
  for (const ReplicaId id : {1, 2}) EXPECT_FALSE(stays.on_answer(id, answer_of(id, next)));
  EXPECT_FALSE(stays.on_answer(3, answer_of(3, witness.stays[0])));
  EXPECT_FALSE(stays.confirmed());
  EXPECT_FALSE(stays.on_answer(3, answer_of(3, next)));
  EXPECT_TRUE(stays.confirmed());
  EXPECT_FALSE(stays.settled());
  log.on_synced(writes);
  EXPECT_TRUE(stays.settled());
}

TEST_F(Stays, AVouchStandsOnceTwoKnowOfNoLaterOneAndFallsIfAnyDoes) {
  consensus::Stays stays(parts, Proof::kVouched);
  for (const ReplicaId id : {1, 2}) {
    EXPECT_FALSE(stays.confirmed());
    EXPECT_FALSE(stays.on_answer(id, answer_of(id)));
  }
  EXPECT_TRUE(stays.confirmed());
  stays.on_caught_up();
  wire::StayAnswer witness = answer_of(3);
  ++witness.stays.at(0).number;
  EXPECT_TRUE(stays.on_answer(3, witness));
  EXPECT_FALSE(stays.confirmed());
}

TEST_F(Stays, OfAStrayAreNotRecorded) {
  consensus::Stays stays(parts, Proof::kNewest);
  peers::Sender old_host = header(1, 0);
  old_host.stray = true;
  EXPECT_FALSE(stays.on_ask(old_host, {.asker = 1, .stays = {{1, Incarnation::kFounder, 9, 9}}}));
  EXPECT_TRUE(log.stays().empty());
  EXPECT_TRUE(take_sent<wire::StayAnswer>().at(0).second.stray);
}

TEST_F(Stays, OfThePreviousReleaseCountOnlyWithTheDeedOfTheirLine) {
  consensus::Stays stays(parts, Proof::kNewest);
  const wire::Stay moved{1, Incarnation::kFounder, uint64_t{2} << wire::Stay::kLineShift, 5};
  const wire::Stay earlier{1, Incarnation::kFounder, uint64_t{1} << wire::Stay::kLineShift, 4};
  const wire::Stay outbid{1, Incarnation::kFounder, moved.number + 1, 6};
  const auto is_answered = [&](std::vector<wire::Stay> told, bool knows_lines = false) {
    EXPECT_FALSE(stays.on_ask(header(1, 0),
                              {1, Incarnation::kFounder, {}, std::move(told), 0, knows_lines}));
    return !take_sent<wire::StayAnswer>().empty();
  };
  EXPECT_TRUE(is_answered({}));
  EXPECT_TRUE(is_answered({moved}, true));
  EXPECT_FALSE(is_answered({}));
  EXPECT_FALSE(is_answered({earlier, earlier.deed()}));
  EXPECT_FALSE(is_answered({outbid, earlier.deed()}));
  EXPECT_EQ(log.stays(), std::vector{moved});

  wire::StayAnswer answer = answer_of(1);
  answer.stays = {outbid};
  EXPECT_FALSE(stays.on_answer(1, answer));
  EXPECT_EQ(stays.heard(), 0);
  EXPECT_TRUE(stays.is_left_behind(stays.stay_of_older(header(1, 0))));
  answer.stays.push_back(moved.deed());
  EXPECT_FALSE(stays.on_answer(1, answer));
  EXPECT_EQ(stays.heard(), only(1));
  EXPECT_FALSE(stays.is_left_behind(stays.stay_of_older(header(1, 0))));
  EXPECT_TRUE(is_answered(answer.stays));
  EXPECT_EQ(log.stays(), std::vector{outbid});
}

TEST_F(Stays, ThatAnEarlierReleaseOutbidFallBackUnlessTheFilesHaveTheDeed) {
  constexpr uint64_t kLine = uint64_t{1} << wire::Stay::kLineShift;
  const wire::Stay outbid{0, Incarnation::kFounder, kLine + 3, 6};
  const auto after_a_start_on = [this](std::vector<wire::Stay> saved) {
    log.save_stays(std::move(saved));
    const consensus::Stays stays(parts, Proof::kNewest);
    EXPECT_EQ(stays.is_left_behind(log.stays().at(0)), log.stays().size() == 1);
    return log.stays().at(0);
  };
  EXPECT_EQ(after_a_start_on({outbid}), (wire::Stay{0, Incarnation::kFounder, kLine, 0}));
  EXPECT_EQ(after_a_start_on({outbid, outbid.deed()}), outbid);
}

TEST_F(Stays, AMoveBeginsALineOnlyWhileAllAnswerAndTellsNoDeed) {
  consensus::Stays stays(parts, Proof::kMoved);
  EXPECT_FALSE(stays.on_answer(1, answer_of(1)));
  context.now += 1s;
  for (const ReplicaId id : {2, 3, 4}) EXPECT_FALSE(stays.on_answer(id, answer_of(id)));
  EXPECT_TRUE(log.stays().empty());
  EXPECT_FALSE(stays.on_answer(1, answer_of(1)));
  log.on_synced(writes);
  const wire::Stay own = stays.own_to_tell();
  EXPECT_EQ(own.line(), 1);
  EXPECT_TRUE(has_deed(log.stays(), own));
  stays.poll();
  EXPECT_EQ(take_sent<wire::StayAsk>().at(0).second.stays, std::vector{own});
}

TEST_F(Stays, AVouchThatOverrulesASuccessorElectsNoWorseLogThanAPeers) {
  log.save_stays({{0, Incarnation::kFounder, uint64_t{1} << wire::Stay::kLineShift}});
  consensus::Stays stays(parts, Proof::kVouched);
  const consensus::Probation probation(parts, stays, Proof::kVouched);
  for (const ReplicaId id : {1, 2}) EXPECT_FALSE(stays.on_answer(id, answer_of(id)));
  const Reach worse(Term{1}, Index{8});
  EXPECT_TRUE(probation.allows(worse));
  hear(3, {.last = Index{9}, .last_term = Term{1}, .readiness = Readiness::kWithheld});
  EXPECT_EQ(probation.awaited(), 0);
  context.now += 1h;
  EXPECT_FALSE(probation.allows(worse));
  EXPECT_TRUE(probation.allows({Term{1}, Index{9}}));
  EXPECT_EQ(probation.awaited(), only(3));
}

TEST_F(Stays, AVouchThatOverrulesASuccessorHeedsAVoterThatHasOnlyAnswered) {
  log.save_stays({{0, Incarnation::kFounder, uint64_t{1} << wire::Stay::kLineShift}});
  consensus::Stays stays(parts, Proof::kVouched);
  const consensus::Probation probation(parts, stays, Proof::kVouched);
  wire::StayAnswer holder = answer_of(3);
  holder.last_term = Term{1};
  holder.last = Index{9};
  for (const auto& answer : {holder, answer_of(1)})
    EXPECT_FALSE(stays.on_answer(answer.id, answer));
  EXPECT_FALSE(probation.allows({Term{1}, Index{8}}));
  EXPECT_TRUE(probation.allows(holder.end()));
  EXPECT_EQ(probation.awaited(), only(3));
}

TEST_F(Stays, AVouchAlsoOverrulesASuccessorThatBeganNoLine) {
  log.save_stays({{0, Incarnation::kFounder, 40}});
  consensus::Stays stays(parts, Proof::kVouched);
  for (const ReplicaId id : {1, 2}) EXPECT_FALSE(stays.on_answer(id, answer_of(id)));
  EXPECT_TRUE(stays.confirmed());
  EXPECT_TRUE(stays.overrules());
  stays.on_caught_up();
  EXPECT_FALSE(stays.overrules());
}

TEST_F(Stays, MovedFilesMayOverruleASuccessorThatNoPeerRecordedBeforeThePledge) {
  for (const Proof proof : {Proof::kMoved, Proof::kMovedWithoutVouch}) {
    const consensus::Stays stays(parts, proof);
    context.pledged = wire::kStaysFormat - 1;
    EXPECT_TRUE(stays.overrules());
    context.pledged = wire::kStaysFormat;
    EXPECT_FALSE(stays.overrules());
  }
}

TEST_F(Stays, AnOverrulingOutlastsRestartsAndRebootsUntilItHasCaughtUp) {
  log.save_stays({{0, Incarnation::kFounder, uint64_t{1} << wire::Stay::kLineShift}});
  const auto a_run_overrules = [this](Proof proof, bool catches_up = false) {
    consensus::Stays stays(parts, proof);
    stays.poll();
    for (int round = 0; round < 2; ++round) {
      for (const ReplicaId id : {1, 2, 3, 4})
        EXPECT_FALSE(stays.on_answer(id, answer_of(id, stays.own_to_tell())));
      log.on_synced(writes);
    }
    EXPECT_TRUE(stays.settled());
    if (catches_up) stays.on_caught_up();
    return stays.overrules();
  };
  for (const Proof proof :
       {Proof::kVouched, Proof::kVouched, Proof::kMoved, Proof::kMovedWithoutVouch, Proof::kNone})
    EXPECT_TRUE(a_run_overrules(proof));
  EXPECT_FALSE(a_run_overrules(Proof::kMoved, true));
  EXPECT_FALSE(a_run_overrules(Proof::kMoved));
}

TEST_F(Stays, OfThePreviousReleaseNeedNoDeedForALineFromBeforeThePledge) {
  consensus::Stays stays(parts, Proof::kNewest);
  const uint64_t number = uint64_t{1} << wire::Stay::kLineShift | wire::Stay::kUnpledged;
  log.save_stays({{1, Incarnation::kFounder, number, 5}});
  EXPECT_FALSE(stays.on_ask(header(1, 0), {.asker = 1, .incarnation = Incarnation::kFounder}));
  EXPECT_EQ(take_sent<wire::StayAnswer>().size(), 1);
}

TEST_F(Stays, AVouchThatOverrulesASuccessorHeedsAVoterThatWasAdmittedSince) {
  log.save_stays({{0, Incarnation::kFounder, uint64_t{1} << wire::Stay::kLineShift}});
  context.membership.members[3].incarnation = Incarnation{9};
  consensus::Stays stays(parts, Proof::kVouched);
  const consensus::Probation probation(parts, stays, Proof::kVouched);
  for (const ReplicaId id : {1, 2}) EXPECT_FALSE(stays.on_answer(id, answer_of(id)));
  hear(3, {.last = Index{9}, .last_term = Term{1}});
  wire::StayAnswer answer = answer_of(3);
  answer.voters[3] = Incarnation::kNone;
  EXPECT_FALSE(stays.on_answer(3, answer));
  EXPECT_TRUE(probation.allows(log.end()));
  EXPECT_FALSE(stays.on_answer(3, answer_of(3)));
  EXPECT_FALSE(probation.allows(log.end()));
}

TEST_F(Stays, OnlyTheRunThatAskedIsAstrayAndStaysSoWhileItHasNoVote) {
  consensus::Stays stays(parts, Proof::kNewest);
  const auto hear_all = [&](Uid asker, bool stray, Incarnation voter) {
    for (const ReplicaId id : {1, 2, 3, 4}) {
      wire::StayAnswer answer = answer_of(id);
      answer.asked_by = asker;
      answer.stray = stray;
      answer.voters[0] = voter;
      EXPECT_FALSE(stays.on_answer(id, answer));
    }
    return stays.astray();
  };
  EXPECT_FALSE(hear_all({7, 7}, true, Incarnation::kFounder));
  EXPECT_TRUE(hear_all(context.run, true, Incarnation{9}));
  EXPECT_TRUE(hear_all(context.run, false, Incarnation{9}));
  EXPECT_FALSE(hear_all(context.run, false, Incarnation::kFounder));
}

TEST_F(Stays, AreAllKeptByALearnerWhoseMembersAreOld) {
  context.incarnation = Incarnation{9};
  consensus::Stays stays(parts, Proof::kNewest);
  const wire::Stay voters{2, Incarnation{7}, 1, 1};
  wire::StayAnswer full = answer_of(1);
  full.stays = {voters};
  for (uint64_t n = 2; n <= wire::Stay::kMaxKept; ++n) full.stays.push_back({1, Incarnation{n}, n});
  for (const ReplicaId id : {1, 3, 4}) {
    full.id = id;
    EXPECT_FALSE(stays.on_answer(id, full));
  }
  ASSERT_TRUE(stays.confirmed());
  EXPECT_EQ(std::ranges::count(log.stays(), voters), 1);
}

TEST_F(Stays, ANewIncarnationHearsThree) {
  context.incarnation = Incarnation{9};
  consensus::Stays stays(parts, Proof::kNewest);
  for (const ReplicaId id : {1, 2, 3}) {
    EXPECT_FALSE(stays.confirmed());
    EXPECT_FALSE(stays.on_answer(id, answer_of(id)));
  }
  EXPECT_TRUE(stays.confirmed());
}

TEST_F(Stays, AreNotAskedOfEarlierReleasesBeforeThePledge) {
  context.format = context.pledged = wire::kStaysFormat - 1;
  consensus::Stays stays(parts, Proof::kNone);
  for (const ReplicaId id : {1, 2}) hear(id);
  hear(3, {.readiness = Readiness::kReady});
  stays.poll();
  const auto asked = take_sent<wire::StayAsk>();
  ASSERT_EQ(asked.size(), 1);
  EXPECT_EQ(asked[0].first, 3);
  EXPECT_FALSE(stays.confirmed());
  EXPECT_FALSE(stays.on_answer(3, answer_of(3, log.stays().at(0))));
  EXPECT_TRUE(stays.confirmed());
}

TEST_F(Stays, ChangeNeitherWireNorLogAtAPlainStartAmongEarlierReleases) {
  context.format = context.pledged = wire::kStaysFormat - 1;
  consensus::Stays stays(parts, Proof::kNewest);
  hear_everyone();
  stays.poll();
  EXPECT_TRUE(stays.settled());
  EXPECT_EQ(writes, 0);
  EXPECT_TRUE(take_sent<wire::StayAsk>().empty());
}

// Only that record lets it see later that the proof on an earlier host is stale.
TEST_F(Stays, CostOneWriteAndNoMessageAtAStartWithoutProofAmongEarlierReleases) {
  context.format = context.pledged = wire::kStaysFormat - 1;
  consensus::Stays stays(parts, Proof::kNone);
  hear_everyone();
  for (int polls = 0; polls < 3; ++polls, context.now += context.settings.heartbeat) stays.poll();
  EXPECT_EQ(writes, 1);
  log.on_synced(writes);
  EXPECT_TRUE(stays.settled());
  EXPECT_TRUE(take_sent<wire::StayAsk>().empty());
}

TEST_F(Stays, AreSkippedByEarlierReleasesBeforeThePledge) {
  const wire::VoteRecord record{{Term{3}, 1},
                                {{Incarnation::kFounder, Index{7}, Term{2}}, {}},
                                {{1, Incarnation::kFounder, 9, 9}}};
  const Bytes bytes = wire::encode_vote(record, wire::kStaysFormat - 1);
  EXPECT_EQ(wire::decode_vote(bytes).value_or(wire::VoteRecord{}).stays, record.stays);
  struct InFormat3 {
    wire::StoredVote vote;
    std::vector<wire::Receipt> receipts;
  };
  EXPECT_EQ(encode(decode<InFormat3>(bytes).value_or(InFormat3{})),
            encode(record.vote, record.receipts));
  EXPECT_EQ(wire::encode_vote({{Term{3}, 1}}, wire::kStaysFormat - 1), (Bytes{3, 1, 0}));
}

TEST_F(Stays, AreAskedAboutBeforeALogFromBeforeTheSwitchVotesForOneFromAfter) {
  context.format = wire::kStaysFormat - 1;
  consensus::Node node(parts, {}, Proof::kNewest);
  peers::Sender candidate = header(1, 0);
  candidate.format = wire::kStaysFormat;
  const wire::VoteAsk ask{true, Index{1}, Term{}, Incarnation::kFounder};
  node.on_vote_ask(candidate, ask);
  EXPECT_TRUE(take_sent<wire::Vote>().empty());
  for (const ReplicaId id : {1, 2}) node.on_stay_answer(id, answer_of(id));
  node.on_vote_ask(candidate, ask);
  EXPECT_EQ(take_sent<wire::Vote>().size(), 1);
}

TEST_F(Stays, OfVotersOutlastAnyNumberOfOthersAndFitTheSmallestDatagram) {
  consensus::Stays stays(parts, Proof::kNewest);
  const wire::Stay voters{2, Incarnation::kFounder, 1, 1};
  wire::StayAsk ask{.asker = 1, .stays = {voters}, .knows_lines = true};
  for (uint64_t n = 1; n < 100; ++n) ask.stays.push_back({1, Incarnation{~n}, ~n, ~n});
  EXPECT_FALSE(stays.on_ask(header(1, 0), ask));
  const wire::StayAnswer answer = take_sent<wire::StayAnswer>().at(0).second;
  EXPECT_EQ(std::ranges::count(answer.stays, voters), 1);
  constexpr size_t kOtherFieldsBytes = 150;  // At their longest.
  EXPECT_LT(encode(answer).size() + kOtherFieldsBytes,
            kMinDatagramBytes - kSealBytes - wire::kMaxPeerHeaderBytes);
}

}  // namespace
}  // namespace tessera
