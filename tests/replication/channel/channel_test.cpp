#include "tessera/replication/channel/channel.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

#include "sim/harness/names.h"
#include "tessera/base/codec.h"
#include "tessera/replication/channel/credit.h"
#include "tessera/replication/wire/client_messages.h"

namespace tessera::channel {
namespace {

class OneWrite : public testing::Test, Network {
 protected:
  OneWrite() {
    Bytes incompressible(10'000);
    std::ranges::generate(incompressible, std::minstd_rand());
    channel_.submit({.kind = RequestKind::kWrite,
                     .payload = std::move(incompressible),
                     .done = [this](const Completion& end) { ending = end.ending; }},
                    now_);
    channel_.poll(now_);
  }

  void hear(const wire::ClientNews& news, ByteView bytes = {}) {
    Bytes message = encode(wire::ToClient{.feedback = feedback, .news = news});
    append(message, bytes);
    channel_.on_datagram({.key = KeyKind::kSaleReply, .message = message}, now_);
    channel_.poll(now_);
  }
  void submit(Call call) { channel_.submit(std::move(call), now_); }
  void answer(uint64_t sequence, const Bytes& parcel = encode(wire::ParcelAnswer{})) {
    hear(wire::ParcelPiece{.sequence = sequence, .total = static_cast<uint32_t>(parcel.size())},
         parcel);
  }

  // A replica says every millisecond that it lacks the body. Returns the bytes sent meanwhile.
  size_t miss_for(Duration length) {
    sent_bytes_ = 0;
    for (const Instant end = now_ + length; now_ < end; now_ += 1ms) {
      hear(wire::BodyMissing{1, {wire::kEverything}});
    }
    return sent_bytes_;
  }

  void pass(Duration time) { channel_.poll(now_ += time); }
  // As a process that gets no processor.
  void sleep(Duration time) { now_ += time; }
  void queue_another() {
    feedback.live = true;
    feedback.grant.window_bytes = 1;
    hear(wire::BodiesPending{});
    channel_.submit({.done = [this](const Completion& end) { ending = end.ending; }}, now_);
    pass(0us);
  }

  wire::Feedback feedback;
  size_t most_asked_for_members = 0;  // At once.
  std::optional<Ending> ending;
  std::map<uint64_t, Bytes> bodies;  // As they were sent, by their numbers.

 private:
  void send(std::span<const Address> to, KeyKind, ByteView head, ByteView tail) override {
    if (std::ranges::equal(head, encode(wire::ToReplica(wire::MembersAsk{})))) {
      most_asked_for_members = std::max(most_asked_for_members, to.size());
    }
    sent_bytes_ += tail.size();
    const auto message = decode<wire::ToReplica>(head);
    if (const auto* piece = message ? std::get_if<wire::BodyPiece>(&*message) : nullptr) {
      Bytes& body = bodies[piece->sequence];
      body.resize(piece->shape().size());
      std::ranges::copy(tail, body.begin() + piece->offset);
    }
  }

  size_t sent_bytes_ = 0;
  Instant now_{1h};
  sim::ClusterFile file_{std::vector<Address>(5, {1, 1})};
  Channel channel_{{}, {}, 5, file_, *this};
};

TEST_F(OneWrite, IsAnsweredThroughTheBodyThatItWasPackedIntoAgain) {
  hear(wire::BodyGone{1});
  answer(2);
  EXPECT_EQ(ending, Ending::kAnswered);
}

// Each parcel has room for one answer, and each reader asks for another from its callback.
TEST_F(OneWrite, IsFollowedByLargeReadsThatEachGetTheirTurn) {
  constexpr uint16_t kReaders = 5;
  feedback.live = true;
  answer(1);
  std::vector<int> turns;
  std::function<void(int)> read = [&](int reader) {
    submit({.done = [&, reader](const Completion& end) {
      if (end.ending != Ending::kAnswered) return;
      turns.push_back(reader);
      read(reader);
    }});
  };
  for (int reader = 0; reader < kReaders; ++reader) read(reader);
  for (uint64_t sequence = 2; sequence < 9; ++sequence) {
    pass(1ms);
    Bytes parcel = encode(wire::ParcelAnswer{});
    for (uint16_t other = 1; other < kReaders; ++other)
      append(parcel, encode(wire::ParcelAnswer{other, wire::ParcelAnswer::kNoRoom}));
    answer(sequence, parcel);
  }
  EXPECT_EQ(turns, (std::vector{0, 1, 2, 3, 4, 0, 1}));
}

// A flight keeps no copy of its payloads, but gathers them from its calls.
TEST_F(OneWrite, IsFollowedByABodyThatIsSentAgainWholeAfterSomeOfItsCallsHaveLeftIt) {
  feedback.live = true;
  answer(1);
  uint8_t filler = 0;
  for (const RequestKind kind : {RequestKind::kWrite, RequestKind::kKeptPayload, RequestKind::kRead,
                                 RequestKind::kWrite, RequestKind::kWrite}) {
    submit({.kind = kind, .payload = Bytes(300, ++filler), .done = [](const Completion&) {}});
  }
  pass(1ms);
  const Bytes first = std::exchange(bodies.at(2), {});
  ASSERT_GT(first.size(), 5 * 300);
  answer(2, encode(wire::ParcelAnswer{0}, wire::ParcelAnswer{2, wire::ParcelAnswer::kNoRoom},
                   wire::ParcelAnswer{3, wire::ParcelAnswer::kNoRoom}));
  hear(wire::BodyMissing{2, {{0, static_cast<uint32_t>(first.size())}}});
  EXPECT_EQ(bodies.at(2), first);
}

TEST_F(OneWrite, IsSentAgainOnlyWithCredit) {
  feedback.live = true;
  EXPECT_GT(miss_for(500ms), 4 * kMiB);
  feedback.live = false;
  EXPECT_LT(miss_for(100ms), kMiB);
  EXPECT_EQ(miss_for(2s), 0);
  feedback.reserve_bytes = 1;
  EXPECT_GT(miss_for(1ms), 0);
}

TEST_F(OneWrite, KeepsTheCallBehindItThroughAnOutageInWhichTheClientNeverRan) {
  queue_another();
  sleep(3s);
  feedback.grant.shed_after_ms = 50;
  hear(wire::BodiesPending{});
  EXPECT_EQ(ending, std::nullopt);
}

TEST_F(OneWrite, LosesTheCallBehindItIfTheOverloadCameBeforeThat) {
  feedback.grant.shed_after_ms = 50;
  queue_another();
  sleep(3s);
  hear(wire::BodiesPending{});
  EXPECT_EQ(ending, Ending::kShed);
}

TEST_F(OneWrite, IsFollowedByCallsThatAreSentThoughPolledLongAfterARush) {
  feedback.live = true;
  feedback.grant.shed_after_ms = 50;
  answer(1);
  uint64_t sequence = 1;
  for (const Duration gathering : {100ms, 2000ms}) {
    ending.reset();
    submit({.done = [this](const Completion& end) { ending = end.ending; }});
    pass(gathering);
    answer(++sequence);
    EXPECT_EQ(ending, Ending::kAnswered);
  }
}

TEST_F(OneWrite, KeepsTheCallBehindItThroughAnOutageThatFollowsAHiccup) {
  for (const uint16_t patience_ms : {1000, 225}) {
    feedback.grant.shed_after_ms = patience_ms;
    queue_another();
    sleep(3s);
    hear(wire::BodiesPending{});
    EXPECT_EQ(ending, std::nullopt);
  }
}

class InARush : public OneWrite {
 protected:
  void SetUp() override {
    feedback.grant.shed_after_ms = 50;
    queue_another();
    ASSERT_GT(shed_within(300ms, true), 0);
  }

  // Of a call every 10 ms, which the window holds back.
  int shed_within(Duration length, bool heard) {
    shed_ = 0;
    for (Duration passed{}; passed < length; passed += 10ms) {
      submit({.done = [this](const Completion& end) { shed_ += end.ending == Ending::kShed; }});
      pass(10ms);
      if (heard) hear(wire::BodiesPending{});
    }
    return shed_;
  }

 private:
  int shed_ = 0;
};

TEST_F(InARush, SheddingEndsWhenTheGroupLosesItsLeader) {
  feedback.live = false;
  shed_within(100ms, true);
  EXPECT_EQ(shed_within(3s, true), 0);
}

TEST_F(InARush, SheddingEndsWhenTheGroupFallsSilent) {
  shed_within(600ms, false);
  EXPECT_EQ(shed_within(3s, false), 0);
}

TEST_F(OneWrite, IsFollowedByAnUrgentReadThatBusyDisksDoNotShed) {
  feedback.live = true;
  answer(1);
  ending.reset();
  submit({.urgent = true, .done = [this](const Completion& end) { ending = end.ending; }});
  pass(1ms);
  for (uint64_t sequence = 2; sequence < 9; ++sequence)
    answer(sequence, encode(wire::ParcelAnswer::no_time_for(0)));
  answer(9);
  EXPECT_EQ(ending, Ending::kAnswered);
}

TEST_F(OneWrite, IsFollowedByAReadWithoutRoomThatYieldsToAPurchaseAndIsShed) {
  feedback.live = true;
  feedback.grant.window_bytes = 1;
  feedback.grant.shed_after_ms = 50;
  answer(1);
  std::optional<Ending> purchase;
  submit({.done = [this](const Completion& end) { ending = end.ending; }});
  pass(1ms);
  submit({.urgent = true, .done = [&](const Completion& end) { purchase = end.ending; }});
  answer(2, encode(wire::ParcelAnswer{0, wire::ParcelAnswer::kNoRoom}));
  pass(60ms);
  answer(3);
  EXPECT_EQ(purchase, Ending::kAnswered);
  EXPECT_EQ(ending, Ending::kShed);
}

// All word comes just after a probe, and so just after the displaced address has been asked.
TEST_F(OneWrite, AsksAllForNewerMembersThoughItDoubtsTheOnesThatItHas) {
  Membership members = founding_membership(5);
  members.since = Index{1};
  members.members[4] = Member{}.moved({tag_of(sim::name_at({1, 1}))}, sim::name_at({2, 1}));
  hear(members);
  pass(1s);
  ASSERT_EQ(most_asked_for_members, 1);
  feedback.members_since = Index{2};
  hear(wire::BodiesPending{});
  EXPECT_EQ(most_asked_for_members, 5);
}

TEST(CreditTest, OldWordOfARushShedsNothingHoweverSeldomClientsMayProbe) {
  const Timing timing;
  Credit credit(timing);
  const Instant now(1h);
  wire::Feedback rush;
  rush.live = true;
  rush.probe_gap_ms = 1000;
  rush.grant.shed_after_ms = 50;
  credit.hear(rush, now);
  credit.on_sent(2 * kKiB, now);
  EXPECT_EQ(credit.shed_after(false, now + 400ms), 50ms);
  EXPECT_EQ(credit.shed_after(false, now + 800ms), std::nullopt);
  EXPECT_EQ(credit.shed_after(true, now + 800ms), 50ms);
}

TEST(CreditTest, SpendingTheLastOfAReserveLeavesNoDebt) {
  const Timing timing;
  Credit credit(timing);
  const Instant now(1h);
  const wire::Feedback outage{.reserve_bytes = 64 * kKiB};
  credit.on_sent(2 * kKiB, now - 1s);
  credit.hear(outage, now);
  credit.on_sent(outage.reserve_bytes - 10, now);
  credit.on_sent(2 * kKiB, now);
  ASSERT_FALSE(credit.may_resend(now));
  credit.hear(outage, now + 1ms);
  EXPECT_TRUE(credit.may_resend(now + 1ms));
}

}  // namespace
}  // namespace tessera::channel
