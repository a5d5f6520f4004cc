#include "tessera/tickets/state/daybook.h"

#include <gtest/gtest.h>

#include <random>

#include "tessera/tickets/state/memory_backend.h"
#include "tickets/state/helpers.h"

namespace tessera::state {
namespace {

class DaybookTest : public testing::Test {
 protected:
  using Tails = std::map<uint64_t, Bytes>;

  DaybookTest() { store_->daybook().load(); }

  static Tail tail_of(uint64_t name) { return {name / 2, Tail::Kind(name % 2)}; }
  void fold(uint64_t name) {
    tails_.erase(name);
    store_->daybook().close(tail_of(name));
  }
  void add(uint64_t name, const Bytes& bytes) {
    store_->daybook().add(tail_of(name), bytes, /*begins=*/tails_[name].empty());
    append(tails_[name], bytes);
    if (tails_[name].size() >= Tail::kFullBytes) fold(name);
  }
  void fold_overdue() {
    store_->daybook().fold_overdue([&](Tail tail) {
      ++asked_;
      fold(2 * tail.event + tail.kind);
    });
  }
  void checkpoint() {
    store_->freeze({})();
    saved_ = tails_;
  }
  // Returns the tails that a start finds.
  Tails crash(uint64_t names) {
    store_ = std::make_unique<Store>(backend_);
    store_->daybook().load();
    tails_.clear();
    for (uint64_t name = 0; name < names; ++name) {
      if (Bytes bytes = store_->daybook().take(tail_of(name)); !bytes.empty()) tails_[name] = bytes;
    }
    return tails_;
  }
  [[nodiscard]] size_t stored_bytes() const {
    constexpr Table kDaybookTable = 253;
    size_t bytes = 0;
    for (const auto& [number, page] : contents_of(*backend_->view(), Key::global(kDaybookTable)))
      bytes += page.size();
    return bytes;
  }

  std::shared_ptr<Backend> backend_ = std::make_shared<MemoryBackend>();
  std::unique_ptr<Store> store_ = std::make_unique<Store>(backend_);
  Tails tails_;
  Tails saved_;
  size_t asked_ = 0;
};

TEST_F(DaybookTest, AStartFindsTheTailsOfTheLastCheckpoint) {
  constexpr uint64_t kNames = 300;
  std::mt19937_64 random(1);
  for (uint64_t step = 0; step < 100'000; ++step) {
    const uint64_t name = random() % (1 + random() % kNames);
    add(name, Bytes(1 + random() % 90, static_cast<uint8_t>(step)));
    const uint64_t choice = random() % 3000;
    if (choice < 100) fold_overdue();
    if (choice < 3) checkpoint();
    if (choice == 3) {
      ASSERT_TRUE(crash(kNames) == saved_) << step;
    }
    if (choice > 2990) {
      store_->drop_event(name / 2);
      for (const uint64_t either : {name, name ^ 1}) tails_.erase(either);
    }
  }
  EXPECT_GT(asked_, 0);
}

TEST_F(DaybookTest, ItsLengthAndItsFoldsDoNotGrowWithTheCheckpoints) {
  constexpr uint64_t kNames = 2000;
  constexpr uint64_t kAdditions = 400'000;
  std::mt19937_64 random(1);
  for (uint64_t step = 1; step <= kAdditions; ++step) {
    add(random() % kNames, Bytes(40, 1));
    if (step % 200 == 0) fold_overdue();
    if (step % 10'000 != 0) continue;
    checkpoint();
    ASSERT_LT(stored_bytes(), kNames * 3 * kKiB) << step;
  }
  EXPECT_LT(asked_, kAdditions / 35);
}

TEST_F(DaybookTest, ADroppedEventsLinesLeaveThoughNothingMoreIsAdded) {
  for (uint64_t name = 0; name < 100; ++name) add(name, Bytes(40, 1));
  store_->drop_event(7);
  checkpoint();
  EXPECT_GT(stored_bytes(), 0);
  for (int turn = 0; turn < 70; ++turn) {
    for (int entry = 0; entry < 100; ++entry) fold_overdue();
    checkpoint();
  }
  EXPECT_EQ(stored_bytes(), 0);
}

}  // namespace
}  // namespace tessera::state
