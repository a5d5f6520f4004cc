// The store's contract, on both backends.
#include <gtest/gtest.h>

#include <future>
#include <random>

#include "host/config/scratch.h"
#include "tessera/base/codec.h"
#include "tessera/host/rocks/rocks_backend.h"
#include "tessera/tickets/state/batch.h"
#include "tessera/tickets/state/memory_backend.h"
#include "tessera/tickets/state/recent_bulk.h"
#include "tickets/state/helpers.h"

namespace tessera::state {
namespace {

// The last two end in 0xff, where the end of a prefix needs a carry.
constexpr std::array<uint64_t, 4> kEvents{0, 256, 255, UINT64_MAX};
constexpr uint64_t kKeysPerEvent = 24;

using Model = std::map<uint64_t, std::map<uint64_t, Bytes>>;

Key table_of(uint64_t event) { return Key::of_event(event, 1); }
Key key_of(uint64_t event, uint64_t number) { return table_of(event).add(number); }

void expect_holds(const View& view, Model model) {
  for (const uint64_t event : kEvents) {
    const auto& pairs = model[event];
    EXPECT_EQ(contents_of(view, table_of(event)), pairs);
    for (uint64_t number = 0; number < kKeysPerEvent; ++number) {
      EXPECT_EQ(view.get(key_of(event, number)),
                pairs.contains(number) ? std::optional(pairs.at(number)) : std::nullopt);
      std::vector<uint64_t> expected;
      for (auto at = pairs.lower_bound(number); at != pairs.end() && expected.size() < 2; ++at) {
        expected.push_back(at->first);
      }
      std::vector<uint64_t> visited;
      view.scan(table_of(event), key_of(event, number).bytes().last(8), [&](auto suffix, auto) {
        visited.push_back(number_in(suffix));
        return visited.size() < 2;
      });
      EXPECT_EQ(visited, expected);
    }
  }
}

void write_at_random(Store& store, Model& model, std::mt19937_64& random) {
  const uint64_t event = kEvents[random() % kEvents.size()];
  const uint64_t number = random() % kKeysPerEvent;
  if (const uint64_t choice = random() % 50; choice == 0) {
    store.drop_event(event);
    model.erase(event);
  } else if (choice < 10) {
    store.erase(key_of(event, number));
    model[event].erase(number);
  } else {
    const Bytes value(choice == 10 ? 70'000 : random() % (2 * kLargeValueBytes), random());
    store.put(key_of(event, number), value);
    model[event][number] = value;
  }
}

class StoreTest : public testing::TestWithParam<std::string> {
 protected:
  std::shared_ptr<Backend> make(const std::string& name) {
    if (GetParam() == "memory") return std::make_shared<MemoryBackend>();
    return open_rocks_backend(temp_ / name, {.hold_unsynced_writes = GetParam() == "held"});
  }

  Model fill(const std::shared_ptr<Backend>& backend, uint8_t meta) {
    Store store(backend);
    Model model;
    for (int i = 0; i < 100; ++i) write_at_random(store, model, random_);
    store.freeze({meta})();
    return model;
  }

  Scratch temp_;
  std::mt19937_64 random_{1};
};

TEST_P(StoreTest, EveryViewKeepsMatchingTheModelOfItsMoment) {
  const auto backend = make("a");
  Store store(backend);
  Model model;
  CheckpointJob job;
  std::vector<std::pair<std::shared_ptr<const View>, Model>> moments;
  for (uint8_t step = 0; step < 90; ++step) {
    for (int i = 0; i < 15; ++i) write_at_random(store, model, random_);
    if (step % 3 == 0) job = store.freeze({step});
    if (step % 3 == 1) job();
    moments.emplace_back(store.view(), model);
  }
  for (const auto& [view, then] : moments) expect_holds(*view, then);
}

TEST_P(StoreTest, AViewInKeyOrderHoldsTheSameInAnyOrder) {
  const auto backend = make("a");
  Store store(backend);
  Model model;
  for (uint8_t round = 0; round < 12; ++round) {
    for (int i = 0; i < 20; ++i) write_at_random(store, model, random_);
    store.put(Key::of_event(kEvents[round % kEvents.size()], 2), {});
    store.freeze({round})();
    expect_holds(*backend->view()->in_key_order({{0, 2}}), model);
  }
}

TEST_P(StoreTest, KeepsExactlyWhatAFinishedJobCovered) {
  const auto backend = make("a");
  EXPECT_EQ(backend->meta(), std::nullopt);
  const Model model = fill(backend, 1);
  {
    Store store(backend);
    store.put(key_of(0, 0), bytes_of("lost"));
    const CheckpointJob never_run = store.freeze({2});
  }
  EXPECT_EQ(backend->meta(), Bytes{1});
  expect_holds(*Store(backend).view(), model);
}

TEST_P(StoreTest, TheWritesOfACheckpointsFinishComeAfterItsDrops) {
  Store store(make("a"));
  store.put(Key::global(1), Bytes{7});
  store.put(key_of(0, 2), Bytes{3});
  store.drop_event(0);
  store.freeze({}, [](Batch& batch) {
    batch.put(key_of(0, 1), Bytes{1});
    batch.put(key_of(255, 1), Bytes{2});
  })();
  expect_holds(*store.view(), {{0, {{1, {1}}}}, {255, {{1, {2}}}}});
  EXPECT_EQ(store.view()->get(Key::global(1)), Bytes{7});
}

TEST_P(StoreTest, OtherThreadsReadAndCommitWhileWritesGoOn) {
  Store store(make("a"));
  Model model;
  for (uint8_t round = 0; round < 10; ++round) {
    auto job = std::async(std::launch::async, store.freeze({round}));
    std::vector<std::future<void>> readers;
    for (int i = 0; i < 200; ++i) {
      write_at_random(store, model, random_);
      if (i % 50 != 0) continue;
      readers.push_back(std::async(std::launch::async,
                                   [view = store.view(), model] { expect_holds(*view, model); }));
    }
    job.get();
  }
}

TEST_P(StoreTest, AnInstallReplacesEverythingButOldViews) {
  const auto source = make("a");
  const auto target = make("b");
  const Model theirs = fill(source, 1);
  const Model ours = fill(target, 2);
  const auto old_view = target->view();
  const Snapshot snapshot = stage_copy(*source, *target);
  target->stage(snapshot.files[0].name, snapshot.files[0].size, bytes_of("past the listed size"));
  target->stage("9-000099.sst", 0, bytes_of("unlisted"));
  ASSERT_TRUE(target->install(snapshot));
  EXPECT_EQ(target->meta(), Bytes{1});
  expect_holds(*target->view(), theirs);
  expect_holds(*old_view, ours);
  EXPECT_FALSE(target->install(snapshot)) << "nothing stays staged";
}

TEST_P(StoreTest, AFileThatIsUnstagedIsGoneAndTheOthersStay) {
  const auto source = make("a");
  const auto target = make("b");
  const Model theirs = fill(source, 1);
  const Snapshot snapshot = stage_copy(*source, *target);
  target->unstage(snapshot.files[0].name);
  EXPECT_FALSE(target->install(snapshot));
  stage_copy(*source, *target);
  target->unstage("9-000099.sst");
  ASSERT_TRUE(target->install(snapshot));
  expect_holds(*target->view(), theirs);
  EXPECT_GT(target->free_bytes(), 0);
}

TEST_P(StoreTest, AnExportIsUnmovedByLaterCheckpoints) {
  const auto source = make("a");
  const auto target = make("b");
  const Model model = fill(source, 1);
  const auto frozen = source->export_newest();
  for (uint8_t meta = 2; meta < 30; ++meta) fill(source, meta);
  for (const SnapshotFile& file : frozen->snapshot().files) {
    target->stage(file.name, 0, frozen->read(file.name, 0, file.size));
  }
  ASSERT_TRUE(target->install(frozen->snapshot()));
  expect_holds(*target->view(), model);
}

TEST_P(StoreTest, ADamagedSnapshotIsRefusedAndChangesNothing) {
  const auto source = make("a");
  const auto target = make("b");
  fill(source, 1);
  const Model ours = fill(target, 2);
  const auto frozen = source->export_newest();
  for (size_t i = 0; i < frozen->snapshot().files.size(); ++i) {
    const SnapshotFile& file = frozen->snapshot().files[i];
    for (const uint64_t offset : {uint64_t{0}, file.size / 2, file.size - 1}) {
      const Snapshot snapshot = stage_copy(*source, *target);
      target->stage(file.name, offset, Bytes(1, frozen->read(file.name, offset, 1)[0] ^ 4));
      EXPECT_FALSE(target->install(snapshot)) << file.name << " at " << offset;
    }
    Snapshot lacking = stage_copy(*source, *target);
    lacking.files.erase(lacking.files.begin() + i);
    EXPECT_FALSE(target->install(lacking)) << "without " << file.name;
  }
  Snapshot other_meta = stage_copy(*source, *target);
  other_meta.meta = {9};
  EXPECT_FALSE(target->install(other_meta));
  const Snapshot discarded = stage_copy(*source, *target);
  target->discard_staged();
  EXPECT_FALSE(target->install(discarded));
  EXPECT_EQ(target->meta(), Bytes{2});
  expect_holds(*target->view(), ours);
}

INSTANTIATE_TEST_SUITE_P(Backends, StoreTest, testing::Values("memory", "rocks", "held"),
                         [](const auto& info) { return info.param; });

TEST(RecentBulk, NeverDiffersFromTheStore) {
  Store store(std::make_shared<MemoryBackend>());
  std::mt19937_64 random(1);
  std::array<uint64_t, 3> newest{};
  size_t hits = 0;
  for (uint64_t step = 0; step < 20'000; ++step) {
    const uint64_t event = random() % newest.size();
    const auto key = [&](uint64_t number) { return Key::of_event(event, kBulkTable).add(number); };
    const auto earlier = [&] { return newest[event] - std::min(newest[event], random() % 20); };
    switch (random() % 100) {
      case 0:
        store.drop_event(event);
        break;
      case 1:
        store.shred(key(earlier()));
        break;
      case 2:
        store.erase(key(earlier()));
        break;
      case 3:
        store.put(key(earlier()), encode(step));
        break;
      case 4:
        store.freeze({})();
        break;
      default:
        store.put(key(newest[event] += 1 + random() % 2), encode(step));
    }
    const uint64_t number = earlier();
    if (const auto recent = store.recent_bulk(event, number)) {
      ++hits;
      ASSERT_EQ(copy_of(*recent), store.view()->get(key(number))) << step;
    }
  }
  EXPECT_GT(hits, 10'000);
}

TEST(RecentBulk, LetsTheOldestBatchesGoPastItsBudget) {
  RecentBulk recent(4 * ChunkPool::kChunkBytes);
  const Bytes value(100, 7);
  std::vector<std::weak_ptr<Arena>> batches;
  for (uint64_t number = 0; number < 10; ++number) {
    const auto memory = std::make_shared<Arena>(std::make_shared<ChunkPool>());
    batches.push_back(memory);
    recent.put(number % 2, number, value, memory);
  }
  for (uint64_t number = 0; number < 10; ++number) {
    EXPECT_EQ(recent.get(number % 2, number).has_value(), number >= 7) << number;
    EXPECT_EQ(batches[number].expired(), number < 7) << number;
  }
}

}  // namespace
}  // namespace tessera::state
