#include "tessera/host/client/survey.h"

#include <gtest/gtest.h>

#include <deque>
#include <thread>

#include "tessera/host/net/poll.h"

namespace tessera::client {
namespace {

// Of two groups, of which group 0 has answered.
class Surveys : public testing::Test {
 protected:
  void begin(std::optional<GroupId> named) {
    survey_.before(
        2, named, 1h,
        [](const api::AvoidGroups& /*report*/, const std::optional<Reply>& /*failure*/) {});
    answer({.cause = Cause::kAnswered, .result = api::Located{}});
  }
  void answer(Reply reply) {
    const Callback done = std::move(open_.front().second);
    open_.pop_front();
    survey_.note_poll();
    done(std::move(reply));
  }
  // Null while it still asks.
  const api::AvoidGroups* report() {
    return std::get_if<api::AvoidGroups>(&open_.at(0).first.command);
  }

  std::deque<std::pair<Request, Callback>> open_;
  Survey survey_{[this](Request request, Callback done) {
    open_.emplace_back(std::move(request), std::move(done));
  }};
};

TEST_F(Surveys, AGroupIsNotSilentWhileTheCallerDoesNotPoll) {
  begin({});
  std::this_thread::sleep_for(Survey::kPatience);
  answer({.cause = Cause::kTimedOut});
  ASSERT_EQ(report(), nullptr);
  answer({.cause = Cause::kAnswered, .result = api::Located{}});
  ASSERT_NE(report(), nullptr);
  EXPECT_TRUE(report()->groups.empty());
}

TEST_F(Surveys, AGroupThatNeverAnswersIsAvoided) {
  begin({});
  for (int polls = 0; polls < 20 && report() == nullptr; ++polls) {
    std::this_thread::sleep_for(survey_.due() - net::now());
    answer({.cause = Cause::kTimedOut});
  }
  ASSERT_NE(report(), nullptr);
  EXPECT_EQ(report()->groups, std::vector<GroupId>{1});
}

TEST_F(Surveys, AQuestionThatIsShedClosesNoNamedGroup) {
  begin(1);
  answer({.cause = Cause::kShed});
  ASSERT_NE(report(), nullptr);
  EXPECT_TRUE(report()->groups.empty());
}

}  // namespace
}  // namespace tessera::client
