// The rule by which a thread refuses holds, on a fake clock. journal/gateway-cost.md has the costs.
#include "tessera/frontends/gateway/overload.h"

#include <gtest/gtest.h>

#include "tessera/frontends/gateway/routes.h"

namespace tessera::gateway {
namespace {

struct Transport {
  Duration reading_cost{};
  Duration answer_cost{};   // With its reading.
  Duration refusal_cost{};  // With its reading.
  bool alone = false;       // Each call has a connection to itself.
};
constexpr Transport kOverHttp1{Duration(8), Duration(40), Duration(20), true};
constexpr Transport kOverHttp2{Duration(4), Duration(20), Duration(6)};
constexpr Transport kInBatches{Duration(1), Duration(20), Duration(2)};

// One thread that gets calls at an even pace for five seconds, and half its capacity after that.
// It takes turns as the server's does: it reads for at most 4 ms, works, and writes the answers.
class Rush {
 public:
  // Of every hundred calls, so many are purchases.
  Rush(Transport transport, double times_the_capacity, int purchases = 0) : transport_(transport) {
    const auto gap = [&] {
      return next_ < kLength
                 ? std::chrono::ceil<Duration>(transport.answer_cost / times_the_capacity)
                 : 2 * transport.answer_cost;
    };
    for (int calls = 0; spent_ < kLength + 2s;) {
      for (const Duration end = spent_ + 4ms; next_ <= spent_ && spent_ < end; ++calls) {
        const Urgency urgency = calls % 100 < purchases ? Urgency::kPurchase : Urgency::kUsual;
        spent_ += transport.reading_cost;
        const Sent call{next_, urgency};
        triage_.has_time_for(urgency) ? triage_.add(urgency, call) : refuse(call);
        next_ += gap();
      }
      const int64_t unread = std::max(spent_ - next_, Duration()) / gap();
      triage_.work(transport.alone ? unread : std::min<int64_t>(unread, 1));
      spent_ += std::exchange(owed_, {});
      if (triage_.empty()) spent_ = std::max(spent_, next_);
    }
  }

  [[nodiscard]] int64_t percent_of_capacity() const { return 100 * answering_ / kLength; }

  Duration longest_wait{};
  Duration longest_answer{};
  Duration longest_purchase{};
  Duration calm_after{};  // From the end of the rush until the last call that was refused or slow.
  int refusals = 0;

 private:
  static constexpr Duration kLength = 5s;

  struct Sent {
    Duration time;
    Urgency urgency;
  };

  void serve(Sent call) {
    const Duration left = transport_.answer_cost - transport_.reading_cost;
    spent_ += left / 3;
    owed_ += left - left / 3;
    if (call.time < kLength && spent_ < kLength + 1ms) answering_ += transport_.answer_cost;
    const Duration wait = spent_ + owed_ - call.time;
    longest_answer = std::max(longest_answer, wait);
    if (call.urgency == Urgency::kPurchase) longest_purchase = std::max(longest_purchase, wait);
    end(wait, wait > 10ms);
  }

  void refuse(Sent call) {
    EXPECT_NE(call.urgency, Urgency::kPurchase);
    spent_ += transport_.refusal_cost - transport_.reading_cost;
    ++refusals;
    end(spent_ - call.time, true);
  }

  void end(Duration wait, bool troubled) {
    longest_wait = std::max(longest_wait, wait);
    if (troubled) calm_after = spent_ - kLength;
  }

  const Transport transport_;
  Duration spent_{};
  Duration next_{};
  Duration owed_{};
  Duration answering_{};
  Triage<Sent> triage_{{[this] { return Instant(spent_); }, [this] { return spent_; }},
                       [this](Sent call) { serve(call); },
                       [this](Sent call) { refuse(call); }};
};

TEST(Overload, AtItsCapacityAThreadAnswersEveryCallAtOnce) {
  for (const Transport& transport : {kOverHttp1, kOverHttp2, kInBatches}) {
    const Rush rush(transport, 1);
    EXPECT_EQ(rush.percent_of_capacity(), 100);
    EXPECT_EQ(rush.refusals, 0);
    EXPECT_EQ(rush.longest_wait, transport.answer_cost);
  }
}

TEST(Overload, AtTwiceItsCapacityBatchesKeepMostAnswersAndHearPromptly) {
  const Rush rush(kInBatches, 2);
  EXPECT_GE(rush.percent_of_capacity(), 85);
  EXPECT_LT(rush.longest_wait, 100ms);
}

TEST(Overload, PurchasesDoNotNoticeARushAndAllIsCalmSoonAfterIt) {
  for (const auto& [transport, times] :
       {std::pair(kOverHttp1, 1.6), {kOverHttp2, 2}, {kInBatches, 2}}) {
    const Rush rush(transport, times, /*purchases=*/5);
    EXPECT_LT(rush.longest_purchase, 20ms);
    EXPECT_LT(rush.longest_answer, 100ms);
    EXPECT_LT(rush.calm_after, 1s);
  }
}

TEST(Overload, NoFloodStopsTheSale) {
  for (const Transport& transport : {kOverHttp1, kOverHttp2, kInBatches})
    EXPECT_GE(Rush(transport, 10).percent_of_capacity(), 10);
}

TEST(Overload, WhereRefusalsCannotKeepUpHttp1KeepsItsAnswers) {
  EXPECT_GE(Rush(kOverHttp1, 2, /*purchases=*/5).percent_of_capacity(), 80);
  EXPECT_GE(Rush(kOverHttp1, 10).percent_of_capacity(), 80);
}

// A known issue. A refusal costs half an answer, so to tell all the excess takes the whole thread.
TEST(Overload, AtTwiceItsCapacityHttp1IsExpectedToFallBehind) {
  EXPECT_GT(Rush(kOverHttp1, 2, /*purchases=*/5).longest_purchase, 100ms);
}

TEST(Overload, ASwampedThreadRefusesNobodyOnceItHasCaughtUp) {
  Duration spent{};
  Triage<int> triage(
      {[&] { return Instant(spent); }, [&] { return spent; }}, [&](int) { spent += 30us; },
      [](int) {});
  const auto take_turn = [&](int calls, size_t unread) {
    for (spent += 4ms; calls > 0 && triage.has_time_for(Urgency::kUsual); --calls)
      triage.add(Urgency::kUsual, 0);
    triage.work(unread);
  };
  while (spent < Duration(1s)) take_turn(500, 5000);
  EXPECT_TRUE(triage.empty());
  EXPECT_TRUE(triage.is_pressed());
  take_turn(5, 0);
  EXPECT_FALSE(triage.is_pressed());
}

// A known issue. The excess hears promptly, but its refusals take the time of answers.
TEST(Overload, AtTwiceItsCapacityHttp2IsExpectedToLoseAnswers) {
  const Rush rush(kOverHttp2, 2);
  EXPECT_LT(rush.percent_of_capacity(), 65);
  EXPECT_GE(rush.percent_of_capacity(), 50);
  EXPECT_LT(rush.longest_wait, 100ms);
}

TEST(Overload, PurchasesGoBeforeReleasesAndThoseBeforeHolds) {
  const auto urgency = [](std::vector<std::string_view> path) {
    path.insert(path.begin(), {"v1", "events", "gala", "holds"});
    return urgency_of(*match("POST", path).route).value();
  };
  std::string order;
  Triage<char> triage(
      {[] { return Instant(); }, [] { return Duration(); }}, [&](char call) { order += call; },
      [](char) { FAIL(); });
  triage.add(urgency({}), 'h');
  triage.add(urgency({"hold_1", "release"}), 'r');
  triage.add(urgency({"hold_1", "purchase"}), 'p');
  triage.work(0);
  EXPECT_EQ(order, "prh");
}

}  // namespace
}  // namespace tessera::gateway
