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
  client::Reply read(unsigned status, const json::Object& body, bool first_try = false) {
    client::Reply reply;
    AnswerReader(venue_).read(kEvent, first_try, status, json::to_text(body), reply);
    return reply;
  }

  // Spoils each in turn. The answer must be refused, or read as another, which the checker sees.
  void expect_each_field_to_count(unsigned status, const json::Object& right) {
    const client::Reply expected = read(status, right);
    json::Value body = right;
    for (std::vector<json::Value*> left{&body}; !left.empty();) {
      json::Value& field = *left.back();
      left.pop_back();
      if (field.is_object()) {
        for (auto& member : field.get_object()) left.push_back(&member.value());
      } else if (field.is_array()) {
        for (json::Value& item : field.get_array()) left.push_back(&item);
      } else {
        const json::Value before = std::exchange(field, spoilt(field));
        EXPECT_FALSE(reads_as(expected, status, body.as_object()))
            << json::to_text(body.as_object());
        field = before;
      }
    }
  }

  static json::Value spoilt(const json::Value& field) {
    if (field.is_bool()) return !field.get_bool();
    if (field.is_number()) return field.to_number<uint64_t>() + 1;
    return boost::json::string(field.get_string()).append("1");
  }

  bool reads_as(const client::Reply& expected, unsigned status, const json::Object& body) {
    try {
      const client::Reply got = read(status, body);
      return got.result == expected.result && got.stamp == expected.stamp &&
             got.outcome == expected.outcome;
    } catch (const std::exception&) {
      return false;
    }
  }

  const api::SeatIndex venue_{api::grid_manifest(2, 3, 10, 50)};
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

TEST_F(HttpAnswers, NoFieldGoesUnread) {
  const api::Places places{.seats = {{14, 2}}, .standing = {0, 3}};
  const api::Manifest& manifest = venue_.manifest();
  const auto counts = [](const auto& named) { return std::vector<api::Counts>(named.size()); };
  const std::vector<std::pair<unsigned, api::Result>> answers{
      {201, api::Held{{0xabc}, places, 700, 5'000}},
      {201, api::Purchased{1, 700, {1, 350}}},
      {201, api::Purchased{.order = 1, .total = 700, .parts = {{kEvent + 1, 700, 2}}}},
      {200, api::Refunded{1, 350}},
      {200,
       api::Order{.id = 2, .time = 4, .lineage = {.package = 1, .package_reference = "tour-1"}}},
      {200, api::OrderChanged{700, 350, {kEvent + 1, 2}, 3}},
      {200,
       api::Order{
           .id = 2,
           .time = 4,
           .lineage = {.from = {0, 1}, .received = true, .passed = places, .passed_total = 700}}},
      {200, api::Availability{.sections = counts(manifest.sections),
                              .tiers = counts(manifest.tiers),
                              .pools = counts(manifest.pools)}},
      {200, api::Order{1, 2, "three", 4, places, 700, places, 700, Bytes(6, 'x')}},
      {200, api::Order{.id = 1, .time = 4, .payload_erased = true}}};
  for (const auto& [status, result] : answers) {
    json::Object body{{"event", json::event_text(kEvent)}};
    json::write_result(body, result, stamp_, &venue_);
    EXPECT_EQ(read(status, body).result, result);
    expect_each_field_to_count(status, body);
  }
  expect_each_field_to_count(504, {{"type", "urn:tessera:timed_out"},
                                   {"status", 504},
                                   {"code", "timed_out"},
                                   {"outcome", "unknown"}});
}

TEST_F(HttpAnswers, ARefusalMustHaveTheStatusOfItsCode) {
  json::Object body{
      {"event", json::event_text(kEvent)}, {"code", "sold_out"}, {"outcome", "not_done"}};
  json::write_stamp(body, stamp_);
  body["status"] = 409;
  body["type"] = "urn:tessera:sold_out";
  expect_each_field_to_count(409, body);
  EXPECT_TRUE(read(409, body).is(api::Status::kSoldOut));
  body["status"] = 410;
  EXPECT_ANY_THROW(read(410, body));
}

TEST_F(HttpAnswers, AReusedKeyIsUnknownOnAFirstTryAndOtherwiseNotDone) {
  json::Object body{{"event", json::event_text(kEvent)}, {"code", "id_reused"}, {"status", 422}};
  body["type"] = "urn:tessera:id_reused";
  json::write_stamp(body, stamp_);
  for (const bool first_try : {false, true}) {
    body["outcome"] = first_try ? "unknown" : "not_done";
    EXPECT_TRUE(read(422, body, first_try).is(api::Status::kIdReused));
    EXPECT_ANY_THROW(read(422, body, !first_try));
  }
}

}  // namespace
}  // namespace tessera::bench
