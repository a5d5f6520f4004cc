// Whose answers let a replica take part after a start.
#include "replication/protocol/bench_top.h"
#include "tessera/compat/wire/lines.h"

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
  consensus::Stays stays(parts, Proof::kNone);
  stays.poll();
  stays.on_vouched();
  for (const ReplicaId id : {1, 2}) {
    EXPECT_FALSE(stays.confirmed());
    EXPECT_FALSE(stays.on_answer(id, answer_of(id, stays.own())));
  }
  EXPECT_TRUE(stays.confirmed());
  wire::StayAnswer witness = answer_of(3);
  ++witness.stays.at(0).number;
  EXPECT_TRUE(stays.on_answer(3, witness));
  EXPECT_FALSE(stays.confirmed());
}

TEST_F(Stays, OfAStrayAreNotRecorded) {
  consensus::Stays stays(parts, Proof::kNewest);
  peers::Sender old_host = header(1, 0);
  old_host.stray = true;
  EXPECT_FALSE(stays.on_ask(
      old_host, {.asker = 1, .stays = {{1, Incarnation::kFounder, 9, 9}}, .knows_lines = true}));
  EXPECT_TRUE(log.stays().empty());
  EXPECT_TRUE(take_sent<wire::StayAnswer>().at(0).second.stray);
}

// Release 0.4.0 began this line when it moved a replica.
constexpr uint64_t kLine = uint64_t{1} << 44;

TEST_F(Stays, OfAReleaseThatIsTooOldAreIgnored) {
  consensus::Stays stays(parts, Proof::kNewest);
  wire::StayAnswer answer = answer_of(1);
  answer.stays = {{1, Incarnation::kFounder, kLine + 1, 6}};
  answer.knows_lines = false;
  EXPECT_FALSE(stays.on_answer(1, answer));
  EXPECT_FALSE(stays.on_ask(header(1, 0), {1, Incarnation::kFounder, {}, answer.stays}));
  EXPECT_TRUE(log.stays().empty() && take_sent<wire::StayAnswer>().empty());
  EXPECT_EQ(stays.heard(), 0);
}

TEST_F(Stays, InALaterLineAreNeverOutbid) {
  for (const Proof proof : {Proof::kNewest, Proof::kNone}) {
    consensus::Stays stays(parts, proof);
    stays.poll();
    wire::StayAnswer witness = answer_of(1);
    witness.stays = {{0, Incarnation::kFounder, kLine, 6}};
    EXPECT_FALSE(stays.on_answer(1, witness));
    EXPECT_TRUE(stays.left_behind());
    for (const ReplicaId id : {2, 3, 4})
      EXPECT_FALSE(stays.on_answer(id, answer_of(id, stays.own())));
    EXPECT_FALSE(stays.confirmed());
    EXPECT_LT(stays.own().number, kLine);
  }
}

TEST_F(Stays, InAnEarlierLineConfirmNothing) {
  log.save_stays({{1, Incarnation::kFounder, kLine, 6}});
  consensus::Stays stays(parts, Proof::kNewest);
  wire::StayAnswer old_host = answer_of(1);
  old_host.stays.clear();
  for (const auto& answer : {old_host, answer_of(2)})
    EXPECT_FALSE(stays.on_answer(answer.id, answer));
  EXPECT_EQ(stays.heard(), only(2));
}

// So the replica can go back to that release.
TEST_F(Stays, KeepTheirLineAndItsDeedAndTellNoDeed) {
  const Incarnation inverted{~static_cast<uint64_t>(Incarnation::kFounder)};
  log.save_stays(
      {{0, Incarnation::kFounder, kLine, 6}, {0, inverted, kLine, wire::lines::kDeedRun}});
  consensus::Stays stays(parts, Proof::kNone);
  stays.poll();
  EXPECT_EQ(take_sent<wire::StayAsk>().at(0).second.stays, std::vector{stays.own()});
  wire::StayAsk crowd{.asker = 1, .knows_lines = true};
  for (uint64_t n = 1; n < 100; ++n) crowd.stays.push_back({1, Incarnation{~n}, ~n, n});
  EXPECT_FALSE(stays.on_ask(header(1, 0), crowd));
  EXPECT_EQ(wire::lines::line_of(stays.own()), 1);
  EXPECT_FALSE(wire::lines::were_left_behind(log.stays(), stays.own()));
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
