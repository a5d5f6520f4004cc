// A waiting list in a group that gets no requests.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

using IdleList = Scenario;
INSTANTIATE_TEST_SUITE_P(Seeds, IdleList, kScriptSeeds);

TEST_P(IdleList, ItsOpeningIsLoggedAtOnceAndThenTheGroupRests) {
  start();
  const UnixMs opens_at = true_time(world->now() + 3s);
  ASSERT_EQ(status_of(send(api::Amend{.hold_ms = 2000, .opens_at = opens_at}, 0)),
            api::Status::kOk);
  ASSERT_EQ(status_of(send(api::SetList{}, 0)), api::Status::kOk);
  ASSERT_EQ(status_of(send(api::JoinList{7, {{2}}})), api::Status::kOk);
  const auto wait_until = [&](UnixMs time) {
    wait(static_cast<int64_t>(time - true_time(world->now())) * 1ms);
    return report(a).commit;
  };
  const Index before = wait_until(opens_at - 1);
  EXPECT_GT(wait_until(opens_at + 60), before);
  const Index last = wait_until(opens_at + 4000);
  EXPECT_EQ(wait_until(opens_at + 9000), last);
  const auto entry = std::get<api::ListEntry>(result_of(send(api::ReadListEntry{7})));
  EXPECT_EQ(entry.state, api::EntryState::kExpired);
}

}  // namespace
}  // namespace tessera::sim
