// The stream of offers, through a client whose replies are scripted.
#include "tessera/host/client/offers.h"

#include <gtest/gtest.h>

#include <deque>
#include <future>
#include <thread>

namespace tessera::client {
namespace {

constexpr api::EventId kListedEvent = api::event_id(1, 0);

class OfferStream : public testing::Test {
 protected:
  static Reply answer(api::Result result) {
    return {.cause = Cause::kAnswered, .result = std::move(result)};
  }
  static Reply page_of(const std::vector<uint64_t>& numbers, uint64_t next) {
    api::OfferPage page{.next = next};
    for (const uint64_t number : numbers) page.offers.push_back({.hold_number = number});
    return answer(page);
  }

  // It stops itself at the offer with the number `last`.
  Reply follow(uint64_t after, uint64_t last = 0) {
    const auto submit = [this](Request request, Callback done) {
      cursors_.push_back(std::get<api::ReadOffers>(request.command).after);
      if (replies_.empty()) return unanswered_.set_value(std::move(done));
      done(std::move(replies_.front()));
      replies_.pop_front();
    };
    const auto hear = [&](const api::Offer& offer) {
      if (heard_.emplace_back(offer.hold_number) == last) stop_.request_stop();
    };
    return follow_offers(submit, kListedEvent, after, hear, stop_.get_token());
  }

  std::deque<Reply> replies_;
  std::promise<Callback> unanswered_;
  std::vector<uint64_t> cursors_;
  std::vector<uint64_t> heard_;
  std::stop_source stop_;
};

TEST_F(OfferStream, GivesEachOfferOnceThoughReadsFailUntilItIsRefused) {
  replies_ = {page_of({4, 7}, 7), {.cause = Cause::kShed},
              page_of({}, 7),     {.cause = Cause::kTimedOut},
              page_of({8}, 8),    answer(api::Status::kCursorTooOld)};
  EXPECT_TRUE(follow(3).is(api::Status::kCursorTooOld));
  EXPECT_EQ(heard_, (std::vector<uint64_t>{4, 7, 8}));
  EXPECT_EQ(cursors_, (std::vector<uint64_t>{3, 7, 7, 7, 7, 8}));
}

TEST_F(OfferStream, GivesNoOfferAfterItIsStopped) {
  replies_ = {page_of({1, 2, 3}, 3)};
  EXPECT_EQ(follow(0, 2).cause, Cause::kClosed);
  EXPECT_EQ(heard_, (std::vector<uint64_t>{1, 2}));
}

TEST_F(OfferStream, StopsWithoutWaitingForAReadWhoseAnswerComesLater) {
  std::future<Callback> read = unanswered_.get_future();
  std::thread follower([this] { EXPECT_EQ(follow(0).cause, Cause::kClosed); });
  const Callback done = read.get();
  stop_.request_stop();
  follower.join();
  done(page_of({1}, 1));
  EXPECT_TRUE(heard_.empty());
}

}  // namespace
}  // namespace tessera::client
