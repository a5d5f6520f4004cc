// Keys whose indexes leave memory, and keys that wait in tails.
#include <random>

#include "tessera/tickets/results/read_ahead.h"
#include "tessera/tickets/results/tables.h"
#include "tickets/results/fixture.h"

namespace tessera::results {
namespace {

class SmallBounds : public ResultsTest {
 protected:
  SmallBounds() {
    limits_.max_indexed_keys = 10'000;
    limits_.register_filter_bytes = 32 * kKiB;
    restart();
  }

  void add_keys(uint64_t event, size_t count) {
    for (; count > 0; --count) {
      const RequestId id{{random_(), random_()}};
      const Answer& answer = firsts_[event].emplace_back(id, send(event, id)).second;
      ASSERT_TRUE(answer.stamp == stamp_);
    }
  }
  void expect_known(uint64_t event, size_t one_in = 1) {
    for (size_t at = random_() % one_in; at < firsts_[event].size(); at += one_in)
      ASSERT_TRUE(same(send(event, firsts_[event][at].first), firsts_[event][at].second)) << at;
  }
  void drop(uint64_t event) {
    store_->drop_event(event);
    results_of(event).forget();
    firsts_.erase(event);
  }

  std::mt19937_64 random_{1};
  std::map<uint64_t, std::vector<std::pair<RequestId, Answer>>> firsts_;
};

TEST_F(SmallBounds, MemoryLevelsOffAndEveryRetryGetsItsResult) {
  // An index without a bound takes 5 bytes a key, which would be 400 KB here.
  for (int checkpoint = 0; checkpoint < 80; ++checkpoint, start_checkpoint()) {
    add_keys(0, 750);
    add_keys(1, 250);
    ASSERT_LT(recorder_->key_bytes(), 128 * kKiB) << checkpoint;
  }
  for (const uint64_t event : {0, 1}) expect_known(event, 7);
  age();
  restart();
  EXPECT_LT(recorder_->key_bytes(), 128 * kKiB);
  for (const uint64_t event : {0, 1}) expect_known(event, 7);
  for (const uint64_t event : {0, 1}) drop(event);
  EXPECT_EQ(recorder_->key_bytes(), 0);
}

TEST_F(SmallBounds, RegistersOfOneSizeShareTheFiltersBudgetEvenly) {
  for (int round = 0; round < 4; ++round) {
    add_keys(1, 10'240);
    for (int turn = 0; turn < 4; ++turn) age();
  }
  const auto registers = Register::load(*store_->view(), 1);
  ASSERT_EQ(registers.size(), 4);
  for (const auto& one : registers)
    EXPECT_EQ(one->header().filter_bytes(), limits_.register_filter_bytes / 4);
}

// Known issue 95 is the second half: a filter that has been halved lets many new keys through.
TEST_F(SmallBounds, AFilterSparesNewKeysTheirReadsButForKnownIssue95) {
  auto index = std::make_shared<KeyIndex>();
  for (int key = 0; key < 16 * 4096; ++key) index->add(random_(), key / 1000);
  state::Batch batch;
  int64_t quota = INT64_MAX;
  std::shared_ptr<const Register> one = RegisterWriter(1, 0, 0, index).write(quota, batch);
  for (const auto& [least_hits, most_hits] : {std::pair(0, 200), {2000, 4000}}) {
    int hits = 0;
    for (int key = 0; key < 100'000; ++key) hits += one->may_have(random_()) ? 1 : 0;
    EXPECT_GE(hits, least_hits);
    EXPECT_LT(hits, most_hits);
    one = one->halved(batch);
  }
}

// Registers take several checkpoints here, so each of these also meets one that is half written.
TEST_F(SmallBounds, KeysRunOnceThroughRestartsMovesAndDrops) {
  limits_ = {.shelf_bytes = 16 * kKiB,
             .max_indexed_keys = 5000,
             .register_filter_bytes = 16 * kKiB,
             .bundles_alone = 0};
  restart();
  uint64_t event = 0;
  size_t registers = 0;
  for (int step = 0; step < 600; ++step) {
    results_of(event).let_keys_wait();
    add_keys(event, random_() % (step % 10 == 0 ? 600 : 40));
    const uint64_t choice = random_() % 40;
    if (choice < 20) start_checkpoint();
    if (choice == 20) finish_checkpoint();
    if (choice < 2) finish_checkpoint(), restart();
    if (choice == 21) results_of(event).fold_keys();
    if (step % 150 == 149) {
      registers += rows_in(event, kRegisters);
      copy_event(event, 1 - event);
      firsts_[1 - event] = firsts_[event];
      drop(std::exchange(event, 1 - event));
    }
    ASSERT_NO_FATAL_FAILURE(expect_known(event, 1 + firsts_[event].size() / 30)) << step;
  }
  expect_known(event);
  EXPECT_GT(registers, 3);
}

TEST_F(SmallBounds, ARegisterThatIsCutShortLeavesNoKeyBehind) {
  for (const bool by_a_drop : {false, true}) {
    add_keys(1, 9900);
    age();
    add_keys(1, 400);
    age();  // So few new keys leave it a part to write in a later checkpoint.
    ASSERT_GT(rows_in(1, kRegisterPages), 0);
    ASSERT_EQ(rows_in(1, kRegisters), 0);
    by_a_drop ? drop(1) : restart();
    add_keys(1, 100);
    for (int turn = 0; turn < 4; ++turn) age();
    EXPECT_EQ(rows_in(1, kRegisters), by_a_drop ? 0 : 1);
    restart();
    expect_known(1);
    drop(1);
    age();
  }
}

TEST_F(SmallBounds, AnEventStaysInMemoryUntilItsRegisterIsStoredAndIsThenReadAhead) {
  add_keys(5, 11'000);
  start_checkpoint();
  while (!results_of(5).unload()) start_checkpoint();
  EXPECT_EQ(rows_in(5, kRegisters), 1);
  results_of(5).reload();
  EXPECT_LT(recorder_->key_bytes(), 40 * kKiB);
  expect_known(5, 7);
  const Caller key{5, firsts_[5].front().first.client};
  EXPECT_TRUE(recorder_->page_finder()->read_ahead(*backend_->view(), key));
}

}  // namespace
}  // namespace tessera::results
