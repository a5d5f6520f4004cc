#include <gtest/gtest.h>

#include <boost/json/parse.hpp>

#include "tessera/frontends/gateway/events.h"
#include "tessera/frontends/gateway/problems.h"
#include "tessera/frontends/gateway/target.h"
#include "tessera/frontends/gateway/waiting_room.h"
#include "tessera/host/client/outcome.h"
#include "tessera/tickets/api/damaged_page.h"

namespace tessera::gateway {
namespace {

using client::Cause;
using client::Outcome;

SharedEvent event_of(api::EventId id, uint32_t seats) {
  return std::make_shared<const Event>(id, api::SeatIndex(api::grid_manifest(1, 1, seats)));
}

TEST(EventCache, DropsWhatWasUsedLongestAgo) {
  EventCache cache(2'500 * EventCache::kBytesPerSeat);
  cache.insert(event_of(1, 1'000));
  cache.insert(event_of(2, 1'000));
  ASSERT_TRUE(cache.find(1));
  cache.insert(event_of(3, 1'000));
  EXPECT_TRUE(cache.find(1));
  EXPECT_FALSE(cache.find(2));
  EXPECT_TRUE(cache.find(3));
}

TEST(EventCache, VenuesOfSingleSeatsTakeOnlySoMuchMoreThanOthers) {
  EventCache cache;
  cache.insert(std::make_shared<const Event>(1, api::SeatIndex(api::grid_manifest(9, 99, 10))));
  const api::PackedManifest singles{pack(api::grid_manifest(100, 2'500, 1))};
  for (api::EventId id = 2; id < 10; ++id)
    cache.insert(std::make_shared<const Event>(id, index_of(singles)));
  size_t kept = 0;
  for (api::EventId id = 2; id < 10; ++id) kept += cache.find(id) ? 1 : 0;
  const size_t bytes = cache.find(9)->bytes;
  EXPECT_GT(bytes, api::kMaxSeats * (sizeof(api::Row) + 3 * sizeof(std::string)));
  EXPECT_LE(kept * (bytes - api::kMaxSeats * EventCache::kBytesPerSeat),
            EventCache::kMaxExcessBytes);
  EXPECT_TRUE(cache.find(1));
}

TEST(EventCache, KeepsTheFirstOfTwoCopies) {
  EventCache cache;
  const SharedEvent first = cache.insert(event_of(1, 10));
  EXPECT_EQ(cache.insert(event_of(1, 10)), first);
}

// As a page of changes with very long labels can be.
TEST(Rooms, AnAnswerLargerThanItsRoomWaitsOnlyForTheRoomToEmpty) {
  http::Room room(2 * http::kSmallBytes);
  http::Response huge{.body = std::string(3 * http::kSmallBytes, 'x')};
  {
    http::Claim other(&room);
    ASSERT_TRUE(other.grow_to(1));
    EXPECT_FALSE(put_in(&room, huge));
  }
  EXPECT_TRUE(put_in(&room, huge));
}

TEST(WaitingRoom, AGroupFillsItsPartOfWhatTheOthersLeave) {
  WaitingRoom room(64);
  std::vector<WaitingRoom::Place> places;
  const auto fill = [&](GroupId group, WaitingRoom::Reach reach) {
    const size_t before = places.size();
    while (auto place = room.admit(group, 1, reach)) places.push_back(std::move(*place));
    return places.size() - before;
  };
  EXPECT_EQ(fill(0, WaitingRoom::kStranger), 16);
  EXPECT_EQ(fill(0, WaitingRoom::kUsual), 48 - 16);
  EXPECT_EQ(fill(0, WaitingRoom::kUrgent), 56 - 48);
  EXPECT_EQ(fill(1, WaitingRoom::kUsual), 6);
  places.clear();
  EXPECT_EQ(fill(1, WaitingRoom::kUsual), 48);
}

TEST(Homes, ADateIsWhereItsSeriesIs) {
  const api::EventId series = api::series_id(1, 0);
  const api::EventId date = api::date_id(series, 1);
  Homes homes;
  homes.note(series, {.group = 1, .underway = true});
  EXPECT_TRUE(homes.is_underway(date));
  homes.note(api::date_id(series, 2), {.group = 1});
  EXPECT_FALSE(homes.is_underway(series));
  EXPECT_EQ(homes.of(series), 1);
  EXPECT_EQ(homes.of(date), 1);
}

TEST(Silences, ADateIsAsSilentAsItsSeries) {
  const api::EventId series = api::series_id(1, 0);
  Silences silences;
  silences.on_asked(api::date_id(series, 1));
  EXPECT_TRUE(silences.is_silent(api::date_id(series, 2), kNever));
  silences.on_answered(series);
  EXPECT_FALSE(silences.is_silent(api::date_id(series, 1), kNever));
}

TEST(Target, APathMeansTheSameWithAQueryAsWithout) {
  for (const std::string path : {"/", "/a", "/a/", "//a", "/a//b", "/./a", "/v1/evt_1/seat-map"}) {
    EXPECT_EQ(parse_target(path).segments, parse_target(path + "?x=1").segments) << path;
  }
}

TEST(Problems, AnAnswerThatCannotBeReadIsNoTimeout) {
  const Problem problem = problem_of(client::Reply{.cause = Cause::kAnswered});
  EXPECT_EQ(problem.code, "internal_error");
  EXPECT_TRUE(problem.unknown);
}

constexpr auto kKeyed = client::Operation::Tries::kKeyed;

TEST(Problems, OverloadIs429WithRetryAfter) {
  const http::Response response =
      to_response(problem_of({.outcome = Outcome::kUnknown, .cause = Cause::kShed}));
  EXPECT_EQ(response.status, 429);
  EXPECT_EQ(response.headers.back().name, "Retry-After");
  EXPECT_EQ(boost::json::parse(response.body).at("outcome"), "unknown");
}

TEST(Problems, ADamagedPayloadIsNotToBeRetried) {
  const channel::Completion shed{.ending = channel::Ending::kShed,
                                 .result = bytes_of(api::kDamagedPage)};
  const http::Response response = to_response(problem_of(client::judge(shed, {}, true, true)));
  EXPECT_EQ(response.status, 500);
  EXPECT_EQ(response.outcome, "payload_damaged");
  EXPECT_EQ(std::ranges::count(response.headers, "Retry-After", &http::Header::name), 0);
}

TEST(Problems, AKeyedWriteThatWasNotSentIsStillUnknown) {
  for (const Cause cause : {Cause::kShed, Cause::kTimedOut, Cause::kClosed}) {
    const client::Reply unsent{.outcome = Outcome::kNotDone, .cause = cause};
    EXPECT_FALSE(problem_of(client::Operation().after_look_up(unsent)).unknown);
    EXPECT_TRUE(problem_of(client::Operation(kKeyed).after_look_up(unsent)).unknown);
  }
}

TEST(Problems, ALoggedRefusalIsCertainUnlessTheEventIsGone) {
  for (size_t number = 1; number < api::kStatusCount; ++number) {
    const auto status = static_cast<api::Status>(number);
    const Problem problem = problem_of(client::Operation(kKeyed).after_write(
        {.outcome = Outcome::kNotDone, .cause = Cause::kAnswered, .result = status}));
    EXPECT_EQ(problem.status / 100, 4);
    EXPECT_EQ(problem.unknown,
              status == api::Status::kEventArchived || status == api::Status::kNameReused)
        << problem.code;
  }
}

}  // namespace
}  // namespace tessera::gateway
