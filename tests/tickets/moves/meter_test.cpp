#include "tessera/tickets/moves/meter.h"

#include <gtest/gtest.h>

namespace tessera::moves {
namespace {

TEST(Meter, PutsShedCallsThatNameNoEventDownToTheEventsAsTheyWereSent) {
  const api::EventId one = api::event_id(1, 0);
  const api::EventId two = api::event_id(2, 0);
  Meter meter;
  Instant now{1h};
  meter.read(now, {.shed = {{0, 1'000'000}}});  // From before the first reading.
  const auto run = [&](uint64_t shed_per_s) {
    for (int tenth = 0; tenth < 50; ++tenth) {
      for (int batch = 0; batch < 100; ++batch) {
        meter.count(std::array<Request, 3>{
            {{.scope = one, .payload_size = 10}, {.scope = two}, {.scope = two}}});
      }
      meter.read(now += 100ms, {.shed = {{0, shed_per_s / 10}}});
    }
  };
  run(0);
  EXPECT_EQ(meter.rate_of(one).requests_per_s, 1000);
  EXPECT_EQ(meter.shed_per_s(), 0);
  run(1500);
  EXPECT_EQ(meter.rate_of(one).requests_per_s, 1500);
  EXPECT_EQ(meter.rate_of(one).bytes_per_s, 15'000);
  EXPECT_EQ(meter.rate_of(two).requests_per_s, 3000);
  EXPECT_NEAR(meter.shed_per_s(), 1500, 1);
}

TEST(Meter, PutsShedCallsDownToTheEventOrSeriesThatTheyName) {
  const api::EventId hit = api::event_id(1, 0);
  const api::EventId quiet = api::event_id(2, 0);
  const api::EventId date = api::date_id(api::series_id(1, 0), 3);
  const api::EventId copy = api::group_scope(0);
  Meter meter;
  Instant now{1h};
  uint64_t salt = 0;
  for (int tenth = 0; tenth < 50; ++tenth) {
    Meter::Usage usage;
    for (int body = 0; body < 100; ++body) {
      meter.count(std::array<Request, 4>{
          {{.scope = hit}, {.scope = quiet}, {.scope = date}, {.scope = copy}}});
      wire::Shed shed;
      for (const api::EventId scope : {hit, hit, hit, date, copy})
        shed.add({1, wire::Shed::tag_of(scope)}, ++salt);
      usage.shed[shed.tag] += shed.calls;
    }
    meter.read(now += 100ms, usage);
  }
  EXPECT_NEAR(meter.rate_of(hit).requests_per_s, 4000, 400);
  EXPECT_EQ(meter.rate_of(quiet).requests_per_s, 1000);
  EXPECT_NEAR(meter.rate_of(api::tenant_of(date)).requests_per_s, 2000, 300);
  EXPECT_NEAR(meter.shed_per_s(), 4000, 400);
}

}  // namespace
}  // namespace tessera::moves
