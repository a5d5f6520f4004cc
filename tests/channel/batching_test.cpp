#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <deque>
#include <map>
#include <random>

#include "sim/harness/names.h"
#include "tessera/base/codec.h"
#include "tessera/channel/channel.h"
#include "tessera/wire/client_messages.h"

namespace tessera::channel {
namespace {

// A group that answers each body after a fixed time, and at most one in each `answer_gap`.
class Batching : public testing::Test, Network {
 protected:
  void offer(int calls_per_s, Duration length) {
    for (const Instant end = now_ + length; now_ < end; now_ += 1'000'000us / calls_per_s) {
      for (; !sent_.empty() && now_ >= std::max(sent_.front().time + round_trip, busy_until_);
           sent_.pop_front()) {
        if (sent_.front().sequence != lost) answer(sent_.front().sequence);
        busy_until_ = now_ + answer_gap;
      }
      channel_.submit({.kind = RequestKind::kWrite,
                       .payload = payload,
                       .urgent = urgent,
                       .deadline = now_ + timeout,
                       .done =
                           [this, began = now_](const Completion& end) {
                             EXPECT_TRUE(end.ending == Ending::kAnswered || may_shed);
                             if (end.ending == Ending::kAnswered) ++answered;
                             longest_wait = std::max(longest_wait, now_ - began);
                           }},
                      now_);
      channel_.poll(now_);
      while (noted_ < bodies()) sent_.push_back({++noted_, now_});
    }
  }
  size_t answers_a_second_after(int calls_per_s, Duration length) {
    offer(calls_per_s, length);
    answered = 0;
    offer(calls_per_s, 1s);
    return answered;
  }
  [[nodiscard]] uint64_t bodies() const { return channel_.traffic().bodies; }

  Duration round_trip = 4ms;
  Duration answer_gap{};
  Duration timeout = 1h;
  bool urgent = false;
  Bytes payload = Bytes(1000);
  uint64_t lost = 0;  // This body is never answered.
  Duration longest_wait{};
  ReplicaId leader = kNoReplica;  // Every answer comes from replica 0.
  ReplicaSet healthy = 0;
  bool pressure = false;
  bool may_shed = false;
  size_t answered = 0;
  std::map<uint64_t, ReplicaSet> keepers;  // Of each body sent.

 private:
  struct Sent {
    uint64_t sequence;
    Instant time;
  };

  void answer(uint64_t sequence) {
    Bytes parcel;
    wire::ParcelAnswer one;
    for (; one.request < 64; ++one.request) append(parcel, encode(one));
    const wire::ParcelPiece piece{.sequence = sequence,
                                  .total = static_cast<uint32_t>(parcel.size())};
    Bytes message = encode(wire::ToClient{
        .feedback = {.leader = leader, .healthy = healthy, .pressure = pressure}, .news = piece});
    append(message, parcel);
    channel_.on_datagram({.key = KeyKind::kSaleReply, .message = message}, now_);
  }
  void send(std::span<const Address>, KeyKind, ByteView head, ByteView) override {
    const wire::ToReplica message = decode<wire::ToReplica>(head).value_or(wire::Probe{});
    if (const auto* piece = std::get_if<wire::BodyPiece>(&message)) {
      keepers[piece->sequence] = piece->shape().keepers;
    }
  }

  Instant now_{1h};
  Instant busy_until_;
  std::deque<Sent> sent_;
  uint64_t noted_ = 0;
  sim::ClusterFile file_{std::vector<Address>(5, {1, 1})};
  Channel channel_{{}, {}, 5, file_, *this};
};

TEST_F(Batching, ASaleStartsAtFullSpeed) {
  offer(40'000, 200ms);
  EXPECT_GE(longest_wait, round_trip);
  EXPECT_LE(longest_wait, round_trip + 1ms);
}

TEST_F(Batching, ANewClientBatchesBeforeItsFirstAnswer) {
  round_trip = 30ms;
  offer(40'000, 20ms);
  EXPECT_GE(bodies(), 800 / 64);
  EXPECT_LE(bodies(), 20);
}

TEST_F(Batching, AStalledGroupIsSentFewBodies) {
  offer(1000, 100ms);
  round_trip = 1h;
  offer(1000, 50ms);
  const uint64_t before = bodies();
  offer(1000, 500ms);
  EXPECT_GE(bodies() - before, 10);
  EXPECT_LE(bodies() - before, 16);
}

TEST_F(Batching, CallsThatTimeOutMakeNoRoomForAFloodOfNewOnes) {
  may_shed = true;
  timeout = 100ms;
  payload.resize(60'000);
  std::ranges::generate(payload, std::minstd_rand());
  round_trip = 1h;
  offer(200, 1s);
  const uint64_t before = bodies();
  offer(200, 2s);
  EXPECT_LE(bodies() - before, 12);
  EXPECT_GE(bodies() - before, 4);

  round_trip = 4ms;
  offer(200, 1s);
  EXPECT_GT(answered, 190);
}

TEST_F(Batching, ReplicasThatAreNotHeardInAnOutageAreSentNoBodies) {
  may_shed = true;
  timeout = 100ms;
  offer(200, 100ms);
  offer(1, 3s);
  EXPECT_TRUE(keepers.contains(bodies()));  // A pause between calls is no outage.
  round_trip = 1h;
  offer(200, 2s);
  keepers.clear();
  offer(200, 2s);
  EXPECT_TRUE(keepers.empty());
}

// Its answers are too far apart for shedding, and purchases are never shed.
TEST_F(Batching, AGroupFarBelowTheLoadIsSentCallsThatCanStillBeAnswered) {
  may_shed = true;
  timeout = 5s;
  answer_gap = 200ms;
  for (const bool purchases : {false, true}) {
    urgent = purchases;
    offer(2000, 20s);
    answered = 0;
    offer(2000, 5s);
    EXPECT_GT(answered, 25 * 25) << purchases;  // Half of what 25 bodies hold.
  }
}

TEST_F(Batching, ABusyGroupThatQueuesIsSentFewerBodies) {
  const auto bodies_in_a_second = [this] {
    offer(2000, 200ms);
    const uint64_t before = bodies();
    offer(2000, 1s);
    return bodies() - before;
  };
  pressure = true;
  EXPECT_GE(bodies_in_a_second(), 500);
  round_trip = 18ms;
  EXPECT_LE(bodies_in_a_second(), 85);
  round_trip = 40ms;
  EXPECT_GE(bodies_in_a_second(), 65);
  pressure = false;
  EXPECT_GE(bodies_in_a_second(), 195);
}

TEST_F(Batching, OnlyACrowdedGroupIsSentLessWhenItSlowsDown) {
  const auto answers_in_a_second = [this] {
    answered = 0;
    offer(10'000, 1s);
    return answered;
  };
  answers_in_a_second();
  round_trip = 60ms;
  answers_in_a_second();
  EXPECT_GT(answers_in_a_second(), 9000);
  may_shed = true;
  healthy = wire::Feedback::kCrowded;
  EXPECT_LT(answers_in_a_second(), 5000);
}

// What leaves past the window must use up the allowance, and shedding must not renew it.
TEST_F(Batching, DemandPastCapacityGetsTheOldRateAndNotForLong) {
  const auto answers_in = [this](int calls_per_s, Duration length) {
    answered = 0;
    offer(calls_per_s, length);
    return answered;
  };
  answers_in(5000, 1s);
  round_trip = 60ms;
  may_shed = true;
  answers_in(5000, 2s);
  answers_in(20'000, 1s);
  const size_t at_first = answers_in(20'000, 1s);
  EXPECT_GT(at_first, 4500);
  EXPECT_LT(at_first, 6500);
  answers_in(20'000, 4s);
  answers_in(10, 2s);
  EXPECT_LT(answers_in(5000, 1s), 2500);
}

TEST_F(Batching, TheWindowGrowsToFillALongPath) {
  round_trip = 100ms;
  may_shed = true;
  offer(20'000, 3s);
  answered = 0;
  offer(20'000, 1s);
  EXPECT_GT(answered, 19'000);
}

TEST_F(Batching, APathThatSuddenlyGrowsLongIsFilledAgainOnceTheOldOneIsForgotten) {
  offer(5000, 1s);
  round_trip = 300ms;
  may_shed = true;
  EXPECT_GT(answers_a_second_after(5000, 70s), 4500);
}

TEST_F(Batching, ADelayThatTheLeastWindowDoesNotShortenCostsOnlySeconds) {
  offer(2000, 1s);
  round_trip = 300ms;
  may_shed = true;
  EXPECT_GT(answers_a_second_after(2000, 10s), 1800);
}

TEST_F(Batching, ADelayThatACrowdedReplicaExplainsKeepsTheWindowSmall) {
  offer(2000, 1s);
  round_trip = 300ms;
  healthy = wire::Feedback::kCrowded;
  may_shed = true;
  EXPECT_LT(answers_a_second_after(2000, 10s), 500);
}

// Its bodies wait longer to fill than an overloaded queue may be old.
TEST_F(Batching, SheddingEndsWithTheRushOnALongPath) {
  round_trip = 80ms;
  may_shed = true;
  offer(2000, 1s);
  offer(400'000, 1s);
  offer(2000, 2s);
  answered = 0;
  offer(2000, 1s);
  EXPECT_GT(answered, 1900);
}

TEST_F(Batching, SlowSyncsAtALowRateLeaveTheWindowOpenForARush) {
  offer(1000, 1s);
  round_trip = 60ms;
  offer(1000, 3s);
  longest_wait = {};
  offer(10'000, 1s);
  EXPECT_LE(longest_wait, round_trip + 20ms);
}

TEST_F(Batching, AStandingQueueBringsFewerCopies) {
  healthy = first_replicas(5);
  offer(1000, 100ms);
  EXPECT_EQ(std::popcount(keepers[bodies()]), 5);
  round_trip = 10ms;
  offer(1000, 100ms);
  EXPECT_EQ(std::popcount(keepers[bodies()]), 3);
}

TEST_F(Batching, AKeeperThatWasOftenLateIsSparedForAWhile) {
  constexpr ReplicaId kLate = 4;
  pressure = true;
  for (int round = 0; round < 100; ++round) {
    healthy = first_replicas(5) & ~only(kLate);
    offer(1000, 4ms);
    healthy = first_replicas(5);
    offer(1000, 4ms);
  }
  keepers.clear();
  offer(1000, 100ms);
  const size_t kept =
      std::ranges::count_if(keepers, [](const auto& body) { return contains(body.second, kLate); });
  EXPECT_LT(kept, keepers.size() / 5);
}

TEST_F(Batching, ABodyIsPackedAgainAfterASecondOnlyIfTheLeaderIsNotHeard) {
  lost = 10;
  leader = 0;
  may_shed = true;
  offer(100, 2s);
  EXPECT_LT(longest_wait, 1s);
  leader = 1;
  offer(100, 500ms);
  EXPECT_GT(longest_wait, 1s);  // So it has been answered.
}

TEST_F(Batching, ALostBodyDelaysNoOther) {
  lost = 10;
  offer(1000, 500ms);
  EXPECT_EQ(longest_wait, round_trip);
}

}  // namespace
}  // namespace tessera::channel
