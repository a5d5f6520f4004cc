// The balancer among real groups of unequal capacity, with real clients that shed, and real moves.
#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "sim/cluster/movers.h"

namespace tessera::sim {
namespace {

constexpr size_t kShows = 40;
constexpr size_t kCallers = 4;
constexpr double kStrong = 600;  // Requests a second.

// A few hundred calls a second are then no light load, which a group would let wait for a second.
Settings scaled_settings() {
  Settings settings;
  settings.bodies_per_s = 200;
  settings.log_bytes = 4 * kMiB;
  return settings;
}

// Callers that make calls at a given rate, whatever becomes of them.
class Rush {
 public:
  // Shows are created in the first `founders` of the groups. The others are down.
  Rush(uint64_t seed, const std::vector<double>& capacities, GroupId founders)
      : cluster_(seed, 0, scaled_settings(), capacities.size(), 3), capacities_(capacities) {
    for (GroupId group = 0; group < cluster_.size(); ++group) {
      set_capacity(group, capacities[group]);
      for (Node& node : cluster_.group(group).nodes) {
        if (group >= founders) node.kill();
      }
    }
    for (Ip at = 1; at <= kCallers; ++at)
      callers_.emplace_back(cluster_, Cluster::kFirstClientIp + at, KeyKind::kSale,
                            cluster_.size());
    for (size_t show = 0; show < kShows; ++show) create(show, show % founders);
    cluster_.run_until("the creations", 30s, [&] { return shows_.size() == kShows; });
    cluster_.run_until("their answers", 30s, [&] { return open_ == 0; });
    std::ranges::sort(shows_);
    for (size_t rank = 1; rank <= kShows; ++rank) weights_.push_back(std::pow(rank, -0.7));
    rerank();
    cluster_.repeat(5ms, [this] { return make_calls(), true; });
  }

  void set_capacity(GroupId group, double per_s) {
    capacities_[group] = per_s;
    for (Node& node : cluster_.group(group).nodes)
      node.paces().per_request = std::chrono::round<Duration>(1s / per_s);
  }
  void start(GroupId group) {
    for (Node& node : cluster_.group(group).nodes) node.start();
  }
  void offer(double per_s) { per_s_ = per_s; }
  void rerank() {
    for (size_t at = 1; at < kShows; ++at)
      std::swap(weights_[at], weights_[cluster_.random().below(at + 1)]);
  }
  // Gives a show that this group sells so large a part of the calls, and returns it.
  api::EventId make_hit(GroupId group, double part) {
    const auto hit =
        std::ranges::find(shows_, group, [&](auto id) { return cluster_.seller_of(id); });
    double& weight = weights_[hit - shows_.begin()] = 0;
    weight = std::reduce(weights_.begin(), weights_.end()) * part / (1 - part);
    return *hit;
  }

  struct Spell {
    double use = 0;  // What was answered, over the sum of the capacities.
    size_t moves = 0;
  };
  Spell run_for(Duration duration) {
    answered_ = 0;
    const size_t moves = cluster_.arrivals().size();
    cluster_.run_for(duration);
    return {answered_ / static_cast<double>(duration / 1.0s) /
                std::reduce(capacities_.begin(), capacities_.end()),
            cluster_.arrivals().size() - moves};
  }
  // What it is offered, over its capacity's part of all.
  [[nodiscard]] double share_of(GroupId group) const {
    double its = 0;
    for (size_t at = 0; at < kShows; ++at)
      its += cluster_.seller_of(shows_[at]) == group ? weights_[at] : 0;
    return its / std::reduce(weights_.begin(), weights_.end()) *
           std::reduce(capacities_.begin(), capacities_.end()) / capacities_[group];
  }
  [[nodiscard]] const api::GroupLoad& load_of(GroupId group) const {
    return movers_.loads().at(group).value();
  }
  [[nodiscard]] std::optional<GroupId> seller_of(api::EventId show) const {
    return cluster_.seller_of(show);
  }

  // Ends the rush, and checks every answer, and that no move was undone.
  void check() {
    offer(0);
    cluster_.run_until("the last answers", 30s, [&] { return open_ == 0; });
    // A call that never left its caller has had no effect.
    std::erase_if(history_, [](const Attempt& attempt) { return !attempt.operation; });
    Tickets::verify(history_,
                    {.standstills = cluster_.standstills(), .arrivals = cluster_.arrivals()});
    std::map<api::EventId, api::Arrival> last;
    for (const api::Arrival& arrival : cluster_.arrivals()) {
      const api::Arrival before = std::exchange(last[arrival.event], arrival);
      EXPECT_FALSE(before.from == arrival.to && arrival.ended < before.ended + 30'000);
    }
  }

 private:
  void create(size_t number, GroupId group) {
    const api::ReserveEvent reserve{
        .name = std::to_string(number), .group = group, .group_count = cluster_.size()};
    chief_.insist(
        api::kCatalogue, reserve, [this](const std::optional<api::Result>& result, Stamp) {
          Operation creation = Tickets::creation(1s);
          shows_.push_back(creation.scope = std::get<api::EventEntry>(result.value()).event);
          call(chief_, std::move(creation));
        });
  }

  void make_calls() {
    Random& random = cluster_.random();
    const double sum = std::reduce(weights_.begin(), weights_.end());
    for (owed_ += per_s_ / 200; owed_ >= 1; --owed_) {
      size_t at = 0;
      for (double left = sum * static_cast<double>(random.below(1'000'000)) / 1e6;
           at + 1 < kShows && (left -= weights_[at]) > 0;) {
        ++at;
      }
      Tickets& shopper = shoppers_.try_emplace(shows_[at], 1s).first->second;
      Operation operation;
      // A read takes the time of only one replica, so with reads the capacities would be inexact.
      do {
        operation = operation_on(shows_[at], shopper.next_command(random));
      } while (!operation.writes());
      operation.payload = random.bytes(2 * kKiB);
      operation.payload_digest = digest_of(operation.payload);
      call(operation.needs_operator ? chief_ : random.element(callers_), std::move(operation));
    }
  }

  void call(Caller& caller, Operation operation) {
    const bool is_retry = operation.id != RequestId{};
    if (operation.writes() && !is_retry) operation.id = caller.next_id(operation.scope);
    Attempt& attempt = history_.emplace_back(
        Attempt{std::make_shared<const Operation>(std::move(operation)), cluster_.now()});
    ++open_;
    caller.call(*attempt.operation, 20s,
                [this, &attempt, &caller, is_retry](const channel::Completion& completion) {
                  --open_;
                  attempt.ended = cluster_.now();
                  attempt.ending = completion.ending;
                  attempt.stamp = completion.stamp;
                  attempt.result = copy_of(completion.result);
                  if (!attempt.answered()) {
                    if (completion.sent || is_retry) return call_later(caller, *attempt.operation);
                    return attempt.operation.reset();
                  }
                  ++answered_;
                  shoppers_.try_emplace(attempt.operation->scope, 1s).first->second.learn(attempt);
                });
  }

  void call_later(Caller& caller, const Operation& operation) {
    ++open_;
    cluster_.scheduler().after(1s,
                               [this, &caller, operation] { --open_, call(caller, operation); });
  }

  Cluster cluster_;
  std::vector<double> capacities_;
  Caller chief_{cluster_, Cluster::kFirstClientIp, KeyKind::kOperator, cluster_.size()};
  Movers movers_{cluster_, chief_, {}, {.above_per_s = 20}};
  std::deque<Caller> callers_;
  std::vector<api::EventId> shows_;
  std::vector<double> weights_;
  std::map<api::EventId, Tickets> shoppers_;
  History history_;
  double per_s_ = 0;
  double owed_ = 0;
  double answered_ = 0;
  size_t open_ = 0;
};

// `--gtest_random_seed` tries another.
uint64_t seed() { return std::max(GTEST_FLAG_GET(random_seed), 1); }

const std::vector<double> kUnequal{kStrong, kStrong, kStrong, kStrong / 2, kStrong / 2};
constexpr double kSum = 4 * kStrong;

TEST(UnequalGroups, TheyAnswerTheSumOfTheirCapacitiesAndTheMovesThenStop) {
  Rush rush(seed(), kUnequal, 5);
  rush.offer(1.1 * kSum);
  rush.run_for(12s);
  EXPECT_GE(rush.run_for(3s).use, 0.95);
  rush.run_for(5s);
  const Rush::Spell later = rush.run_for(10s);
  EXPECT_GE(later.use, 0.95);
  EXPECT_EQ(later.moves, 0);
  rush.check();
}

TEST(UnequalGroups, AGroupThatIsAddedWhileAllShedHasItsShareAfter15Seconds) {
  Rush rush(seed(), {kStrong, kStrong, kStrong / 2, kStrong}, 3);
  rush.offer(5 * kStrong);
  rush.run_for(10s);
  for (const GroupId group : {0, 1, 2}) EXPECT_GT(rush.load_of(group).shed_per_s, 0);
  rush.start(3);
  rush.run_for(15s);
  EXPECT_GE(rush.share_of(3), 0.85);
  EXPECT_GE(rush.run_for(3s).use, 0.95);
  rush.check();
}

TEST(UnequalGroups, AGroupWhoseCapacityFallsAndReturnsIsSparedAndUsedAgain) {
  Rush rush(seed(), {kStrong, kStrong, kStrong}, 3);
  rush.offer(3.3 * kStrong);
  rush.run_for(5s);
  for (const double capacity : {kStrong / 3, kStrong}) {
    rush.set_capacity(1, capacity);
    rush.offer(1.1 * (2 * kStrong + capacity));
    rush.run_for(20s);
    EXPECT_GE(rush.run_for(3s).use, 0.95) << capacity;
  }
  rush.check();
}

// Clients shed only the hit's calls, so its neighbours must not be charged with them.
TEST(UnequalGroups, AShowThatIsLargerThanAnyGroupIsSeenAsSuchAndGetsAStrongOne) {
  Rush rush(seed(), {kStrong, kStrong, kStrong / 2}, 3);
  const api::EventId hit = rush.make_hit(2, 0.5);
  rush.offer(3.2 * kStrong);
  // The hit's first neighbours rest for 10 s where they went, and some are then in its way again.
  rush.run_for(22s);
  const GroupId home = rush.seller_of(hit).value();
  EXPECT_NE(home, 2);
  EXPECT_NEAR(rush.load_of(home).hottest.at(0).rate.requests_per_s, 1.6 * kStrong, 0.3 * kStrong);
  EXPECT_GE(rush.run_for(5s).use, 0.95);
  EXPECT_EQ(rush.seller_of(hit), home);
  rush.check();
}

}  // namespace
}  // namespace tessera::sim
