// Free-form keys, as rows and in bundles.
#include <random>
#include <thread>

#include "tessera/compat/results/key_rows.h"
#include "tessera/tickets/results/read_ahead.h"
#include "tessera/tickets/results/remains.h"
#include "tessera/tickets/results/tables.h"
#include "tickets/results/fixture.h"

namespace tessera::results {
namespace {

// The event moves back and forth, so each place has had another life's bundles before.
TEST_F(ResultsTest, KeysRunOnceThroughTheSwitchMovesAndRestarts) {
  limits_.shelf_bytes = 64 * kKiB;
  restart();
  std::mt19937_64 random(1);
  std::vector<std::pair<RequestId, Answer>> firsts;
  uint64_t event = 1;
  for (uint64_t step = 0; step < 60'000; ++step) {
    format_ = key_rows::kLastFormat + (step < 3000 ? 0 : 1);
    const uint64_t choice = random() % 2000;
    if (choice < 4) start_checkpoint();
    if (choice == 4) finish_checkpoint();
    if (choice == 5) start_checkpoint(), finish_checkpoint(), restart();
    if (choice == 6) {
      copy_event(event, 3 - event);
      store_->drop_event(event);
      results_of(std::exchange(event, 3 - event)).forget();
    }
    if (step % 3 != 2) {
      const RequestId id{{random(), random()}};
      const Answer& answer = firsts.emplace_back(id, send(event, id)).second;
      ASSERT_TRUE(same(answer, {stamp_, encode(firsts.size())})) << step;
      continue;
    }
    const auto& [id, first] = firsts.rbegin()[random() % firsts.size() >> choice % 8];
    ASSERT_TRUE(same(send(event, id), first)) << step;
    ASSERT_EQ(send(event, id, "other").result, kReused) << step;
  }
  for (const auto& [id, first] : firsts) ASSERT_TRUE(same(send(event, id), first));
  for (const auto& [id, first] : firsts) send(3 - event, id);
  EXPECT_EQ(runs_, 2 * firsts.size());
}

TEST_F(ResultsTest, KeysAreRowsBeforeTheSwitchAndShareFewPagesAfterIt) {
  constexpr size_t kKeys = 10'000;
  for (format_ = 5; format_ <= 6; ++format_) {
    for (uint64_t key = 0; key < kKeys; ++key) send(format_, key, 0);
  }
  age();
  EXPECT_EQ(rows_in(5, kKeyRows), kKeys);
  EXPECT_EQ(rows_in(5, kNewcomers), 1);
  EXPECT_EQ(copy_event(5, 15), kKeys + 1);
  EXPECT_LT(copy_event(6, 16), kKeys / 100);
}

TEST_F(ResultsTest, KeysWithOneFingerprintAreToldApart) {
  const ContentKey hasher(bytes_of("secret"));
  KeyIndex index;
  uint64_t later = 0;
  for (; index.find(hasher.hash_of({7, later})).empty(); ++later)
    index.add(hasher.hash_of({7, later}), later);
  const uint64_t earlier = index.find(hasher.hash_of({7, later})).front();
  for (const uint64_t checkpoints : {0, 1, 2, 3}) {
    const uint64_t event = checkpoints;
    const Answer first = send(event, earlier, 0);
    for (uint64_t i = 0; i < checkpoints; ++i) start_checkpoint(), send(event, ~i, 0);
    const Answer second = send(event, later, 0);
    EXPECT_TRUE(same(second, {stamp_, encode(runs_)}));
    for (int pass = 0; pass < 2; ++pass, age(), restart()) {
      EXPECT_TRUE(same(send(event, earlier, 0), first));
      EXPECT_TRUE(same(send(event, later, 0), second));
    }
  }
}

// Stored bundles could not be searched with another.
TEST(ContentKey, HashesKeysAsFormat6Does) {
  EXPECT_EQ(ContentKey(bytes_of("secret")).hash_of({1, 2}), 10428557519105814229U);
}

// The checksum comes from running the same calls against the code of release 0.4.0.
TEST_F(ResultsTest, BeforeTheSwitchTheStoreAndACopyHaveTheBytesOfFormat5) {
  format_ = 5;
  std::mt19937_64 random(1);
  Bytes all;
  for (uint64_t step = 1; step <= 20'000; ++step) {
    const uint64_t draw = random();
    send(draw % 3, draw / 3 % 2 == 0 ? RequestId{{7, draw / 6 % 9000}}
                                     : RequestId{{8, draw / 6 % 5}, 1 + step / 20});
    if (step % 3000 == 0) start_checkpoint();
  }
  // Event 2 has some of the same keys already, which the trail replaces.
  Trail trail = results_of(1).start_trail(store_->view());
  for (auto part = trail.take(100); !part.empty(); part = trail.take(100)) {
    for (const Streak& streak : part) {
      append(all, encode(streak));
      if (streak.first.counter == 0) results_of(2).adopt(streak);
    }
  }
  Remains remains(*recorder_, 2);
  for (auto part = remains.take(kKiB); !part.empty(); part = remains.take(kKiB))
    append(all, encode(part));
  age();
  const auto add = [&](ByteView key, ByteView value) {
    append(all, encode(key, value));
    return true;
  };
  for (const uint64_t event : {0, 1, 2})
    store_->view()->scan(state::Key::whole_event(event), {}, add);
  for (const state::Table table : {128, 133, 140})
    store_->view()->scan(state::Key::global(table), {}, add);
  EXPECT_EQ(checksum_of(all).value, 2035402497206123929U);
}

// Event 5, which a start does not load, has keys everywhere: as saved rows, in old bundles, in the
// frozen period and in the open one.
class KeysEverywhere : public ResultsTest {
 protected:
  static constexpr uint64_t kEvent = 5;

  KeysEverywhere() {
    for (uint64_t round = 0; round < 6; ++round) {
      format_ = round == 0 ? key_rows::kLastFormat : kLogFormat;
      if (round > 0) start_checkpoint();
      for (uint64_t key = 0; key < 300; ++key)
        firsts_[{{round, key}}] = send(kEvent, {{round, key}});
    }
  }
  void expect_known(uint64_t event) {
    for (const auto& [id, first] : firsts_) {
      ASSERT_TRUE(results_of(event).has_key(id.client)) << id.client.high;
      ASSERT_TRUE(same(send(event, id), first)) << id.client.high;
    }
    EXPECT_FALSE(results_of(event).has_key({9, 9}));
  }

  std::map<RequestId, Answer> firsts_;
};

TEST_F(KeysEverywhere, AreKnownAfterAnUnloadAndAfterAStartThatLeftThemOut) {
  expect_known(kEvent);
  EXPECT_FALSE(results_of(kEvent).unload());
  age();
  ASSERT_TRUE(results_of(kEvent).unload());
  EXPECT_FALSE(results_of(kEvent).has_bundles());
  results_of(kEvent).reload();
  firsts_[{{6, 0}}] = send(kEvent, {{6, 0}});
  expect_known(kEvent);
  age();
  restart();
  expect_known(kEvent);
}

TEST_F(KeysEverywhere, AreAllAmongTheRemainsOfAGroup) {
  send(6, {{9, 9}});
  store_->drop_event(6);
  results_of(6).forget();
  for (int pass = 0; pass < 2; ++pass, age()) {
    const uint64_t heir = 10 + pass;
    Remains remains(*recorder_, 10);
    for (auto part = remains.take(kKiB); !part.empty(); part = remains.take(kKiB)) {
      for (const auto& [event, streak] : part) {
        ASSERT_EQ(event, kEvent);
        results_of(heir).adopt_unknown(streak);
      }
    }
    expect_known(heir);
  }
}

TEST_F(KeysEverywhere, ArriveThoughTheTargetRestartsAfterAnyPair) {
  age();
  std::vector<std::pair<Bytes, Bytes>> pairs;
  store_->view()->scan(state::Key::whole_event(kEvent), {}, [&](ByteView suffix, ByteView value) {
    pairs.emplace_back(copy_of(suffix), copy_of(value));
    return true;
  });
  for (size_t cut = 298; cut < pairs.size(); ++cut) {  // The first 300 are rows.
    for (size_t at = 0; at < pairs.size(); ++at) {
      store_->put(state::Key::whole_event(1).add(pairs[at].first), pairs[at].second);
      results_of(1).note_copied(pairs[at].first, pairs[at].second);
      if (at == cut) age(), restart();
    }
    ASSERT_NO_FATAL_FAILURE(expect_known(1)) << cut;
    store_->drop_event(1);
    results_of(1).forget();
  }
}

// It lists the values that it has found, with their tables.
struct WatchedView : state::View {
  explicit WatchedView(std::shared_ptr<const state::View> view) : inner(std::move(view)) {}

  [[nodiscard]] std::optional<Bytes> get(const state::Key& key) const override {
    std::optional<Bytes> value = inner->get(key);
    if (during_get) during_get();
    if (value) found.emplace_back(key.bytes()[state::Key::kEventBytes], *value);
    return value;
  }
  void scan(const state::Key& /*prefix*/, ByteView /*from*/,
            const state::Visitor& /*visit*/) const override {
    ADD_FAILURE() << "a key needs no scan";
  }

  std::shared_ptr<const state::View> inner;
  std::function<void()> during_get;
  mutable std::vector<std::pair<state::Table, Bytes>> found;
};

TEST_F(KeysEverywhere, AreReadAheadWithOneReadEach) {
  age();
  copy_event(kEvent, 1);
  age();
  for (int pass = 0; pass < 2; ++pass, restart(), results_of(kEvent)) {
    for (const uint64_t event : {kEvent, uint64_t{1}}) {
      for (const auto& [id, first] : firsts_) {
        const WatchedView view(backend_->view());
        read_ahead(view, *recorder_->page_finder(), {event, id.client}, /*free_form=*/true);
        ASSERT_EQ(view.found.size(), 1);
        const auto& [table, value] = view.found.front();
        ASSERT_TRUE(id.client.high == 0 ? table == kKeyRows
                                        : find_in_bundle_page(value, id.client).has_value());
      }
    }
  }
}

TEST_F(KeysEverywhere, AreAllWorthReadingAhead) {
  age();
  copy_event(kEvent, 1);
  age();
  for (int pass = 0; pass < 2; ++pass, restart(), results_of(kEvent)) {
    for (const uint64_t event : {kEvent, uint64_t{1}}) {
      for (const auto& [id, first] : firsts_)
        ASSERT_TRUE(recorder_->page_finder()->may_need_read({event, id.client}));
    }
  }
  store_->drop_event(1);
  results_of(1).forget();
  EXPECT_FALSE(recorder_->page_finder()->may_need_read({1, firsts_.begin()->first.client}));
}

TEST_F(ResultsTest, KeysThatAreNewOrHaveJustBeenAppliedAreNotWorthReadingAhead) {
  constexpr uint64_t kKeys = 1000;
  for (uint64_t key = 0; key < kKeys; ++key) send(1, key, 0);
  age();
  restart();
  const auto finder = recorder_->page_finder();
  for (uint64_t key = 0; key < kKeys; ++key) {
    ASSERT_TRUE(finder->may_need_read({1, {7, key}}));
    ASSERT_FALSE(finder->may_need_read({1, {7, kKeys + key}}));
    ASSERT_FALSE(finder->may_need_read({2, {7, key}}));
    send(1, kKeys + key, 0);
    ASSERT_FALSE(finder->may_need_read({1, {7, kKeys + key}}));
  }
  age();
  EXPECT_TRUE(finder->may_need_read({1, {7, kKeys}}));
}

TEST_F(ResultsTest, APageThatIsBeingReadAheadIsNotReadAgain) {
  for (const uint64_t key : {0, 1}) send(1, key, 0);
  age();
  WatchedView first(backend_->view());
  const WatchedView second(backend_->view());
  const auto read = [&](const WatchedView& view, uint64_t key) {
    read_ahead(view, *recorder_->page_finder(), {1, {7, key}}, /*free_form=*/true);
  };
  first.during_get = [&] { read(second, 1); };
  read(first, 0);
  EXPECT_EQ(second.found.size(), 0);
  read(second, 1);
  EXPECT_EQ(second.found.size(), 1);
}

TEST_F(ResultsTest, AReaderAheadMayAskWhileKeysAreAddedAndDropped) {
  const std::jthread reader(
      [finder = recorder_->page_finder(), view = backend_->view()](const std::stop_token& stop) {
        for (uint64_t key = 0; !stop.stop_requested(); ++key) {
          for (const BundlePage& page : finder->pages_for(*view, {1, {7, key % 100}}))
            EXPECT_EQ(page.bundle, 0);
          EXPECT_FALSE(finder->may_need_read({1, {8, 0}}));
        }
      });
  for (int life = 0; life < 3; ++life) {
    for (uint64_t key = 0; key < 5000; ++key) send(1, key, 0);
    EXPECT_EQ(recorder_->page_finder()->pages_for(*backend_->view(), {1, {7, 0}}).size(), 1);
    store_->drop_event(1);
    results_of(1).forget();
    EXPECT_TRUE(recorder_->page_finder()->pages_for(*backend_->view(), {1, {7, 0}}).empty());
  }
}

// As when group 0 has refused a key, and the event then arrives with that key's true result.
TEST_F(ResultsTest, AKeyThatWasDroppedDoesNotComeBackFromTheFrozenPeriod) {
  const Answer first = send(1, 1, 0);
  age();
  send(2, 1, 0);
  start_checkpoint();
  store_->drop_event(2);
  results_of(2).forget();
  copy_event(1, 2);
  EXPECT_TRUE(same(send(2, 1, 0), first));
}

TEST_F(ResultsTest, AMoveTakesATailThatACheckpointUnderWayHasOnlyFolded) {
  limits_.bundles_alone = 0;
  restart();
  results_of(1).let_keys_wait();
  const Answer first = send(1, 5, 0);
  age();
  results_of(1).fold_keys();
  start_checkpoint();
  copy_event(1, 2);
  EXPECT_TRUE(same(send(2, 5, 0), first));
}

}  // namespace
}  // namespace tessera::results
