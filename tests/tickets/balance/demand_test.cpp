// workloads/moving-demand.toml on a model of five groups that have a capacity, whose meters lag,
// and whose moves take time.
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "tessera/tickets/balance/balancer.h"
#include "tessera/tickets/balance/capacity.h"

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
    capacity_.fill(kCapacity);
    swing_.fill(1);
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
  // In kCapacity.
  void set_capacity(size_t group, double part) { capacity_[group] = part * kCapacity; }
  // From now on each group's capacity is drawn anew about once a second, within this part of it.
  void swing(double most) { most_swing_ = most; }
  void add_show(GroupId group, double per_s) { shows_.push_back({group, per_s}); }
  [[nodiscard]] GroupId group_of_last_show() const { return shows_.back().group; }

  // What the groups answer meanwhile, as a part of the sum of their capacities.
  double use_over(Duration duration) {
    answered_ = possible_ = 0;
    run_for(duration);
    return answered_ / possible_;
  }
  // How often an event has gone back within half a minute to the group that it left.
  [[nodiscard]] size_t returns() const { return returns_; }

  // From now on each group stands still about so often, for up to `longest`.
  void stall(Duration every, Duration longest) {
    stall_every_ = every;
    longest_stall_ = longest;
  }

  // What it is offered, over its capacity's part of what all are.
  [[nodiscard]] double share_of(size_t group) const {
    double its = 0;
    double all = 0;
    for (const Show& show : shows_) {
      its += show.group == group ? show.per_s : 0;
      all += show.per_s;
    }
    return its / all * std::accumulate(capacity_.data(), capacity_.data() + groups_, 0.0) /
           capacity_[group];
  }

  size_t take_orders() { return std::exchange(orders_, 0); }

 private:
  using PerGroup = std::array<double, kGroups + 1>;
  struct Show {
    GroupId group = 0;
    double per_s = 0;
    double metered = 0;
    double size_bytes = kMiB;
    std::optional<GroupId> bound_for;
    double copied_bytes = 0;
    Instant ordered;
    double size_when_ordered = 0;
    std::optional<Instant> arrived;
    GroupId came_from = 0;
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
      if (most_swing_ > 0 && random_() % (1s / kStep) == 0) swing_[group] = noise(most_swing_);
      const double capacity = capacity_[group] * swing_[group] * noise(0.1);
      shed_[group] = std::max(1 - capacity / arriving, 0.0);
      metered_shed_[group] += (arriving * shed_[group] - metered_shed_[group]) * weight;
      answered_ += std::min(arriving, capacity);
      possible_ += capacity;
      // A request and its kilobyte are two units of work.
      periods_[group].served += 2 * std::min(arriving, capacity) * kStepS;
      periods_[group].shed |= shed_[group] > 0;
    }
    for (Show& show : shows_) {
      const double per_s = show.per_s * noise(0.1) * pace[show.group];
      show.metered += (per_s - show.metered) * weight;
      show.size_bytes += per_s * (1 - shed_[show.group]) * kStepS * kStoredBytesPerRequest;
    }
  }

  void copy_from(size_t source) {
    constexpr size_t kAtOnce = 8;
    constexpr double kBytesPerS = 64 * kMiB;
    // A group that sheds takes as much from a mover as from four of its 50 clients.
    constexpr double kPartWhenFull = 4.0 / 54;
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
          kStepS *
          std::min(kBytesPerS / static_cast<double>(leaving.size()),
                   shed_[to] > 0 ? capacity_[to] * 1000 * kPartWhenFull / bound[to] : INFINITY);
      const double left = show->size_bytes - show->copied_bytes;
      if (left > 0 && left < show->size_when_ordered + kMostBehind) continue;
      show->bound_for.reset();
      show->copied_bytes = 0;
      if (left > 0) continue;
      returns_ += show->arrived && show->came_from == to && now_ < *show->arrived + 30s ? 1 : 0;
      show->came_from = std::exchange(show->group, to);
      show->arrived = now_;
    }
  }

  void review() {
    Loads loads(groups_, api::GroupLoad{});
    for (size_t event = 0; event < shows_.size(); ++event) {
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
      ++load.events;
    }
    for (size_t group = 0; group < groups_; ++group) {
      periods_[group].length = Balancer::kPeriod;
      gauges_[group].follow(std::exchange(periods_[group], {}));
      loads[group].value().shed_per_s = static_cast<uint64_t>(metered_shed_[group]);
      loads[group].value().capacity = gauges_[group].read();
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
  PerGroup metered_shed_{};
  PerGroup capacity_{};
  PerGroup swing_{};
  double most_swing_ = 0;
  std::array<Gauge, kGroups + 1> gauges_;
  std::array<Gauge::Period, kGroups + 1> periods_{};
  double answered_ = 0;
  double possible_ = 0;
  size_t returns_ = 0;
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

// In this seed a hot show grows as fast as a full group takes bytes from one client.
TEST(MovingDemand, AtTwiceTheCapacityAHotShowStillMoves) { expect_to_get_even(2, 13); }

TEST(MovingDemand, AGroupThatIsAddedAtTwiceTheCapacityHasItsShareAfter15Seconds) {
  for (unsigned seed = 1; seed <= kSeeds; ++seed) {
    Market market(2 * kGroups * kCapacity, seed);
    market.rerank();
    market.run_for(60s);
    market.add_group();
    market.run_for(15s);
    EXPECT_GE(market.share_of(kGroups), 0.85) << "seed " << seed;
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

// A known issue: in this seed stalls in a row make a group shed for long enough to be measured.
TEST(MovingDemand, ALimitThatIsMeasuredAmidStallsIsExpectedToCauseLateMoves) {
  Market market(0.67 * kGroups * kCapacity, 76);
  market.stall(/*every=*/2s, /*longest=*/300ms);
  market.rerank();
  market.run_for(20s);
  market.take_orders();
  market.run_for(20s);
  EXPECT_GT(market.take_orders(), 5);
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

// Its last two groups have half the capacity, so the five have that of four.
Market unequal_market(double of_capacity, unsigned seed) {
  Market market(of_capacity * 4 * kCapacity, seed);
  market.set_capacity(3, 0.5);
  market.set_capacity(4, 0.5);
  market.rerank();
  return market;
}

template <class Story>
void for_loads_and_seeds(std::initializer_list<double> of_capacities, Story story) {
  for (const double of_capacity : of_capacities) {
    for (unsigned seed = 1; seed <= kSeeds; ++seed) {
      SCOPED_TRACE(testing::Message() << of_capacity << " of capacity, seed " << seed);
      story(of_capacity, seed);
    }
  }
}

TEST(UnequalGroups, TheyAnswerTheSumOfTheirCapacitiesAndAreThenLeftAlone) {
  for_loads_and_seeds({1.02, 1.1, 1.33, 2.0}, [](double of_capacity, unsigned seed) {
    Market market = unequal_market(of_capacity, seed);
    for (int ranking = 0; ranking < 2; ++ranking) {
      market.run_for(14s);
      EXPECT_GE(market.use_over(16s), 0.95);
      EXPECT_LE(market.take_orders(), 60);
      EXPECT_GE(market.use_over(30s), 0.95);
      EXPECT_EQ(market.take_orders(), 0);
      market.rerank();
    }
    EXPECT_EQ(market.returns(), 0);
  });
}

TEST(UnequalGroups, BelowTheirSumNoneGoesOnShedding) {
  for_loads_and_seeds({0.7, 0.85}, [](double of_capacity, unsigned seed) {
    Market market = unequal_market(of_capacity, seed);
    // A hot show may first go to a weak group that has never been full, and rest there for 10 s.
    market.run_for(25s);
    EXPECT_LE(market.take_orders(), 60);
    EXPECT_GE(market.use_over(120s), 0.99 * of_capacity);
    EXPECT_EQ(market.take_orders(), 0);
  });
}

TEST(UnequalGroups, AGroupOfAnySizeThatIsAddedInAnOverloadHasItsShareAfter15Seconds) {
  for (const double its_capacity : {0.5, 1.0, 1.5}) {
    SCOPED_TRACE(testing::Message() << "the new group has " << its_capacity);
    for_loads_and_seeds({1.5, 2.0}, [&](double of_capacity, unsigned seed) {
      Market market = unequal_market(of_capacity, seed);
      market.run_for(30s);
      market.set_capacity(kGroups, its_capacity);
      market.add_group();
      // One that is stronger than any other has to prove that in steps.
      market.run_for(its_capacity > 1 ? 24s : 14s);
      EXPECT_GE(market.use_over(1s), 0.95);
      EXPECT_GE(market.share_of(kGroups), 0.85);
      market.run_for(30s);
      market.take_orders();
      market.run_for(30s);
      EXPECT_EQ(market.take_orders(), 0);
    });
  }
}

TEST(UnequalGroups, AGroupWhoseCapacityFallsAndReturnsIsSparedAndUsedAgain) {
  for_loads_and_seeds({1.05, 1.33}, [](double of_capacity, unsigned seed) {
    Market market = unequal_market(of_capacity, seed);
    market.run_for(30s);
    for (const double capacity : {0.4, 1.0}) {
      market.set_capacity(1, capacity);
      market.run_for(capacity < 1 ? 15s : 20s);
      EXPECT_GE(market.use_over(15s), 0.95) << capacity;
    }
    EXPECT_EQ(market.returns(), 0);
  });
}

TEST(UnequalGroups, CapacitiesThatSwingByAFifthCauseFewMoves) {
  for_loads_and_seeds({0.8, 1.1, 1.5}, [](double of_capacity, unsigned seed) {
    Market market = unequal_market(of_capacity, seed);
    market.swing(0.2);
    market.run_for(30s);
    market.take_orders();
    EXPECT_GE(market.use_over(60s), 0.95 * std::min(of_capacity, 1.0));
    EXPECT_LE(market.take_orders(), 15);
  });
}

// As on virtual machines: each group in turn loses two fifths of its capacity for 4 s. Taking each
// spell for a limit made over 100 moves.
TEST(UnequalGroups, BadSpellsThatGoFromGroupToGroupAreNotChased) {
  for_loads_and_seeds({0.75, 0.9}, [](double of_capacity, unsigned seed) {
    Market market(of_capacity * kGroups * kCapacity, seed);
    market.run_for(15s);
    market.take_orders();
    for (size_t spell = 0; spell < 4 * kGroups; ++spell) {
      market.set_capacity(spell % kGroups, 0.6);
      market.run_for(4s);
      market.set_capacity(spell % kGroups, 1);
    }
    EXPECT_LE(market.take_orders(), 30);
  });
}

TEST(UnequalGroups, AShowThatIsLargerThanAnyGroupGetsAStrongOneAndStaysThere) {
  for_loads_and_seeds({0.8}, [](double of_capacity, unsigned seed) {
    Market market = unequal_market(of_capacity, seed);
    market.add_show(4, 1.5 * kCapacity);
    market.run_for(30s);
    const GroupId home = market.group_of_last_show();
    EXPECT_LT(home, 3);
    EXPECT_GE(market.use_over(60s), 0.95);
    EXPECT_EQ(market.group_of_last_show(), home);
  });
}

}  // namespace
}  // namespace tessera::balance
