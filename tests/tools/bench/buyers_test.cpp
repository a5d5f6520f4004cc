#include "tessera/tools/bench/buyers.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "tessera/tools/bench/driver.h"
#include "tessera/tools/workload/built_in.h"

namespace tessera::bench {
namespace {

constexpr int kRequests = 200'000;
constexpr Duration kGap = 100us;

// Buyers in front of a box office that grants everything at once.
class Sale {
 public:
  explicit Sale(const std::vector<std::string>& overrides = {},
                decltype(&workload::chaos_workload) base = workload::chaos_workload)
      : workload(base(overrides)),
        lineup(workload.inventory.all_events()),
        popularity_(workload),
        buyers_(workload, popularity_, lineup, ledger, workload::Random(1)) {
    std::iota(lineup.begin(), lineup.end(), 1);
  }

  std::vector<Request> run(int count) {
    std::vector<Request> requests;
    api::Result held;
    held.emplace<api::Held>();
    for (; count > 0; --count) {
      const Duration at = ++arrivals_ * kGap;
      Request request = buyers_.next(at);
      if (!request.has_id()) request.id.counter = arrivals_;
      if (buyers_.sent(request, at)) repeatable.insert(request.id);
      std::get<api::Held>(held).hold = {arrivals_};
      if (request.op <= Op::kHoldStanding) buyers_.answered(request, held, at);
      if (request.op == Op::kPurchase) buyers_.answered(request, api::Purchased{7}, at);
      requests.push_back(request);
    }
    return requests;
  }

  workload::Workload workload;
  Lineup lineup;
  Ledger ledger;
  std::set<RequestId> repeatable;

 private:
  workload::Popularity popularity_;
  Buyers buyers_;
  uint64_t arrivals_ = 0;
};

TEST(Buyers, FansJoinOnceWhileBotsJoinAgainAndMakeAllTheHolds) {
  Sale sale({"waiting_list.opens_at_s=1", "mix.join=1", "users=5000", "traffic.bot_users=100",
             "traffic.bot_share=0.3", "traffic.repeat_share=0"},
            workload::demo_workload);
  std::map<api::BuyerId, int> joins;
  std::set<uint32_t> followed;
  for (const Request& request : sale.run(kRequests)) {
    if (request.op == Op::kJoin || request.op == Op::kJoinStanding) ++joins[request.subject];
    if (request.op == Op::kReadOffers) followed.insert(request.slot);
    ASSERT_TRUE(request.op > Op::kHoldStanding || request.subject <= 100);
  }
  EXPECT_EQ(joins.size(), 5000);
  for (const auto& [buyer, count] : joins) ASSERT_EQ(count > 1, buyer <= 100) << buyer;
  EXPECT_EQ(followed.size(), sale.lineup.size());
}

TEST(Buyers, NobodyPurchasesWhilePaymentsAreStopped) {
  Sale sale({"payment_stop.at_s=5", "payment_stop.for_s=6", "traffic.repeat_share=0"},
            workload::demo_workload);
  std::map<int64_t, int> by_second;
  Duration at{};
  for (const Request& request : sale.run(kRequests))
    by_second[(at += kGap) / 1s] += request.op == Op::kPurchase ? 1 : 0;
  for (int64_t second = 6; second < 11; ++second) EXPECT_EQ(by_second[second], 0) << second;
  EXPECT_GT(by_second[11], 2 * by_second[4]);
}

TEST(Buyers, FollowTheMixAndWhatComesAfterAHold) {
  Sale sale({"traffic.repeat_share=0", "after_hold.think_ms=[10, 20]"});
  std::map<Op, double> counts;
  double bots = 0;
  uint64_t arrival = 0;
  for (const Request& request : sale.run(kRequests)) {
    ++arrival;
    ++counts[request.op];
    if (request.op == Op::kHoldBest) bots += request.subject <= sale.workload.traffic.bot_users;
    if (request.op == Op::kHoldSeats) {
      ASSERT_LE(request.first_seat % 25 + request.places, 25);
    }
    if (request.op == Op::kPurchase) {
      ASSERT_GE((arrival - request.subject) * kGap, 10ms);
    }
  }
  const double holds = counts[Op::kHoldBest] + counts[Op::kHoldSeats] + counts[Op::kHoldStanding];
  EXPECT_NEAR(counts[Op::kHoldBest] / holds, 0.5 / 0.8, 0.01);
  EXPECT_NEAR(counts[Op::kReadOrder] / holds, 0.1 / 0.8, 0.01);
  EXPECT_NEAR(counts[Op::kPurchase] / holds, 0.3, 0.01);
  EXPECT_NEAR(counts[Op::kRelease] / holds, 0.5, 0.01);
  EXPECT_NEAR(counts[Op::kRefund] / counts[Op::kPurchase], 0.1, 0.01);
  EXPECT_NEAR(bots / counts[Op::kHoldBest], 0.1, 0.01);
}

TEST(Buyers, RepeatOldIdsAtTheirShareAndAlterSome) {
  Sale sale({"traffic.repeat_after_ms=[100, 3000]"});
  const std::vector<Request> requests = sale.run(kRequests);
  double repeats = 0;
  double altered = 0;
  for (size_t i = 0; i < requests.size(); ++i) {
    const Request& request = requests[i];
    if (!request.repeat) continue;
    ++repeats;
    ASSERT_TRUE(sale.repeatable.contains(request.id));
    const Request& original = requests.at(request.id.counter - 1);
    const Duration age = (i + 1 - request.id.counter) * kGap;
    ASSERT_TRUE(age >= 100ms && age <= 3100ms);
    ASSERT_TRUE(original.writes());
    ASSERT_EQ(request.event, original.event);
    altered += request.subject != original.subject || request.payload_seed != original.payload_seed;
  }
  EXPECT_NEAR(repeats / kRequests, 0.05, 0.003);
  EXPECT_NEAR(altered / repeats, 0.2, 0.02);
}

TEST(Buyers, FinishWithAReplacedEventAndThenLeaveItAlone) {
  Sale sale;
  sale.run(20'000);
  const api::EventId old = std::exchange(sale.lineup[0], 999);
  EXPECT_EQ(sale.ledger.lingering(sale.lineup), std::vector{old});
  sale.run(60'000);
  EXPECT_TRUE(sale.ledger.lingering(sale.lineup).empty());
  EXPECT_EQ(std::ranges::count(sale.run(20'000), old, &Request::event), 0);
}

TEST(Agenda, GivesEachItemInOrderAsSoonAsItIsDue) {
  struct Item {
    Duration due;
  };
  Agenda<Item> agenda;
  std::multiset<Duration> waiting;
  workload::Random random(1);
  for (Duration now = 0s; now < 20s; now += random.within({0us, 3ms})) {
    const Duration due = now + random.within({-1ms, random.chance(0.5) ? 2ms : 5000ms});
    agenda.add({due});
    waiting.insert(due);
    while (const std::optional<Item> item = agenda.take(now)) {
      ASSERT_LE(item->due, now);
      ASSERT_EQ(item->due, waiting.extract(waiting.begin()).value());
    }
    ASSERT_TRUE(waiting.empty() || *waiting.begin() > now);
  }
}

TEST(Ledger, AnUnknownOutcomeKeepsItsEventFromTheArchive) {
  Ledger ledger;
  std::deque<Request> taken;
  ledger.open(5, 0);
  ledger.park({.event = 5});
  ledger.take_parked({5}, false, taken);
  EXPECT_TRUE(taken.empty());
  ledger.take_parked({6}, false, taken);
  EXPECT_EQ(taken.size(), 1);
  EXPECT_EQ(ledger.lingering({6}).size(), 1);
  ledger.close(5);
  EXPECT_TRUE(ledger.lingering({6}).empty());
}

TEST(DivideLoad, TwoClientsShareAThreadUnlessTheyAreTooBusy) {
  Plan plan{.workload = workload::chaos_workload(
                std::vector<std::string>{"clients=50", "traffic.client_zipf=0"}),
            .rate_per_s = 1.7e6};
  plan.share.count = 25;
  EXPECT_EQ(divide_load(plan, 4).size(), 1);
  plan.rate_per_s = 3.4e6;
  EXPECT_EQ(divide_load(plan, 4).size(), 2);
}

TEST(DivideLoad, SharesAndThreadsCoverEveryClientOnce) {
  Plan plan{.workload = workload::chaos_workload(std::vector<std::string>{"clients=50"}),
            .rate_per_s = 1.7e6};
  plan.share.count = 3;
  double total = 0;
  size_t clients = 0;
  std::set<uint32_t> streams;
  for (plan.share.rank = 0; plan.share.rank < 3; ++plan.share.rank) {
    for (const Part& part : divide_load(plan, 8)) {
      total = std::accumulate(part.client_shares.begin(), part.client_shares.end(), total);
      clients += part.client_shares.size();
      streams.insert(part.stream);
    }
  }
  EXPECT_NEAR(total, 1, 1e-9);
  EXPECT_EQ(clients, 50);
  EXPECT_EQ(streams.size(), 12);
}

}  // namespace
}  // namespace tessera::bench
