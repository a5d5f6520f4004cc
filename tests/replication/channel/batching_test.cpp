#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <deque>
#include <map>
#include <random>

#include "sim/harness/names.h"
#include "tessera/base/codec.h"
#include "tessera/replication/channel/channel.h"
#include "tessera/replication/wire/client_messages.h"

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
  wire::Feedback feedback{.live = true, .grant = {.window_bytes = 4 * kMiB}};  // From replica 0.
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
    Bytes message = encode(wire::ToClient{.feedback = feedback, .news = piece});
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
  EXPECT_GE(bodies(), wire::Grant{}.window_bytes / wire::kFullBodyBytes);
  EXPECT_LE(bodies(), 8);
}

TEST_F(Batching, SilenceStopsAClient) {
  may_shed = true;
  timeout = 100ms;
  offer(1000, 100ms);
  round_trip = 1h;
  offer(1000, 100ms);
  const uint64_t before = bodies();
  offer(1000, 3s);
  EXPECT_EQ(bodies(), before);

  round_trip = 4ms;
  EXPECT_GT(answers_a_second_after(1000, 200ms), 990);
}

TEST_F(Batching, APauseBetweenCallsIsNoSilence) {
  offer(200, 100ms);
  const uint64_t before = bodies();
  offer(1, 3s);
  EXPECT_EQ(bodies(), before + 3);
}

TEST_F(Batching, TheWindowBoundsWhatIsUnanswered) {
  may_shed = true;
  feedback.grant = {.window_bytes = 44 * kKiB, .shed_after_ms = 60};
  round_trip = 20ms;
  answers_a_second_after(10'000, 1s);
  longest_wait = {};
  EXPECT_NEAR(answers_a_second_after(10'000, {}), 1800, 250);  // About 40 calls in each trip.
  EXPECT_LT(longest_wait, 100ms);
}

// Its answers are too far apart for shedding, and purchases are never shed.
TEST_F(Batching, AGroupFarBelowTheLoadIsSentCallsThatCanStillBeAnswered) {
  may_shed = true;
  timeout = 5s;
  answer_gap = 200ms;
  feedback.grant.window_bytes = 128 * kKiB;
  for (const bool purchases : {false, true}) {
    urgent = purchases;
    offer(2000, 20s);
    answered = 0;
    offer(2000, 5s);
    EXPECT_GT(answered, 25 * 25) << purchases;  // Half of what 25 bodies hold.
  }
}

TEST_F(Batching, TheGrantSetsHowOftenBodiesLeave) {
  const auto bodies_in_a_second = [this] {
    offer(2000, 200ms);
    const uint64_t before = bodies();
    offer(2000, 1s);
    return bodies() - before;
  };
  round_trip = 6ms;
  EXPECT_GE(bodies_in_a_second(), 500);
  feedback.grant.gap_us = 5000;
  EXPECT_NEAR(bodies_in_a_second(), 200, 5);
}

TEST_F(Batching, ALongPathIsFilled) {
  round_trip = 100ms;
  EXPECT_GT(answers_a_second_after(20'000, 3s), 19'000);
}

TEST_F(Batching, APathThatSuddenlyGrowsLongIsFilledAgain) {
  offer(2000, 1s);
  round_trip = 300ms;
  EXPECT_GT(answers_a_second_after(2000, 10s), 1800);
}

// Its bodies wait longer to fill than an overloaded queue may be old.
TEST_F(Batching, SheddingEndsWithTheRushOnALongPath) {
  round_trip = 80ms;
  may_shed = true;
  offer(2000, 1s);
  feedback.grant.shed_after_ms = 60;
  offer(400'000, 1s);
  EXPECT_GT(answers_a_second_after(2000, 2s), 1900);
}

TEST_F(Batching, SlowSyncsAtALowRateLeaveTheWindowOpenForARush) {
  offer(1000, 1s);
  round_trip = 60ms;
  offer(1000, 3s);
  longest_wait = {};
  offer(10'000, 1s);
  EXPECT_LE(longest_wait, round_trip + 20ms);
}

TEST_F(Batching, PayloadsGoWhereTheSharesSay) {
  offer(1000, 100ms);
  EXPECT_EQ(keepers[bodies()], first_replicas(5));
  feedback.grant.shares = {255, 0, 255, 255, 0};
  offer(1000, 100ms);
  EXPECT_EQ(keepers[bodies()], only(0) | only(2) | only(3));
}

TEST_F(Batching, ABodyIsPackedAgainAfterASecondOnlyIfTheLeaderIsNotHeard) {
  lost = 10;
  feedback.leader = 0;
  may_shed = true;
  offer(100, 2s);
  EXPECT_LT(longest_wait, 1s);
  feedback.leader = 1;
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
