#include "tessera/host/client/pacing.h"

#include <gtest/gtest.h>

#include "tessera/host/net/poll.h"

namespace tessera::client {
namespace {

// Ten stadiums are to be created in group 0.
class PacedCreations : public testing::Test {
 protected:
  PacedCreations() {
    for (uint64_t serial = 1; serial <= 10; ++serial) create(api::event_id(serial, 0));
  }
  void create(api::EventId event, Duration timeout = 1h) {
    pacing_.submit({.event = event, .command = stadium_, .timeout = timeout},
                   [this](Reply&& /*reply*/) { ++ended_; });
  }
  void end_one(Cause cause) {
    const Callback done = std::move(open_.at(0));
    open_.pop_front();
    done({.cause = cause});
  }

  api::CreateEvent stadium_{api::pack(api::grid_manifest(100, 50, 50))};
  std::deque<Callback> open_;
  size_t ended_ = 0;
  Pacing pacing_{{[this](const Request& /*request*/, Callback done) {
    open_.push_back(std::move(done));
    return RequestId{};
  }}};
};

TEST_F(PacedCreations, ReachTheirGroupAFewAtATime) {
  for (; !open_.empty(); end_one(Cause::kAnswered)) EXPECT_LE(open_.size(), 3);
  EXPECT_EQ(ended_, 10);
}

TEST_F(PacedCreations, HoldUpNeitherOtherGroupsNorOtherCalls) {
  const size_t before = open_.size();
  create(api::event_id(11, 1));
  pacing_.submit({.command = api::ListEvents{}}, [](Reply&& /*reply*/) {});
  EXPECT_EQ(open_.size(), before + 2);
}

TEST_F(PacedCreations, DoNotWaitInTurnForASilentGroup) {
  const size_t under_way = open_.size();
  pacing_.expire(net::now() + 1h);
  EXPECT_EQ(open_.size(), under_way);
  EXPECT_EQ(ended_, 10 - under_way);
  EXPECT_EQ(pacing_.due(), kNever);
}

TEST_F(PacedCreations, EndAtTheirOwnTimeouts) {
  create(api::event_id(11, 0), 1min);
  create(api::event_id(12, 0), Duration::max());
  EXPECT_LE(pacing_.due(), net::now() + 1min);
  pacing_.expire(pacing_.due());
  EXPECT_EQ(ended_, 1);
  pacing_.expire(net::now() + 2h);
  for (; !open_.empty(); end_one(Cause::kAnswered)) EXPECT_LE(open_.size(), 3);
  EXPECT_EQ(ended_, 12);
}

TEST_F(PacedCreations, WaitLongerWhileTheGroupAnswers) {
  const Instant first_due = pacing_.due();
  end_one(Cause::kAnswered);
  pacing_.expire(first_due);
  EXPECT_EQ(ended_, 1);
}

TEST_F(PacedCreations, StayPacedAfterATimeout) {
  for (; !open_.empty(); end_one(Cause::kTimedOut)) EXPECT_LE(open_.size(), 3);
  EXPECT_EQ(ended_, 10);
}

TEST_F(PacedCreations, AllLeaveAtAClose) {
  end_one(Cause::kClosed);
  EXPECT_EQ(open_.size(), 9);
}

}  // namespace
}  // namespace tessera::client
