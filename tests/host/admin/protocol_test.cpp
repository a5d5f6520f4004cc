#include <gtest/gtest.h>

#include "tessera/host/admin/exchange.h"
#include "tessera/host/admin/names.h"
#include "tessera/host/admin/responder.h"

namespace tessera::admin {
namespace {

TEST(Advice, NamesVouchOnlyIfThatMakesAMajority) {
  replica::Report report;
  report.membership = founding_membership(5);
  report.awaited = only(3) | only(4);
  EXPECT_NE(describe_wait(0, 1, report).find("vouch --group 0 --replica 1"), std::string::npos);
  report.awaited |= only(2);
  EXPECT_EQ(describe_wait(0, 1, report).find("vouch"), std::string::npos);
  EXPECT_NE(describe_wait(0, 1, report).find("tessera recover"), std::string::npos);
}

class Protocol : public testing::Test, public Network {
 protected:
  static constexpr ReplicaId kReplica = 2;

  Protocol() { restart(); }

  void send(std::span<const Address> /*to*/, KeyKind key, ByteView head, ByteView tail) override {
    EXPECT_EQ(key, KeyKind::kOperatorReply);
    EXPECT_LE(head.size() + tail.size() + kSealBytes, kMinDatagramBytes);
    replies_.push_back(copy_of(head));
  }

  void restart() {
    responder_ = std::make_unique<Responder>(
        kReplica, Uid{++runs_, 0}, *this,
        [this](const Request& /*request*/, const Responder::Respond& respond) {
          ++acted_;
          respond({.value = answer_});
        });
  }

  void deliver(const Bytes& ask, KeyKind key = KeyKind::kOperator) {
    responder_->on_datagram({.key = key, .run = {9, 9}, .message = ask}, now_);
  }

  void take_replies(Exchange& exchange) {
    for (const Bytes& reply : std::exchange(replies_, {})) {
      if (const auto challenge = unwrap<Challenge>(reply)) exchange.on_challenge(*challenge);
      if (const auto part = unwrap<Part>(reply)) exchange.on_part(*part);
    }
  }

  void round(Exchange& exchange) {
    deliver(exchange.ask());
    take_replies(exchange);
  }

  static Answered<Bytes> answer_of(const Exchange& exchange) {
    return exchange.answer().value_or(Answered<Bytes>{.error = "none"});
  }

  std::unique_ptr<Responder> responder_;
  std::vector<Bytes> replies_;
  Bytes answer_{1, 2, 3};
  Instant now_{1h};
  uint64_t runs_ = 0;
  int acted_ = 0;
};

TEST_F(Protocol, StatusTakesOneRoundAndAChangeTakesTwo) {
  Exchange status(1, kReplica, GetStatus{});
  round(status);
  EXPECT_EQ(answer_of(status).value, answer_);

  Exchange change(2, kReplica, HandOver{});
  round(change);
  EXPECT_EQ(acted_, 1);
  round(change);
  EXPECT_EQ(acted_, 2);
  EXPECT_EQ(answer_of(change).value, answer_);
}

TEST_F(Protocol, AReplayNeverActsAgain) {
  Exchange change(1, kReplica, HandOver{});
  round(change);
  const Bytes recorded = change.ask();
  deliver(recorded);
  ASSERT_EQ(acted_, 1);

  // Other calls come and go meanwhile, so that the first is forgotten.
  for (int second = 0; second < 30; ++second) {
    replies_.clear();
    Exchange other(100 + second, kReplica, Checkpoint{});
    round(other);
    round(other);
    deliver(recorded);
    ASSERT_EQ(acted_, 2 + second);
    now_ += 1s;
  }
  now_ = Instant{1h};
  restart();
  deliver(recorded);
  EXPECT_EQ(acted_, 31);
}

TEST_F(Protocol, LostAnswersAreRepeatedWithoutActingAgain) {
  Exchange change(1, kReplica, HandOver{});
  for (int second = 0; second < 30; ++second, now_ += 1s) {
    deliver(change.ask());
    std::erase_if(replies_, [](const Bytes& reply) { return reply[0] == Part::kTag; });
    take_replies(change);
  }
  round(change);
  round(change);
  EXPECT_EQ(answer_of(change).value, answer_);
  EXPECT_EQ(acted_, 1);
}

TEST_F(Protocol, ARestartInTheMiddleIsReportedAndNotRetried) {
  Exchange change(1, kReplica, HandOver{});
  round(change);
  restart();
  round(change);
  EXPECT_NE(answer_of(change).error.find("restarted"), std::string::npos);
  EXPECT_EQ(acted_, 0);
}

TEST_F(Protocol, IgnoresOtherKeysOtherReplicasAndTruncatedAsks) {
  const Bytes ask = Exchange(1, kReplica, GetStatus{}).ask();
  deliver(ask, KeyKind::kSale);
  deliver(ask, KeyKind::kReplica);
  deliver(Exchange(1, kReplica + 1, GetStatus{}).ask());
  for (size_t size = 0; size < ask.size(); ++size) deliver(copy_of(ByteView(ask).first(size)));
  EXPECT_EQ(acted_, 0);
  EXPECT_TRUE(replies_.empty());
}

TEST_F(Protocol, ALongAnswerSurvivesALostPartAndIsNeverMixedWithAnother) {
  Exchange status(1, kReplica, GetStatus{});
  answer_.assign(10'000, 1);
  deliver(status.ask());
  replies_.pop_back();
  take_replies(status);
  EXPECT_FALSE(status.answer());

  answer_.assign(10'000, 2);
  deliver(status.ask());
  std::reverse(replies_.begin(), replies_.end());
  take_replies(status);
  EXPECT_EQ(answer_of(status).value, answer_);
}

TEST_F(Protocol, AnOversizedAnswerBecomesAnError) {
  answer_.resize(kMaxAnswerBytes + 1);
  Exchange status(1, kReplica, GetStatus{});
  round(status);
  EXPECT_NE(answer_of(status).error.find("too large"), std::string::npos);
}

}  // namespace
}  // namespace tessera::admin
