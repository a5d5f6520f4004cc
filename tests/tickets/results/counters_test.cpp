// The structures that find a client's counters, each against a plain model.
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "tessera/tickets/results/client_table.h"

namespace tessera::results {
namespace {

using Pairs = std::vector<std::pair<uint64_t, uint64_t>>;

// Mostly the next one, but some are skipped, some come late, and a few are far off.
uint64_t draw_counter(std::mt19937_64& random, uint64_t highest) {
  const uint64_t reach = std::array{1, 1, 1, 3, 20, 200, 200, 5000}[random() % 8];
  const uint64_t step = 1 + random() % reach;
  if (random() % 3 == 0) return highest > step ? highest - step : 1;
  return highest + std::min(step, UINT64_MAX - highest);
}

Pairs pairs_of(const Gaps& gaps) {
  Pairs pairs;
  for (const auto [first, last] : gaps.ranges) pairs.emplace_back(first, last);
  return pairs;
}

TEST(Seen, KnowsWhatASetKnowsAlsoAfterItIsSaved) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    Seen seen;
    std::set<uint64_t> used;
    const std::array<uint64_t, 4> firsts{1, 64, 1000, UINT64_MAX - 20'000};
    for (int step = 0; step < 400; ++step) {
      const uint64_t counter = step == 0 ? firsts[seed % 4] : draw_counter(random, seen.highest());
      const bool is_new = used.insert(counter).second;
      ASSERT_EQ(seen.check(counter), is_new ? Seen::Verdict::kNew : Seen::Verdict::kSeen);
      if (is_new) seen.add(counter);
      Pairs gaps;
      uint64_t before = 0;
      for (const uint64_t next : used) {
        if (next - before > 1) gaps.emplace_back(before + 1, next - 1);
        before = next;
      }
      ASSERT_EQ(seen.highest(), before);
      ASSERT_EQ(pairs_of(seen.gaps()), gaps);
      ASSERT_EQ(seen.has_gaps(), !gaps.empty());
      if (random() % 10 == 0) seen = Seen(seen.highest(), seen.gaps());
    }
  }
}

// As checkpoints do, which each add a few counters to the saved gaps.
TEST(Seen, SavesABoundedListAndNeverTakesAForgottenGapForUsed) {
  constexpr uint64_t kLast = 8 * Seen::kMaxGaps;
  for (const uint64_t saved_every : {uint64_t{100}, kLast}) {
    Seen seen;
    for (uint64_t counter = 2; counter <= kLast; counter += 2) {
      seen.add(counter);
      if (counter % saved_every != 0) continue;
      ASSERT_LE(seen.gaps().ranges.size(), Seen::kMaxGaps);
      seen = Seen(seen.highest(), seen.gaps());
    }
    for (uint64_t counter = 1; counter <= kLast; ++counter) {
      const auto truth = counter % 2 == 0 ? Seen::Verdict::kSeen : Seen::Verdict::kNew;
      const bool is_old = counter + Seen::kMaxGaps <= kLast;
      ASSERT_TRUE(seen.check(counter) == truth ||
                  (is_old && seen.check(counter) == Seen::Verdict::kUnsure));
    }
    EXPECT_EQ(seen.check(1), Seen::Verdict::kUnsure);
  }
}

TEST(Period, FindsAndListsCountersInAnyOrderWhileTwoTakeTurns) {
  using Positions = std::map<std::pair<uint64_t, uint64_t>, Position>;  // By client and counter.
  std::mt19937_64 random(1);
  const auto pool = std::make_shared<state::ChunkPool>();
  std::array<Period, 2> periods{Period(pool, 2), Period(pool, 1)};
  std::array<Positions, 2> kept;
  std::array<Client, 8> clients;
  std::set<std::pair<uint64_t, uint64_t>> used;
  for (size_t turn = 0; turn < 12; ++turn) {
    Period& open = periods[turn % 2];
    for (int step = 0; step < 300; ++step) {
      // Some clients are silent for a turn or more.
      const uint64_t name = random() % (1 + turn * 5 % clients.size());
      Client& client = clients[name];
      const uint64_t counter = draw_counter(random, client.seen.highest());
      if (!used.emplace(name, counter).second) continue;
      open.add({1, {name}}, client.hint, client.seen, counter, {{used.size()}});
      client.seen.add(counter);
      kept[turn % 2][{name, counter}] = used.size();
    }
    for (const auto& id : used) {
      for (size_t which = 0; which < 2; ++which) {
        const Period::Record* found = periods[which].find(clients[id.first].hint, id.second);
        ASSERT_EQ(found != nullptr, kept[which].contains(id));
        ASSERT_TRUE(found == nullptr || found->stamp.position == kept[which].at(id));
      }
    }
    open.spell_out();
    Positions spelled;
    for (size_t number = 0; number < open.series_count(); ++number) {
      const Period::Series& series = open.series(number);
      ASSERT_TRUE(std::ranges::is_sorted(series.records, {}, &Period::Filed::counter));
      for (const auto [counter, record] : series.records)
        spelled[{series.caller.client.high, counter}] = record->stamp.position;
    }
    ASSERT_EQ(spelled, kept[turn % 2]);
    periods[1 - turn % 2].clear();
    kept[1 - turn % 2].clear();
  }
}

// So many that some share their 32 bits of hash.
TEST(ClientTable, TellsClientsApartWhileOthersLeave) {
  constexpr uint64_t kClients = 300'000;
  ClientTable table;
  for (uint64_t name = 0; name < kClients; ++name) table.add({.name = {7, name}});
  EXPECT_EQ(table.erase_if([](const Client& client) { return client.name.low % 3 == 1; }),
            kClients / 3);
  for (uint64_t number = 0; number < kClients; ++number) {
    const Uid name{7, number};
    const Client* found = table.find(name);
    ASSERT_EQ(found == nullptr, number % 3 == 1);
    if (found == nullptr) continue;
    ASSERT_EQ(found->name, name);
    const uint32_t hash = ClientTable::hash_of(name);
    ASSERT_EQ(ClientTable::hash_of(table.guess(hash)->name), hash);
  }
  table.erase_if([](const Client& /*client*/) { return true; });
  EXPECT_EQ(table.size(), 0);
  EXPECT_EQ(table.find({7, 0}), nullptr);
}

}  // namespace
}  // namespace tessera::results
