// Bulk values, which busy events keep in files of their own.
#include <gtest/gtest.h>

#include <fstream>
#include <random>
#include <set>
#include <thread>

#include "host/config/scratch.h"
#include "tessera/host/rocks/files.h"
#include "tessera/host/rocks/rocks_backend.h"
#include "tickets/state/helpers.h"

namespace tessera::state {
namespace {

namespace fs = std::filesystem;
using Values = std::map<uint64_t, Bytes>;

Key table_of(uint64_t event) { return Key::of_event(event, kBulkTable); }

std::string name_of(uint64_t event, uint64_t number) {
  return "<" + std::to_string(event) + ":" + std::to_string(number) + ">";
}

Bytes value_of(uint64_t event, uint64_t number, size_t size = 1000) {
  Bytes value = copy_of(bytes_of(name_of(event, number)));
  value.resize(size, 'v');
  return value;
}

void put_range(Store& store, uint64_t event, uint64_t first, uint64_t end) {
  for (uint64_t number = first; number < end; ++number) {
    store.put(table_of(event).add(number), value_of(event, number));
  }
}

class VolumesTest : public testing::Test {
 protected:
  void reopen() {
    store_ = nullptr;
    backend_ = nullptr;
    backend_ = open_rocks_backend(temp_ / "state");
    store_ = std::make_unique<Store>(backend_);
  }
  void SetUp() override { reopen(); }

  void checkpoint() {
    store_->freeze({1})();
    store_->tidy();
  }

  std::vector<fs::path> files(std::string_view suffix, const std::string& folder = "state") {
    std::vector<fs::path> paths;
    for (const auto& entry : fs::recursive_directory_iterator(temp_ / folder)) {
      if (entry.path().native().ends_with(suffix)) paths.push_back(entry);
    }
    return paths;
  }

  bool on_disk(uint64_t event, uint64_t number, const std::string& folder = "state") {
    return std::ranges::any_of(files("", folder), [&](const fs::path& path) {
      std::ostringstream text;
      text << std::ifstream(path).rdbuf();
      return text.view().find(name_of(event, number)) != std::string::npos;
    });
  }

  bool leaves_the_disk(uint64_t event, uint64_t number, const std::string& folder = "state") {
    for (int tries = 0; tries < 3000 && on_disk(event, number, folder); ++tries) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    return !on_disk(event, number, folder);
  }

  Scratch temp_;
  std::shared_ptr<Backend> backend_;
  std::unique_ptr<Store> store_;
};

TEST_F(VolumesTest, ReadLikeAnyOtherKeys) {
  std::mt19937_64 random(1);
  std::array<Values, 2> model;
  std::array<uint64_t, 2> highest{};
  std::vector<std::pair<std::shared_ptr<const View>, std::array<Values, 2>>> moments;
  const auto check = [&](const View& view, const std::array<Values, 2>& then) {
    for (uint64_t event = 0; event < then.size(); ++event) {
      ASSERT_EQ(contents_of(view, table_of(event)), then[event]);
      std::vector<Bytes> keys;
      view.scan(Key::whole_event(event), {}, [&](ByteView key, ByteView) {
        keys.push_back(copy_of(key));
        return true;
      });
      ASSERT_EQ(keys.size(), then[event].size() + 2);
      ASSERT_TRUE(std::ranges::is_sorted(keys));
      for (int probe = 0; probe < 20; ++probe) {
        const uint64_t number = random() % (highest[event] + 2);
        const auto next = then[event].lower_bound(number);
        const bool there = next != then[event].end() && next->first == number;
        const Key key = table_of(event).add(number);
        ASSERT_EQ(view.get(key), there ? std::optional(next->second) : std::nullopt);
        std::vector<uint64_t> visited;
        view.scan(table_of(event), key.bytes().last(8), [&](ByteView suffix, ByteView) {
          visited.push_back(number_in(suffix));
          return false;
        });
        ASSERT_EQ(visited,
                  next == then[event].end() ? std::vector<uint64_t>() : std::vector{next->first});
      }
    }
  };
  for (int round = 1; round <= 40; ++round) {
    for (int writes = random() % 3 == 0 ? 10 : 500; writes > 0; --writes) {
      const uint64_t event = random() % 2;
      const uint64_t choice = random() % 2000;
      const uint64_t old = highest[event] - random() % (1 + random() % (highest[event] + 1));
      if (choice == 0) {
        store_->drop_event(event);
        model[event].clear();
        highest[event] = 0;
      } else if (choice < 60) {
        store_->shred(table_of(event).add(old));
        model[event].erase(old);
      } else {
        const uint64_t number = choice < 120 ? old : highest[event] += choice < 150 ? 3 : 1;
        model[event][number] = Bytes(choice % 50 == 0 ? 0 : random() % 1500, random());
        store_->put(table_of(event).add(number), model[event][number]);
      }
    }
    for (const uint64_t event : {0, 1}) {
      for (const Table other : {kBulkTable - 1, kBulkTable + 1})
        store_->put(Key::of_event(event, other), {});
    }
    checkpoint();
    moments.emplace_back(backend_->view(), model);
    if (round % 10 != 0) continue;
    for (const auto& [view, then] : std::exchange(moments, {})) check(*view, then);
    EXPECT_FALSE(files(kVolumeSuffix).empty());
    reopen();
    check(*backend_->view(), model);
  }
}

TEST_F(VolumesTest, ABusyEventsValuesAreWrittenOnceWhateverElseIsDropped) {
  constexpr uint64_t kEach = 2000;
  constexpr uint64_t kRounds = 12;
  for (uint64_t round = 0; round < kRounds; ++round) {
    put_range(*store_, 1, round * kEach, (round + 1) * kEach);
    put_range(*store_, round + 10, 0, kEach);
    store_->drop_event(round + 9);
    checkpoint();
  }
  EXPECT_TRUE(files(".blob").empty());
  uint64_t table_bytes = 0;
  const auto frozen = backend_->export_newest();
  for (const SnapshotFile& file : frozen->snapshot().files) {
    if (file.name.ends_with(".sst")) table_bytes += file.size;
  }
  EXPECT_LT(table_bytes, kRounds * kEach * 10);
  EXPECT_TRUE(leaves_the_disk(kRounds + 8, 0));
  EXPECT_EQ(contents_of(*store_->view(), table_of(1)).size(), kRounds * kEach);
}

TEST_F(VolumesTest, AQuietEventGetsNone) {
  put_range(*store_, 1, 0, 10);
  checkpoint();
  EXPECT_TRUE(files(kVolumeSuffix).empty());
}

TEST_F(VolumesTest, WhatIsErasedStaysOnlyWhileAViewOrAnExportHasIt) {
  put_range(*store_, 1, 0, 200);
  put_range(*store_, 2, 0, 200);
  checkpoint();
  auto view = backend_->view();
  auto frozen = backend_->export_newest();
  checkpoint();
  store_->drop_event(1);
  store_->shred(table_of(2).add(7));
  checkpoint();
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  EXPECT_EQ(contents_of(*std::exchange(view, nullptr), table_of(1)).size(), 200);
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  EXPECT_TRUE(on_disk(1, 0) && on_disk(2, 7));
  frozen = nullptr;
  EXPECT_TRUE(leaves_the_disk(1, 0) && leaves_the_disk(2, 7));
  put_range(*store_, 2, 200, 400);
  checkpoint();
  reopen();
  EXPECT_EQ(contents_of(*store_->view(), table_of(2)).size(), 399);
}

// A move starts a new scan for each piece that it sends.
TEST_F(VolumesTest, AScanReadsNoVolumeForEarlierTablesOrErasedValues) {
  store_->put(Key::of_event(1, kBulkTable - 1), value_of(1, 0));
  put_range(*store_, 1, 0, 200);
  put_range(*store_, 2, 0, 200);
  checkpoint();
  const auto pin = backend_->view();  // So that nothing wipes the volumes meanwhile.
  for (uint64_t number = 0; number < 200; ++number) store_->erase(table_of(2).add(number));
  checkpoint();
  const std::vector<fs::path> volumes = files(kVolumeSuffix);
  ASSERT_FALSE(volumes.empty());
  for (const fs::path& path : volumes) fs::rename(path, path.native() + ".hidden");
  const auto view = backend_->view();
  int visits = 0;
  const auto first_only = [&](ByteView /*key*/, ByteView /*value*/) { return ++visits == 0; };
  EXPECT_NO_THROW(view->scan(Key::whole_event(1), {}, first_only));
  EXPECT_NO_THROW(view->scan(Key::whole_event(2), {}, first_only));
  EXPECT_EQ(visits, 1);
  EXPECT_ANY_THROW(view->scan(table_of(1), {}, first_only));
  for (const fs::path& path : volumes) fs::rename(path.native() + ".hidden", path);
}

TEST_F(VolumesTest, ACopyMadeBeforeTheWipeIsWipedToo) {
  put_range(*store_, 1, 0, 200);
  put_range(*store_, 2, 0, 200);
  checkpoint();
  const auto pin = backend_->view();
  store_->erase(table_of(1).add(7));  // Unlike a shred, this leaves no note in the header.
  store_->drop_event(2);
  checkpoint();
  fs::copy(temp_ / "state", temp_ / "restarted", fs::copy_options::recursive);
  ASSERT_TRUE(on_disk(1, 7, "restarted") && on_disk(2, 0, "restarted"));
  const auto restarted = open_rocks_backend(temp_ / "restarted");
  EXPECT_TRUE(leaves_the_disk(1, 7, "restarted") && leaves_the_disk(2, 0, "restarted"));

  const auto backup = open_rocks_backend(temp_ / "backup");
  ASSERT_TRUE(backup->install(stage_copy(*backend_, *backup)));
  EXPECT_TRUE(backup->purge());
  EXPECT_FALSE(on_disk(1, 7, "backup") || on_disk(2, 0, "backup"));
  EXPECT_FALSE(backup->purge());
  EXPECT_EQ(contents_of(*backup->view(), table_of(1)).size(), 199);
}

TEST_F(VolumesTest, ALaterRoundOfASnapshotNeedsOnlyWhatWasAppended) {
  const auto target = open_rocks_backend(temp_ / "target");
  put_range(*store_, 1, 0, 200);
  checkpoint();
  const SnapshotFile first = stage_copy(*backend_, *target).files.front();
  ASSERT_TRUE(first.immutable && first.name.ends_with(kVolumeSuffix));
  put_range(*store_, 1, 200, 400);
  checkpoint();
  const auto frozen = backend_->export_newest();
  for (const SnapshotFile& file : frozen->snapshot().files) {
    const uint64_t from = file.name == first.name ? first.size : 0;
    target->stage(file.name, from, frozen->read(file.name, from, file.size - from));
  }
  ASSERT_TRUE(target->install(frozen->snapshot()));
  EXPECT_EQ(contents_of(*target->view(), table_of(1)).size(), 400);
}

// A following backup keeps what it has of a file for as long as that has the same name.
TEST_F(VolumesTest, OneThatHasBeenWipedIsExportedUnderAnotherName) {
  const auto name = [&] { return backend_->export_newest()->snapshot().files.front().name; };
  put_range(*store_, 1, 0, 200);
  checkpoint();
  std::set<std::string> names{name()};
  for (const uint64_t erased : {7, 8}) {
    store_->shred(table_of(1).add(erased));
    checkpoint();
    backend_->purge();
    ASSERT_FALSE(on_disk(1, erased));
    EXPECT_TRUE(names.insert(name()).second);
  }
  const auto target = open_rocks_backend(temp_ / "target");
  ASSERT_TRUE(target->install(stage_copy(*backend_, *target)));
  EXPECT_EQ(contents_of(*target->view(), table_of(1)).size(), 198);
}

TEST_F(VolumesTest, AnExportChecksOnlyWhatWasAppendedUntilItIsAskedForTheStart) {
  put_range(*store_, 1, 0, 200);
  checkpoint();
  const SnapshotFile first = backend_->export_newest()->snapshot().files.front();
  put_range(*store_, 1, 200, 400);
  checkpoint();
  const auto frozen = backend_->export_newest();
  const uint64_t appended = frozen->snapshot().files.front().size - first.size;
  write_at(files(kVolumeSuffix).front(), 50'000, bytes_of("damage"));
  EXPECT_EQ(frozen->read(first.name, first.size, appended).size(), appended);
  EXPECT_THROW(std::ignore = frozen->read(first.name, 0, 100), Damaged);
}

TEST_F(VolumesTest, WhatAnUnfinishedCheckpointAppendedIsCutOff) {
  put_range(*store_, 1, 0, 200);
  checkpoint();
  const fs::path volume = files(kVolumeSuffix).at(0);
  write_at(volume, size_of(volume), value_of(1, 200));
  write_at(volume.parent_path() / "2.vol", 0, value_of(2, 0));
  reopen();
  EXPECT_FALSE(on_disk(1, 200) || on_disk(2, 0));
}

TEST_F(VolumesTest, DamageIsReportedAtOpenAndWhenRead) {
  put_range(*store_, 1, 0, 200);
  checkpoint();
  put_range(*store_, 1, 200, 400);
  checkpoint();
  const fs::path volume = files(kVolumeSuffix).at(0);
  const uint64_t size = size_of(volume);
  const auto flip = [&](uint64_t at) {
    write_at(volume, at, Bytes(1, read_at(volume, at, 1)[0] ^ 1));
  };
  flip(1500);
  EXPECT_THROW(static_cast<void>(store_->view()->get(table_of(1).add(1))), Damaged);
  EXPECT_THROW(contents_of(*store_->view(), table_of(1)), Damaged);
  flip(1500);
  // A value, its checksum, the padding between two checkpoints, and that at the end.
  for (const uint64_t at : {uint64_t{0}, uint64_t{1003}, size / 2 - 1, size / 2, size - 1}) {
    flip(at);
    EXPECT_THROW(reopen(), Damaged) << at;
    flip(at);
  }
  reopen();
  fs::resize_file(volume, size - 1);
  EXPECT_THROW(reopen(), Damaged);
  fs::remove(volume);
  EXPECT_THROW(reopen(), Damaged);
}

}  // namespace
}  // namespace tessera::state
