// The rule by which a thread refuses holds, on a fake clock. journal/gateway-cost.md has the costs.
#include "tessera/frontends/gateway/overload.h"

#include <gtest/gtest.h>

#include "tessera/frontends/gateway/routes.h"
#include "tessera/host/http/backlog.h"

namespace tessera::gateway {
namespace {

struct Transport {
  bool alone = false;  // As in http::Backlog::overdue.
  Duration answer_cost{};
  Duration refusal_cost{};
};
constexpr Transport kOverHttp1{true, Duration(40), Duration(20)};
constexpr Transport kOverHttp2{false, Duration(20), Duration(6)};
constexpr Transport kInBatches{false, Duration(20), Duration(2)};

// One thread that gets holds at an even pace, for five seconds.
class Rush {
 public:
  Rush(Transport transport, int times_the_capacity) : transport_(transport) {
    for (Duration next{}; spent_ < kLength;) {
      for (; next <= spent_; next += transport.answer_cost / times_the_capacity)
        backlog_.join(std::make_shared<Hold>(*this, next));
      if (backlog_.empty()) spent_ = next;
      backlog_.run_slice();
    }
  }

  [[nodiscard]] int64_t percent_of_capacity() const { return 100 * answering_ / kLength; }
  [[nodiscard]] Duration longest_wait() const { return longest_wait_; }

 private:
  static constexpr Duration kLength = 5s;

  class Hold final : public http::Backlog::Member {
   public:
    Hold(Rush& rush, Duration sent) : rush_(rush), sent_(sent) {}
    void take_turn() override { rush_.serve(sent_); }

   private:
    Rush& rush_;
    Duration sent_;
  };

  void serve(Duration sent) {
    backlog_.on_read(kKiB);
    head_.overdue = backlog_.overdue(transport_.alone);
    if (refusal_if_overdue(route_, head_) != nullptr) {
      spent_ += transport_.refusal_cost;
    } else {
      spent_ += transport_.answer_cost;
      answering_ += transport_.answer_cost;
    }
    longest_wait_ = std::max(longest_wait_, spent_ - sent);
  }

  const Transport transport_;
  const Route& route_ =
      *match("POST", std::to_array<std::string_view>({"v1", "events", "gala", "holds"})).route;
  http::Request head_;
  Duration spent_{};
  Duration answering_{};
  Duration longest_wait_{};
  http::Backlog backlog_{{[this] { return Instant(spent_); }, [this] { return spent_; }}};
};

TEST(Overload, AtItsCapacityAThreadAnswersEveryCallAtOnce) {
  for (const Transport& transport : {kOverHttp1, kOverHttp2, kInBatches}) {
    const Rush rush(transport, 1);
    EXPECT_EQ(rush.percent_of_capacity(), 100);
    EXPECT_EQ(rush.longest_wait(), transport.answer_cost);
  }
}

TEST(Overload, AtTwiceItsCapacityBatchesKeepMostAnswersAndHearPromptly) {
  const Rush rush(kInBatches, 2);
  EXPECT_GE(rush.percent_of_capacity(), 85);
  EXPECT_LT(rush.longest_wait(), 100ms);
}

// A known issue. To tell all the excess would take the whole thread, so most of it queues.
TEST(Overload, AtTwiceItsCapacityHttp1IsExpectedToWaitSeconds) {
  const Rush rush(kOverHttp1, 2);
  EXPECT_GT(rush.longest_wait(), 2s);
  EXPECT_GE(rush.percent_of_capacity(), 80);
}

// A known issue. The excess hears promptly, but its refusals take the time of answers.
TEST(Overload, AtTwiceItsCapacityHttp2IsExpectedToLoseAnswers) {
  const Rush rush(kOverHttp2, 2);
  EXPECT_LT(rush.percent_of_capacity(), 65);
  EXPECT_GE(rush.percent_of_capacity(), 50);
  EXPECT_LT(rush.longest_wait(), 100ms);
}

}  // namespace
}  // namespace tessera::gateway
