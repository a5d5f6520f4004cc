#include "tessera/tools/bench/http_forms.h"

#include <gtest/gtest.h>

#include "tessera/tickets/json/results.h"

namespace tessera::bench {
namespace {

constexpr api::EventId kEvent = 65536;

class HttpAnswers : public testing::Test {
 protected:
  // A hold as a gateway writes it.
  [[nodiscard]] json::Object held() const {
    json::Object body{{"event", json::event_text(kEvent)}};
    json::write_result(body, held_, stamp_, &venue_);
    return body;
  }
  client::Reply read(unsigned status, const json::Object& body) {
    client::Reply reply;
    AnswerReader(venue_).read(kEvent, status, json::to_text(body), reply);
    return reply;
  }

  const api::SeatIndex venue_{api::grid_manifest(2, 3, 10)};
  const api::Held held_{{0xabc}, {.seats = {{14, 2}}}, 700, 5'000};
  const Stamp stamp_{99, 1'900'000'000'123};
};

TEST_F(HttpAnswers, AHoldIsReadBackAsItWasWritten) {
  const client::Reply reply = read(201, held());
  EXPECT_EQ(reply.outcome, client::Outcome::kDone);
  EXPECT_EQ(reply.stamp, stamp_);
  EXPECT_EQ(reply.result, api::Result(held_));
}

TEST_F(HttpAnswers, WhatTheCheckerCannotSeeIsCheckedHere) {
  EXPECT_ANY_THROW(read(200, held()));
  EXPECT_ANY_THROW(read(500, {{"code", "internal_error"}}));
  const std::vector<std::pair<std::string, json::Value>> slips{{"/event", "evt_1"},
                                                               {"/seats/0/price", 1},
                                                               {"/seats/0/tier", "other"},
                                                               {"/seats/1/row", "none"},
                                                               {"/expires_at", "soon"}};
  for (const auto& [pointer, wrong] : slips) {
    json::Value body = held();
    body.at_pointer(pointer) = wrong;
    EXPECT_ANY_THROW(read(201, body.as_object())) << pointer;
  }
}

TEST_F(HttpAnswers, ARefusalMustHaveTheStatusOfItsCode) {
  json::Object body{
      {"event", json::event_text(kEvent)}, {"code", "sold_out"}, {"outcome", "not_done"}};
  json::write_stamp(body, stamp_);
  body["status"] = 409;
  EXPECT_TRUE(read(409, body).is(api::Status::kSoldOut));
  body["status"] = 410;
  EXPECT_ANY_THROW(read(410, body));
}

}  // namespace
}  // namespace tessera::bench
