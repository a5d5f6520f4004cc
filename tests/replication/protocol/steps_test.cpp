#include "tessera/replication/peers/steps.h"

#include <gtest/gtest.h>

namespace tessera::peers {
namespace {

constexpr UnixMs kStart = 1'800'000'000'000;
constexpr UnixMs kHourMs = 3'600'000;

class Stepping : public testing::Test {
 protected:
  Stepping() { watch(kStart, 0, 0); }

  // With this replica's monotonic clock and a peer's. Gives the step's two times, or zeros.
  std::pair<UnixMs, UnixMs> watch(UnixMs time, uint64_t own_ms, uint64_t peers_ms) {
    const Steps::Readings readings{Steps::Steady{.ms = own_ms}, Steps::Steady{peers_run, peers_ms}};
    const Step step = steps_.watch(time, log_time, readings).value_or(Step{});
    return {step.from, step.to};
  }

  static constexpr std::pair<UnixMs, UnixMs> kNone{};
  UnixMs log_time = kStart;
  tessera::Run peers_run{1};

 private:
  Steps steps_;
};

TEST_F(Stepping, ForwardIsRememberedUntilTheLogHasPassedIt) {
  const std::pair step(kStart, kStart + kHourMs);
  EXPECT_EQ(watch(kStart + kHourMs + 50, 50, 50), step);
  log_time = step.first;
  EXPECT_EQ(watch(kStart + kHourMs + 9000, 9000, 9000), step);
  log_time = step.second;
  EXPECT_EQ(watch(kStart + kHourMs + 9050, 9050, 9050), kNone);
}

TEST_F(Stepping, BackIsForgottenOnceTheLogHasGoneBackAtAll) {
  const std::pair step(kStart, kStart - 2 * kHourMs);
  EXPECT_EQ(watch(step.second + 50, 50, 50), step);
  EXPECT_EQ(watch(step.second + 100, 100, 100), step);
  log_time = kStart - kHourMs;
  EXPECT_EQ(watch(step.second + 150, 150, 150), kNone);
}

TEST_F(Stepping, BackIsNotLoggedAgainByOneThatSawItsEntriesFirst) {
  watch(kStart + 60'000, 60'000, 60'000);
  log_time = kStart + 50'000;
  watch(kStart + 60'010, 60'010, 60'010);
  EXPECT_EQ(watch(kStart + 50'020, 60'020, 60'020), kNone);
}

TEST_F(Stepping, ThatTheLogHasMissedAddsUp) {
  watch(kStart + kHourMs, 0, 0);
  EXPECT_EQ(watch(kStart + 2 * kHourMs + 50, 50, 50), std::pair(kStart, kStart + 2 * kHourMs));
  EXPECT_EQ(watch(kStart + 100, 100, 100), kNone);
}

TEST_F(Stepping, IsNotWhatOneSuspendedMachineSees) {
  EXPECT_EQ(watch(kStart + kHourMs, 50, kHourMs), kNone);
  EXPECT_EQ(watch(kStart + 2 * kHourMs, 50 + kHourMs, kHourMs + 50), kNone);
}

// Expected to fail: it asserts the miss. Two virtual machines were frozen with all their clocks,
// and the peer that ran throughout is heard too late.
TEST(FrozenMajority, IsTakenForAStepThatItsWitnessDoesNotUndo) {
  Steps steps;
  const auto at = [](uint64_t ms) { return Steps::Steady{.ms = ms}; };
  steps.watch(kStart, kStart, {at(0), at(0), at(0)});
  const UnixMs woken = kStart + 15'000;
  EXPECT_TRUE(steps.watch(woken, kStart, {at(0), at(0)}));
  EXPECT_FALSE(steps.watch(woken + 150, woken, {at(150), at(150), at(15'150)}));
}

// Expected to fail: it asserts the miss. The log has taken a step back that no saved look shows.
TEST(LooksThatLagTheLog, HideAStepForward) {
  const Instant restart = Instant{} + 2s;
  const UnixMs log_time = kStart - kHourMs;
  const auto step_by_looks_at = [&](UnixMs time) {
    Steps steps;
    steps.watch(log_time + 62'000, log_time, {});
    return steps.ask(Steps::Looks(3, Look{time, Instant{}}), 2, restart);
  };
  ASSERT_TRUE(step_by_looks_at(log_time));
  EXPECT_FALSE(step_by_looks_at(kStart));
}

TEST_F(Stepping, IsNotALeapOfOneMonotonicClock) {
  EXPECT_EQ(watch(kStart + 50, kHourMs, 50), kNone);
  EXPECT_EQ(watch(kStart + 100, kHourMs + 50, kHourMs), kNone);
}

TEST_F(Stepping, IsNotHiddenByAPeersRestart) {
  peers_run = tessera::Run{2};
  EXPECT_EQ(watch(kStart + kHourMs, 0, 9 * kHourMs), std::pair(kStart, kStart + kHourMs));
}

}  // namespace
}  // namespace tessera::peers
