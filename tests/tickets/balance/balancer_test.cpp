#include "tessera/tickets/balance/balancer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "tessera/tickets/balance/capacity.h"

namespace tessera::balance {
namespace {

// Groups that carry out each order at once.
class Balancing : public testing::Test {
 protected:
  struct Show {
    GroupId group = 0;
    double per_s = 0;
    uint64_t size_bytes = kMiB;
    bool pinned = false;
  };

  // Dealt out in turn, as a catalogue without a forecast does.
  void add_zipf_shows(size_t count, double total_per_s) {
    double sum = 0;
    for (size_t rank = 1; rank <= count; ++rank) sum += std::pow(rank, -0.9);
    for (size_t rank = 1; rank <= count; ++rank) {
      shows_.push_back({GroupId(rank % states_.size()), total_per_s * std::pow(rank, -0.9) / sum});
    }
  }

  Loads reports() {
    Loads all(states_.size(), api::GroupLoad{});
    std::uniform_real_distribution noise(1 - noise_, 1 + noise_);
    for (size_t event = 0; event < shows_.size(); ++event) {
      const Show& show = shows_[event];
      api::GroupLoad& load = all[show.group].value();
      const api::Rate rate{static_cast<uint64_t>(show.per_s * noise(random_))};
      load.hottest.push_back({event, rate, show.size_bytes, show.pinned});
      load.rate.requests_per_s += rate.requests_per_s;
      ++load.events;
    }
    for (size_t group = 0; group < all.size(); ++group) {
      all[group].value().state = states_[group];
      all[group].value().shed_per_s =
          static_cast<uint64_t>(std::max(load_of(group) - room_[group], 0.0));
      const double served = std::min(load_of(group), room_[group]) * (Balancer::kPeriod / 1.0s);
      gauges_[group].follow({Balancer::kPeriod, served, load_of(group) > room_[group]});
      all[group].value().capacity = gauges_[group].read();
    }
    if (down_) all[*down_].reset();
    return all;
  }

  // Returns how many moves were made.
  size_t run_for(Duration duration) {
    size_t moves = 0;
    for (const Instant end = now_ + duration; now_ < end; now_ += Balancer::kPeriod) {
      for (const Order& order : balancer_.review(now_, reports())) {
        EXPECT_EQ(std::exchange(shows_[order.event].group, order.to), order.from);
        ++moves;
      }
    }
    return moves;
  }

  [[nodiscard]] double load_of(size_t group) const {
    double load = 0;
    for (const Show& show : shows_) load += show.group == group ? show.per_s : 0;
    return load;
  }

  [[nodiscard]] double busiest_over_mean() const {
    double most = 0;
    double sum = 0;
    for (size_t group = 0; group < states_.size(); ++group) {
      most = std::max(most, load_of(group));
      sum += load_of(group);
    }
    return most * static_cast<double>(states_.size()) / sum;
  }

  Balancer balancer_{{}};
  std::vector<api::GroupState> states_{5, api::GroupState::kOpen};
  std::vector<double> room_ = std::vector<double>(6, INFINITY);
  std::map<size_t, Gauge> gauges_;
  std::optional<GroupId> down_;
  std::vector<Show> shows_;
  double noise_ = 0;
  Instant now_{1h};
  std::mt19937 random_{1};
};

TEST_F(Balancing, EachNewRankingIsEvenedOutWithAFewMovesAndThenLeftAlone) {
  add_zipf_shows(80, 1e6);
  noise_ = 0.05;
  for (int ranking = 0; ranking < 20; ++ranking) {
    EXPECT_LE(run_for(4s), 30);
    EXPECT_LE(busiest_over_mean(), 1.15);
    run_for(6s);
    EXPECT_EQ(run_for(60s), 0);
    for (size_t at = 1; at < shows_.size(); ++at) {
      std::swap(shows_[at].per_s, shows_[random_() % (at + 1)].per_s);
    }
  }
}

// A forecast that is out by a fifth leaves this much.
TEST_F(Balancing, ALastingExcessOfATwentiethIsEvenedOutOnce) {
  for (const GroupId group : {0, 1, 2, 3, 4}) {
    shows_.insert(shows_.end(), std::array{90, 102, 99, 104, 105}[group], {group, 4000});
  }
  noise_ = 0.1;
  EXPECT_LE(run_for(5s), 10);
  EXPECT_LE(busiest_over_mean(), 1.025);
  EXPECT_EQ(run_for(600s), 0);
}

TEST_F(Balancing, AQuietClusterIsLeftAlone) {
  shows_.assign(10, {0, 400});
  EXPECT_EQ(run_for(60s), 0);
}

TEST_F(Balancing, AShowThatFillsItsGroupStaysAndIsLeftAloneThere) {
  shows_.assign(6, {0, 5000});
  shows_[0] = {0, 200'000, 40 * kMiB};
  EXPECT_LE(run_for(60s), 5);
  EXPECT_EQ(shows_[0].group, 0);
  EXPECT_LE(load_of(0), 205'000);
}

TEST_F(Balancing, QuietGroupsBesideOneBusyShowAreLeftAlone) {
  shows_.assign(20, {1, 50});
  shows_[0] = {0, 200'000};
  EXPECT_EQ(run_for(60s), 0);
}

TEST_F(Balancing, OfTwoEqualShowsTheSmallerMovesUnlessItIsPinned) {
  states_.resize(2);
  shows_ = {{0, 10'000, 900 * kMiB}, {0, 10'000, kMiB}};
  EXPECT_EQ(run_for(5s), 1);
  EXPECT_EQ(shows_[1].group, 1);
  shows_ = {{0, 10'000, 900 * kMiB}, {0, 10'000, kMiB, /*pinned=*/true}};
  EXPECT_EQ(run_for(60s), 1);
  EXPECT_EQ(shows_[0].group, 1);
}

TEST_F(Balancing, TwoLargeShowsArePartedThoughNoGroupHasRoomForEither) {
  shows_ = {{0, 83'000}, {0, 45'000}};
  for (size_t small = 0; small < 4 * 31; ++small) shows_.push_back({GroupId(1 + small % 4), 3000});
  run_for(5s);
  EXPECT_LE(busiest_over_mean(), 1.10);
  EXPECT_EQ(run_for(60s), 0);
}

TEST_F(Balancing, ANewGroupGetsItsShare) {
  add_zipf_shows(200, 1e6);
  run_for(60s);
  states_.push_back(api::GroupState::kOpen);
  run_for(10s);
  EXPECT_GT(load_of(5), 0.85 * 1e6 / 6);
}

// The hottest show then has over twice a group's share.
TEST_F(Balancing, AmongTwentyGroupsAShowThatFillsOneDoesNotKeepANewOneEmpty) {
  states_.resize(20, api::GroupState::kOpen);
  room_.resize(21, INFINITY);
  add_zipf_shows(320, 4e6);
  noise_ = 0.05;
  run_for(60s);
  states_.push_back(api::GroupState::kOpen);
  run_for(10s);
  EXPECT_GT(load_of(20), 0.85 * (4e6 - shows_[0].per_s - shows_[1].per_s) / 19);
  EXPECT_EQ(run_for(60s), 0);
}

TEST_F(Balancing, AGroupWithLessRoomGetsLess) {
  add_zipf_shows(200, 1e6);
  room_[2] = 150'000;
  run_for(30s);
  EXPECT_LE(load_of(2), room_[2]);
  EXPECT_GT(load_of(2), room_[2] / 2);
}

TEST_F(Balancing, AGroupThatShedsGetsNothingFromOneThatDoesNot) {
  states_.resize(2);
  shows_.assign(20, {0, 5000});
  shows_.insert(shows_.end(), 10, {1, 5000});
  room_[1] = 45'000;
  run_for(30s);
  EXPECT_LE(load_of(1), 50'000);
}

TEST_F(Balancing, TroubleThatAllGroupsShareMovesNothing) {
  add_zipf_shows(200, 1e6);
  run_for(60s);
  room_.assign(5, 100'000);
  EXPECT_EQ(run_for(60s), 0);
}

TEST_F(Balancing, TroubleThatMostGroupsShareSendsTheirExcessToTheOneWithRoom) {
  add_zipf_shows(200, 1e6);
  run_for(60s);
  room_[0] = room_[1] = room_[2] = room_[3] = 100'000;
  run_for(30s);
  for (const size_t group : {0, 1, 2, 3}) EXPECT_LE(load_of(group), room_[group]);
  EXPECT_EQ(run_for(60s), 0);
}

TEST_F(Balancing, ADrainEmptiesAGroupEvenWithBalancingOffAndSparesOneThatIsDown) {
  balancer_ = Balancer({.balances = false});
  add_zipf_shows(80, 1e6);
  EXPECT_EQ(run_for(10s), 0);
  const double before = load_of(3);
  down_ = 3;
  states_[1] = api::GroupState::kDraining;
  EXPECT_EQ(run_for(10s), 16);
  EXPECT_EQ(load_of(1), 0);
  EXPECT_EQ(load_of(3), before);
}

// No order is carried out.
TEST_F(Balancing, EveryTargetIsTriedBeforeOneThatHasFailed) {
  for (const bool drains : {true, false}) {
    Balancer balancer({});
    shows_.assign(drains ? 1 : 8, {0, 1e5});
    states_[0] = drains ? api::GroupState::kDraining : api::GroupState::kOpen;
    for (Show& show : std::span(shows_).subspan(1)) show.pinned = true;
    std::vector<GroupId> targets;
    for (Instant now; now < Instant{10min} && targets.size() < 4; now += Balancer::kPeriod) {
      for (const Order& order : balancer.review(now, reports())) targets.push_back(order.to);
    }
    EXPECT_EQ(targets, (std::vector<GroupId>{1, 2, 3, 4})) << drains;
  }
}

TEST_F(Balancing, EachOfManyDrainsInARowBeginsAtOnce) {
  add_zipf_shows(1, 0);
  for (int drain = 0; drain < 10; ++drain) {
    const GroupId group = shows_[0].group;
    states_[group] = api::GroupState::kDraining;
    EXPECT_EQ(run_for(500ms), 1) << drain;
    states_[group] = api::GroupState::kOpen;
  }
}

}  // namespace
}  // namespace tessera::balance
