#include "tessera/tickets/results/results.h"

#include <gtest/gtest.h>

#include <random>

#include "tessera/base/codec.h"
#include "tessera/tickets/results/saved.h"
#include "tessera/tickets/state/memory_backend.h"
#include "tickets/results/fixture.h"

namespace tessera::results {
namespace {

// A known issue. Outcomes that come during a move's copy wait in memory, even after a checkpoint
// has saved them. With too many the trail is lost, and the move fails.
TEST_F(ResultsTest, ATrailIsExpectedToFailToOutlastALongCopy) {
  limits_.max_trail = 100;
  restart();
  const Trail earlier = results_of(1).start_trail(store_->view());
  uint64_t counter = 0;
  const auto survives = [&](size_t writes) {
    for (size_t done = 0; done < writes; ++done, age()) send(1, 1, ++counter);
    return results_of(1).take_trail().has_value();
  };
  EXPECT_TRUE(survives(limits_.max_trail));
  EXPECT_FALSE(survives(limits_.max_trail + 1));
}

TEST_F(ResultsTest, MatchesAPlainMapThroughCheckpointsEvictionsAndRestarts) {
  limits_ = {.idle_s = 1, .max_resident = 20, .shelf_bytes = 64 * kKiB};
  restart();
  std::mt19937_64 random(1);
  std::map<std::array<uint64_t, 3>, Answer> firsts;
  for (uint64_t step = 0; step < 60'000; ++step) {
    const uint64_t choice = random() % 1000;
    if (choice < 3) start_checkpoint();
    if (choice == 3) finish_checkpoint();
    if (choice == 4) start_checkpoint(), finish_checkpoint(), restart();
    const uint64_t counter = choice < 30    ? UINT64_MAX - random() % 8
                             : choice < 300 ? random() % (1 + step / 200)
                                            : step / 200 + random() % 8;
    const std::array<uint64_t, 3> id{random() % 3, random() % (1 + random() % 30), counter};
    const auto first = firsts.find(id);
    if (first == firsts.end()) {
      firsts[id] = {{}, encode(runs_ + 1)};
      const Answer answer = send(id[0], id[1], id[2]);
      firsts[id].stamp = stamp_;
      ASSERT_TRUE(same(answer, firsts[id])) << step;
    } else if (choice % 5 == 0) {
      const Answer answer = send(id[0], id[1], id[2], choice % 2 == 0 ? "c" : "d", ~choice % 2);
      ASSERT_TRUE(same(answer, {stamp_, kReused})) << step;
    } else {
      ASSERT_TRUE(same(send(id[0], id[1], id[2]), first->second)) << step;
    }
  }
  EXPECT_EQ(runs_, firsts.size());
}

// Three copies of a client count along one strand, and make the very same calls.
TEST_F(ResultsTest, EachDrawAtAPlaceOnAStrandRunsOnce) {
  limits_ = {.idle_s = 1, .max_resident = 2, .shelf_bytes = 16 * kKiB};
  restart();
  std::mt19937_64 random(1);
  std::map<RequestId, Answer> firsts;
  for (uint32_t step = 0; step < 30'000; ++step) {
    const uint64_t choice = random() % 1000;
    if (choice < 3) start_checkpoint();
    if (choice == 3) start_checkpoint(), finish_checkpoint(), restart();
    const uint32_t counter = 1 + (choice < 300 ? random() % (1 + step / 20) : step / 20);
    const RequestId id = wire::id_on_strand(choice % 3, counter / 10 * 3 + random() % 3, counter);
    const auto first = firsts.find(id);
    new_id_ = random() % 2 == 0;
    if (first == firsts.end()) {
      Answer& answer = firsts[id] = send(1, id);
      if (answer.result == kReused && !std::exchange(new_id_, true)) answer = send(1, id);
      ASSERT_TRUE(same(answer, {stamp_, encode(firsts.size())})) << step;
    } else if (choice % 5 == 0) {
      ASSERT_EQ(send(1, id, "other").result, kReused) << step;
    } else {
      ASSERT_TRUE(same(send(1, id), first->second)) << step;
    }
  }
  EXPECT_EQ(runs_, firsts.size());
}

TEST_F(ResultsTest, DrawsThatShareAHalfGetNoAnswerOfEachOther) {
  new_id_ = true;
  send(1, wire::id_on_strand(1, 5, 1));
  EXPECT_EQ(send(1, wire::id_on_strand(1, 5 + (uint64_t{1} << 40), 1)).result, kReused);
}

TEST_F(ResultsTest, AnOldRetryOnAStrandIsFetchedLate) {
  const Answer first = send(1, wire::id_on_strand(1, 5, 1));
  age();
  EXPECT_TRUE(same(send(1, wire::id_on_strand(1, 5, 1)), first));
  EXPECT_TRUE(sink_.late);
}

TEST_F(ResultsTest, ThePreviousFormatKnowsNoStrands) {
  for (uint32_t counter = 1; counter <= 9; ++counter)
    send(1, wire::id_on_strand(1, counter, counter));
  EXPECT_EQ(recorder_->resident_clients(), 1);
  format_ = wire::kStrandFormat - 1;
  for (uint32_t counter = 1; counter <= 9; ++counter)
    send(2, wire::id_on_strand(1, counter, counter));
  EXPECT_EQ(recorder_->resident_clients(), 1 + 9);
}

// As when a backup from before the switch is restored, and a caller retries before and after the
// restored group's own switch.
TEST_F(ResultsTest, AnIdOnAStrandThatThePreviousFormatTookRunsOnce) {
  limits_.max_resident = 0;
  restart();
  const RequestId id = wire::id_on_strand(1, 5, 3);
  format_ = wire::kStrandFormat - 1;
  const Answer first = send(1, id);
  format_ = wire::kStrandFormat;
  for (int round = 0; round < 6; ++round) {
    new_id_ = round % 2 == 1;
    EXPECT_TRUE(same(send(1, id), first)) << round;
    EXPECT_EQ(send(1, id, "other").result, kReused) << round;
    EXPECT_EQ(send(1, wire::id_on_strand(1, 5, 4)).result, encode(uint64_t{2})) << round;
    EXPECT_EQ(send(1, wire::id_on_strand(1, 6, 5)).result, encode(uint64_t{3})) << round;
    if (round == 1) age();
    if (round == 3) restart();
  }
}

TEST_F(ResultsTest, AnIdOnAStrandThatThePreviousFormatTookIsKnownWhereItsEventMoves) {
  const RequestId saved = wire::id_on_strand(1, 5, 1);
  const RequestId recent = wire::id_on_strand(1, 6, 2);
  format_ = wire::kStrandFormat - 1;
  const Answer first = send(1, saved);
  age();
  const Answer second = send(1, recent);
  format_ = wire::kStrandFormat;

  copy_event(1, 2);
  EXPECT_TRUE(same(send(2, saved), first));
  EXPECT_TRUE(same(send(2, recent), second));
}

TEST_F(ResultsTest, AnOldResultIsFetchedLateAndOutlivesItsEventAndTheService) {
  const Answer first = send(1, 1, 1);
  send(1, 1, 1);
  EXPECT_FALSE(sink_.late);
  age();
  send(1, 1, 1);
  const LateAnswer late = sink_.late;
  ASSERT_TRUE(late);
  store_->drop_event(1);
  results_of(1).forget();
  EXPECT_EQ(recorder_->resident_clients(), 0);
  age();
  restart();
  EXPECT_TRUE(same(late(), first));
}

TEST_F(ResultsTest, TheNewestSavedResultsNeedNoFetch) {
  limits_.shelf_bytes = 100 * kKiB;
  restart();
  std::vector<Answer> answers;
  for (uint64_t counter = 1; counter <= 20'000; ++counter) {
    answers.push_back(send(1, 1, counter));
    if (counter % 1000 == 0) age();
  }
  for (uint64_t counter = 1; counter <= answers.size(); counter += 7) {
    ASSERT_TRUE(same(send(1, 1, counter), answers[counter - 1])) << counter;
    if (counter <= 10'000 || counter > 15'000) {
      ASSERT_EQ(sink_.late != nullptr, counter <= 10'000) << counter;
    }
  }
  EXPECT_EQ(send(1, 1, 19'000, "other").result, kReused);
}

TEST_F(ResultsTest, AnEventThatIsUsedAgainGetsNoResultFromBeforeItsDrop) {
  limits_.shelf_bytes = kMiB;
  restart();
  send(2, 1, 1);
  send(2, 1, 2);
  age();
  store_->drop_event(2);
  results_of(2).forget();
  age();
  // The gap is too old to be listed, so the stored results decide.
  for (uint64_t gaps = 1; gaps <= 2 * Seen::kMaxGaps; ++gaps) send(2, 1, 1 + 2 * gaps);
  const auto before = runs_;
  send(2, 1, 2);
  EXPECT_EQ(runs_, before + 1);
}

TEST_F(ResultsTest, AStartKnowsTheRecentClientsAndTheirGaps) {
  for (const uint64_t counter : {1, 2, 5}) send(1, 1, counter);
  age();
  send(1, 1, 6);
  send(1, 2, 1);
  age();
  restart();
  EXPECT_EQ(recorder_->resident_clients(), 2);
  for (const uint64_t counter : {1, 2, 5, 6}) send(1, 1, counter);
  send(1, 2, 1);
  EXPECT_EQ(runs_, 5);
  for (const uint64_t counter : {3, 4, 7}) send(1, 1, counter);
  EXPECT_EQ(runs_, 8);
}

TEST_F(ResultsTest, AStartTakesNoMoreClientsThanFitAndNoneOfADroppedEvent) {
  limits_.max_resident = 10;
  restart();
  for (uint64_t client = 0; client < 30; ++client) {
    send(client % 2, client, 1);
    age();
  }
  store_->drop_event(1);
  results_of(1).forget();
  age();
  restart();
  EXPECT_EQ(recorder_->resident_clients(), 5);
  for (uint64_t client = 0; client < 30; ++client) send(client % 2, client, 1);
  EXPECT_EQ(runs_, 45);
}

struct CountingView final : state::View {
  [[nodiscard]] std::optional<Bytes> get(const state::Key& key) const override {
    ++gets;
    return below->get(key);
  }
  void scan(const state::Key& prefix, ByteView from, const state::Visitor& visit) const override {
    ++seeks;
    below->scan(prefix, from, visit);
  }
  std::shared_ptr<const state::View> below;
  mutable int gets = 0;
  mutable int seeks = 0;
};

TEST_F(ResultsTest, OnlyAPageBehindSeveralCheckpointsCutsNeedsASeek) {
  CountingView view;
  std::vector<Answer> answers;
  for (uint64_t counter = 1; counter <= 200; ++counter) {
    answers.push_back(send(1, 1, counter));
    if (counter % 40 == 0) age();
  }
  view.below = backend_->view();
  for (uint64_t counter = 1; counter <= 200; ++counter) {
    view.seeks = 0;
    const auto saved = load_outcome(view, {1, {7, 1}}, counter);
    EXPECT_TRUE(saved && same(saved->answer, answers[counter - 1])) << counter;
    EXPECT_EQ(view.seeks, counter > 120 && counter < 128 ? 1 : 0) << counter;
  }
}

TEST_F(ResultsTest, HolesStayExactPastWhatMemoryLists) {
  constexpr uint64_t kUsed = 3 * Seen::kMaxGaps;
  std::vector<Answer> firsts;
  for (uint64_t i = 1; i <= kUsed; ++i) firsts.push_back(send(1, 1, 2 * i));
  age();
  restart();
  for (int pass = 0; pass < 3; ++pass) {
    for (uint64_t i = 1; i <= kUsed; ++i) {
      ASSERT_TRUE(same(send(1, 1, 2 * i), firsts[i - 1]));
      ASSERT_EQ(send(1, 1, 2 * i - 1).result, encode(kUsed + i));
    }
    if (pass == 1) age(), restart();
  }
  EXPECT_EQ(runs_, 2 * kUsed);
}

TEST_F(ResultsTest, IdleClientsLeaveMemoryOnlyOnceSaved) {
  for (uint64_t client = 0; client < 100; ++client) send(client % 5, client, 1);
  stamp_.time += uint64_t{1000} * limits_.idle_s + 1000;
  start_checkpoint();
  send(9, 0, 1);
  EXPECT_EQ(recorder_->resident_clients(), 101);
  start_checkpoint();
  send(9, 0, 2);
  EXPECT_EQ(recorder_->resident_clients(), 1);
  EXPECT_EQ(send(3, 3, 1).result, encode(uint64_t{4}));
}

TEST_F(ResultsTest, PagesSpendUnderFourteenBytesARequestBesideTheResult) {
  constexpr size_t kRequests = 10'000;
  size_t result_bytes = 0;
  for (uint64_t i = 0; i < kRequests; ++i)
    result_bytes += send(1, i % 10, i / 10 + 1).result.size();
  age();
  size_t stored_bytes = 0;
  store_->view()->scan(state::Key::whole_event(1), {}, [&](ByteView key, ByteView value) {
    stored_bytes += key.size() + value.size();
    return true;
  });
  EXPECT_GT(stored_bytes, result_bytes);
  EXPECT_LT(stored_bytes - result_bytes, 14 * kRequests);
}

TEST_F(ResultsTest, TheDigestFollowsNewOutcomesOnly) {
  send(1, 1, 1);
  const Checksum one = recorder_->digest();
  send(1, 1, 1);
  send(1, 1, 1, "other");
  age();
  restart();
  EXPECT_EQ(recorder_->digest(), one);
  send(1, 1, 0);
  EXPECT_NE(recorder_->digest(), one);
}

// One client's counters, saved a checkpoint at a time.
class SaverTest : public testing::Test {
 protected:
  // Returns how often the store was read.
  int save(std::initializer_list<uint64_t> counters) {
    Period period(std::make_shared<state::ChunkPool>());
    Period::Hint hint;
    for (const uint64_t counter : counters) {
      period.add(caller_, hint, seen_, counter, {});
      seen_.add(counter);
    }
    period.spell_out();
    CountingView before;
    before.below = backend_.view();
    batch_ = std::make_unique<state::Batch>();
    saver_.save(period, format_, before, *batch_);
    backend_.commit(std::array<const state::Batch*, 1>{batch_.get()}, {});
    return before.gets + before.seeks;
  }

  std::vector<uint64_t> unused_in_store() {
    const Seen saved = load_seen(*backend_.view(), caller_);
    std::vector<uint64_t> unused;
    for (uint64_t counter = 1; counter <= saved.highest(); ++counter) {
      if (saved.check(counter) == Seen::Verdict::kNew) unused.push_back(counter);
    }
    return unused;
  }

  const Caller caller_{1, {7, 1}};
  uint8_t format_ = kLogFormat;
  state::MemoryBackend backend_;
  Saver saver_;
  Seen seen_;
  std::unique_ptr<state::Batch> batch_;
};

TEST_F(SaverTest, AClientThatIsShedAgainAndAgainCostsNoReads) {
  EXPECT_EQ(save({1, 2}), 0);
  EXPECT_EQ(save({4, 7}), 0);
  EXPECT_EQ(save({5, 9}), 0);
  EXPECT_EQ(save({11, 3}), 0);
  EXPECT_EQ(unused_in_store(), (std::vector<uint64_t>{6, 8, 10}));
}

TEST_F(SaverTest, GapsThatTheLastCheckpointLeftAloneAreReadBack) {
  save({2, 4});
  save({5});
  EXPECT_EQ(save({1, 7}), 1);
  EXPECT_EQ(unused_in_store(), (std::vector<uint64_t>{3, 6}));
}

TEST_F(SaverTest, AClientsPagesAreWrittenInKeyOrder) {
  constexpr state::Table kPagesTable = 130;
  const auto pages = state::Key::of_event(caller_.event, kPagesTable);
  for (const uint8_t format : {5, 6}) {
    format_ = format;
    seen_ = {};
    save({1, 2, 4, 127, 128, 129, 200});
    std::vector<std::string_view> keys;
    for (const auto* write = batch_->first(); write != nullptr; write = write->next) {
      if (write->key().starts_with(text_of(pages.bytes()))) keys.push_back(write->key());
    }
    EXPECT_EQ(keys.size(), format < kSkipsFormat ? 5 : 2);
    EXPECT_TRUE(std::ranges::is_sorted(keys));
  }
}

TEST_F(SaverTest, APageThatFillsAGapHidesNoneOfThePageAroundIt) {
  save({130, 133, 140, 141});
  save({131, 135});
  save({134});
  const Seen saved = load_seen(*backend_.view(), caller_);
  EXPECT_EQ(saved.highest(), 141);
  std::vector<std::pair<uint64_t, size_t>> streaks;
  backend_.view()->scan(state::Key::whole_event(1), {}, [&](ByteView suffix, ByteView value) {
    for (const Streak& streak : streaks_in(suffix, value)) {
      size_t count = 0;
      for (PageReader page(streak.page); page.next();) ++count;
      streaks.emplace_back(streak.first.counter, count);
    }
    return true;
  });
  EXPECT_EQ(streaks,
            decltype(streaks)({{134, 1}, {131, 1}, {135, 1}, {130, 1}, {133, 1}, {140, 2}}));
  for (uint64_t counter = 120; counter < 150; ++counter) {
    EXPECT_EQ(load_outcome(*backend_.view(), caller_, counter).has_value(),
              seen_.check(counter) == Seen::Verdict::kSeen)
        << counter;
  }
}

TEST(CallerFilter, KnowsAllThatItWasToldAndFewOthers) {
  CallerFilter::Budget budget{kMiB};
  CallerFilter caller_filter;
  constexpr uint64_t kCallers = 100'000;
  for (uint64_t i = 0; i < kCallers; ++i) caller_filter.add(fingerprint_of({i, 0}, true), budget);
  uint64_t false_hits = 0;
  for (uint64_t i = 0; i < kCallers; ++i) {
    ASSERT_TRUE(caller_filter.may_know(fingerprint_of({i, 0}, true)));
    false_hits += caller_filter.may_know(fingerprint_of({i, 1}, true)) ? 1 : 0;
  }
  EXPECT_LT(false_hits, kCallers / 50);
  caller_filter.clear(budget);
  EXPECT_EQ(budget.bytes, 0);
}

TEST(CallerFilter, StaysBoundedWithoutForgettingAnyone) {
  CallerFilter::Budget budget{4 * kKiB};
  std::vector<CallerFilter> filters(50);
  for (uint64_t i = 0; i < 50'000; ++i) filters[i / 1000].add(fingerprint_of({i, 0}, true), budget);
  EXPECT_LT(budget.bytes, 16 * kKiB);
  filters[0].clear(budget);
  filters[49].add(0, budget);
  for (uint64_t i = 1000; i < 50'000; ++i) {
    ASSERT_TRUE(filters[i / 1000].may_know(fingerprint_of({i, 0}, true)));
  }
}

TEST(Seen, AHugeCounterIsOneGap) {
  Seen seen;
  seen.add(UINT64_MAX);
  seen.add(5);
  EXPECT_EQ(seen.gaps().ranges.size(), 2);
  EXPECT_EQ(seen.check(5), Seen::Verdict::kSeen);
  EXPECT_EQ(seen.check(UINT64_MAX), Seen::Verdict::kSeen);
  EXPECT_EQ(seen.check(UINT64_MAX - 1), Seen::Verdict::kNew);
}

TEST_F(ResultsTest, KnowsTheContentsThatFormat1Stored) {
  format_ = 1;
  const Answer first = send(1, 1, 1, "c", 5);
  age();
  restart();
  format_ = kLogFormat;
  EXPECT_EQ(send(1, 1, 1, "c", 5).stamp, first.stamp);
  EXPECT_EQ(send(1, 1, 1, "c", 6).result, kReused);
  EXPECT_EQ(send(1, 1, 1, "d", 5).result, kReused);
}

}  // namespace
}  // namespace tessera::results
