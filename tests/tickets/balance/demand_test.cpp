// workloads/moving-demand.toml on a model of five groups that have a capacity, whose meters lag,
// and whose moves take time.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "tessera/tickets/balance/balancer.h"

namespace tessera::balance {
namespace {

constexpr size_t kGroups = 5;
constexpr size_t kShows = 80;
constexpr double kCapacity = 300'000;  // Requests a second, of about a kilobyte.
constexpr double kStoredBytesPerRequest = 70;
constexpr Duration kStep = 50ms;
constexpr double kStepS = kStep / 1.0s;

class Market {
 public:
  Market(double per_s, unsigned seed) : random_(seed) {
    double sum = 0;
    for (size_t rank = 1; rank <= kShows; ++rank) sum += std::pow(rank, -0.9);
    for (size_t rank = 1; rank <= kShows; ++rank) {
      shows_.push_back({GroupId(rank % kGroups), per_s * std::pow(rank, -0.9) / sum});
    }
  }

  void rerank() {
    for (size_t at = 1; at < kShows; ++at) {
      std::swap(shows_[at].per_s, shows_[random_() % (at + 1)].per_s);
    }
  }

  // Returns the most that any group was offered meanwhile, in means.
  double run_for(Duration duration) {
    double worst = 0;
    for (const Instant end = now_ + duration; now_ < end; now_ += kStep) {
      PerGroup offered{};
      for (const Show& show : shows_) offered[show.group] += show.per_s;
      worst = std::max(worst, std::ranges::max(offered) * static_cast<double>(groups_) /
                                  std::accumulate(offered.begin(), offered.end(), 0.0));
      sell(offered);
      for (size_t source = 0; source < groups_; ++source) copy_from(source);
      if (now_.time_since_epoch() % Balancer::kPeriod == 0us) review();
    }
    return worst;
  }

  void add_group() { ++groups_; }

  // From now on each group stands still about so often, for up to `longest`.
  void stall(Duration every, Duration longest) {
    stall_every_ = every;
    longest_stall_ = longest;
  }

  // What it is offered, in means.
  [[nodiscard]] double share_of(size_t group) const {
    double its = 0;
    double all = 0;
    for (const Show& show : shows_) {
      its += show.group == group ? show.per_s : 0;
      all += show.per_s;
    }
    return its * static_cast<double>(groups_) / all;
  }

  size_t take_orders() { return std::exchange(orders_, 0); }

 private:
  using PerGroup = std::array<double, kGroups + 1>;
  struct Show {
    GroupId group = 0;
    double per_s = 0;
    double metered = 0;
    double metered_shed = 0;
    double size_bytes = kMiB;
    std::optional<GroupId> bound_for;
    double copied_bytes = 0;
    Instant ordered;
    double size_when_ordered = 0;
    std::optional<Instant> arrived;
  };

  double noise(double most) {
    return 1 + most * (static_cast<double>(random_() % 2001) / 1000 - 1);
  }

  // How many steps' calls the group's meter hears of in this step. Calls wait through a stall, and
  // are then served, or reported as shed, within a few steps.
  double pace_of(size_t group) {
    if (stall_every_ == 0us) return 1;
    if (random_() % (stall_every_ / kStep) == 0)
      stalled_until_[group] = now_ + longest_stall_ * (random_() % 101) / 100;
    const double pace = now_ < stalled_until_[group] ? 0 : std::min(steps_owed_[group] + 1, 1.7);
    steps_owed_[group] += 1 - pace;
    return pace;
  }

  void sell(const PerGroup& offered) {
    const double weight = 1 - std::exp(-kStepS / 0.4);
    PerGroup pace{};
    for (size_t group = 0; group < groups_; ++group) {
      pace[group] = pace_of(group);
      const double arriving = std::max(offered[group] * pace[group], 1.0);
      shed_[group] = std::max(1 - kCapacity * noise(0.1) / arriving, 0.0);
    }
    for (Show& show : shows_) {
      const double per_s = show.per_s * noise(0.1) * pace[show.group];
      show.metered += (per_s - show.metered) * weight;
      show.metered_shed += (per_s * shed_[show.group] - show.metered_shed) * weight;
      show.size_bytes += per_s * (1 - shed_[show.group]) * kStepS * kStoredBytesPerRequest;
    }
  }

  void copy_from(size_t source) {
    constexpr size_t kAtOnce = 8;
    constexpr double kBytesPerS = 64 * kMiB;
    // A group that sheds takes no more from a mover than from each of its 50 clients.
    constexpr double kBytesPerSWhenFull = kCapacity * 1000 / 50;
    // A move is undone once it has fallen four million results behind.
    constexpr double kMostBehind = 4e6 * kStoredBytesPerRequest;
    constexpr Duration kSteps = 200ms;
    std::vector<Show*> leaving;
    PerGroup bound{};
    for (Show& show : shows_) {
      if (show.group != source || !show.bound_for || leaving.size() == kAtOnce) continue;
      leaving.push_back(&show);
      ++bound[*show.bound_for];
    }
    for (Show* show : leaving) {
      const GroupId to = show->bound_for.value_or(0);
      if (now_ < show->ordered + kSteps) continue;
      show->copied_bytes +=
          kStepS * std::min(kBytesPerS / static_cast<double>(leaving.size()),
                            shed_[to] > 0 ? kBytesPerSWhenFull / bound[to] : INFINITY);
      const double left = show->size_bytes - show->copied_bytes;
      if (left > 0 && left < show->size_when_ordered + kMostBehind) continue;
      show->bound_for.reset();
      show->copied_bytes = 0;
      if (left > 0) continue;
      show->group = to;
      show->arrived = now_;
    }
  }

  void review() {
    Loads loads(groups_, api::GroupLoad{});
    for (size_t event = 0; event < kShows; ++event) {
      const Show& show = shows_[event];
      api::GroupLoad& load = loads[show.group].value();
      const auto per_s = static_cast<uint64_t>(show.metered);
      load.hottest.push_back({event,
                              {per_s, per_s * 1000},
                              static_cast<uint64_t>(show.size_bytes),
                              false,
                              show.bound_for});
      if (show.arrived) load.hottest.back().arrived_ms_ago = (now_ - *show.arrived) / 1ms;
      load.rate.requests_per_s += per_s;
      load.rate.bytes_per_s += per_s * 1000;
      load.shed_per_s += static_cast<uint64_t>(show.metered_shed);
      ++load.events;
    }
    for (const Order& order : balancer_.review(now_, loads)) {
      shows_[order.event].bound_for = order.to;
      shows_[order.event].ordered = now_;
      shows_[order.event].size_when_ordered = shows_[order.event].size_bytes;
      ++orders_;
    }
  }

  Balancer balancer_{{}};
  std::vector<Show> shows_;
  PerGroup shed_{};  // The part of what each is offered.
  Duration stall_every_{};
  Duration longest_stall_{};
  std::array<Instant, kGroups + 1> stalled_until_{};
  PerGroup steps_owed_{};
  size_t groups_ = kGroups;
  size_t orders_ = 0;
  Instant now_{1h};
  std::mt19937 random_;
};

constexpr unsigned kSeeds = 10;

TEST(MovingDemand, UpToCapacityItIsEvenWithinFiveSecondsAndThenLeftAlone) {
  for (const double of_capacity : {0.3, 0.67, 0.9, 1.0}) {
    for (unsigned seed = 1; seed <= kSeeds; ++seed) {
      SCOPED_TRACE(testing::Message() << of_capacity << " of capacity, seed " << seed);
      Market market(of_capacity * kGroups * kCapacity, seed);
      for (int ranking = 0; ranking < 2; ++ranking) {
        market.rerank();
        market.run_for(5s);
        EXPECT_LE(market.take_orders(), 30);
        EXPECT_LE(market.run_for(15s), 1.15);
        EXPECT_EQ(market.take_orders(), 0);
      }
    }
  }
}

// How soon depends on how fast they can be copied.
void expect_to_get_even(double of_capacity, unsigned seed) {
  SCOPED_TRACE(testing::Message() << of_capacity << " of capacity, seed " << seed);
  Market market(of_capacity * kGroups * kCapacity, seed);
  for (int ranking = 0; ranking < 3; ++ranking) {
    market.run_for(ranking > 0 ? 20s : 0s);
    market.rerank();
  }
  market.run_for(of_capacity > 1 ? 120s : 20s);
  EXPECT_LE(market.take_orders(), 60);
  EXPECT_LE(market.run_for(60s), 1.15);
  EXPECT_EQ(market.take_orders(), 0);
}

TEST(MovingDemand, WithLargeEventsOrPastCapacityItGetsEvenAndIsThenLeftAlone) {
  for (const double of_capacity : {0.9, 1.0, 1.1, 1.33}) {
    for (unsigned seed = 1; seed <= kSeeds; ++seed) expect_to_get_even(of_capacity, seed);
  }
}

TEST(MovingDemand, AtTwiceTheCapacityItGetsEven) {
  for (unsigned seed = 1; seed <= kSeeds; ++seed) expect_to_get_even(2, seed);
}

// A known issue: in this seed a hot show grows as fast as a full group takes its copy, so its move
// does not end.
TEST(MovingDemand, AtTwiceTheCapacityItIsExpectedToFailToGetEven) {
  EXPECT_NONFATAL_FAILURE(expect_to_get_even(2, 13), "1.15");
}

// The same issue. Copies into and out of full groups are slow, so some seeds take longer.
TEST(MovingDemand, AGroupThatIsAddedAtTwiceTheCapacityIsExpectedToLackItsShareAfter15Seconds) {
  for (unsigned seed = 1; seed <= kSeeds; ++seed) {
    Market market(2 * kGroups * kCapacity, seed);
    market.rerank();
    market.run_for(60s);
    market.add_group();
    market.run_for(15s);
    const bool is_slow = seed == 2 || seed == 6 || seed == 9;
    EXPECT_EQ(market.share_of(kGroups) < 0.85, is_slow) << "seed " << seed;
    EXPECT_GE(market.share_of(kGroups), 0.7) << "seed " << seed;
  }
}

// Taking each reading for the demand made 40 moves in such 20 s, and left a group with 1.5 means.
TEST(MovingDemand, StallsAreNotTakenForChangesOfDemand) {
  for (const double of_capacity : {0.67, 1.33}) {
    for (unsigned seed = 1; seed <= kSeeds; ++seed) {
      SCOPED_TRACE(testing::Message() << of_capacity << " of capacity, seed " << seed);
      Market market(of_capacity * kGroups * kCapacity, seed);
      market.stall(/*every=*/2s, /*longest=*/300ms);
      market.rerank();
      market.run_for(20s);
      EXPECT_LE(market.take_orders(), 30);
      EXPECT_LE(market.run_for(20s), 1.15);
      EXPECT_LE(market.take_orders(), 5);
    }
  }
}

TEST(MovingDemand, AtTwiceTheCapacityItMakesFewMoves) {
  for (unsigned seed = 1; seed <= kSeeds; ++seed) {
    Market market(2 * kGroups * kCapacity, seed);
    for (int ranking = 0; ranking < 6; ++ranking) {
      market.rerank();
      market.run_for(20s);
      EXPECT_LE(market.take_orders(), 30) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace tessera::balance
