#include <gtest/gtest.h>
#include <rocksdb/db.h>
#include <sys/resource.h>

#include <future>
#include <thread>

#include "host/config/scratch.h"
#include "host/rocks/rounds.h"
#include "tessera/host/rocks/files.h"
#include "tessera/host/rocks/manifest.h"
#include "tessera/host/rocks/rocks_backend.h"
#include "tessera/host/rocks/run.h"
#include "tessera/host/rocks/status.h"

namespace tessera::state {
namespace {

namespace fs = std::filesystem;

class Damage : public testing::Test {
 protected:
  Damage() {
    const auto backend = open_rocks_backend(temp_ / "good");
    commit_round(backend, 1);
    first_manifest_bytes_ = backend->export_newest()->snapshot().files.back().size;
    commit_round(backend, 2);
  }

  // The files that matter, as they are in each fresh copy.
  std::vector<fs::path> files(bool (*wanted)(std::string_view)) {
    std::vector<fs::path> paths;
    for (const auto& entry : fs::directory_iterator(temp_ / "good/1")) {
      const std::string name = entry.path().filename();
      if (wanted(name)) paths.push_back(temp_ / "copy/1" / name);
    }
    EXPECT_FALSE(paths.empty());
    return paths;
  }

  void copy_afresh() {
    fs::remove_all(temp_ / "copy");
    fs::copy(temp_ / "good", temp_ / "copy", fs::copy_options::recursive);
  }

  // In a fresh copy, at `share` of the way through the file.
  void flip(const fs::path& file, double share) {
    copy_afresh();
    const auto offset = static_cast<uint64_t>(share * static_cast<double>(fs::file_size(file) - 1));
    write_at(file, offset, Bytes(1, read_at(file, offset, 1)[0] ^ 1));
  }

  Scratch temp_;
  uint64_t first_manifest_bytes_ = 0;
};

TEST_F(Damage, AFlippedBitIsReportedAtOpen) {
  for (const auto& file :
       files([](auto name) { return is_data_file(name) || name == "CURRENT"; })) {
    for (int tenth = 0; tenth <= 10; ++tenth) {
      flip(file, tenth / 10.0);
      EXPECT_THROW(open_rocks_backend(temp_ / "copy"), Damaged) << file << tenth;
    }
  }
}

TEST_F(Damage, IsReportedAtOpenThoughWhatWasReadMeanwhileWasSound) {
  auto blobs = files([](auto name) { return name.ends_with(".blob"); });
  flip(*std::ranges::min_element(blobs), 0.5);  // The second round replaced all of its values.
  bool whole = false;
  EXPECT_THROW(open_rocks_backend(temp_ / "copy", {},
                                  [&](const auto& backend) { whole = is_whole(*backend); }),
               Damaged);
  EXPECT_TRUE(whole);
}

// A replica rejoins after damage, but would stop at every start after an error of the disk.
TEST_F(Damage, IsReportedAsDamageThoughWhatWasReadMeanwhileMetItFirst) {
  const auto open_and_read = [&] {
    open_rocks_backend(temp_ / "copy", {}, [](const auto& backend) { is_whole(*backend); });
  };
  for (const auto& file : files(is_data_file)) {
    for (int percent = 0; percent <= 100; percent += 4) {
      flip(file, percent / 100.0);
      EXPECT_THROW(open_and_read(), Damaged) << file << percent;
      copy_afresh();
      fs::resize_file(file, (fs::file_size(file) - 1) * percent / 100);
      EXPECT_THROW(open_and_read(), Damaged) << file << percent;
    }
    copy_afresh();
    fs::remove(file);
    EXPECT_THROW(open_and_read(), Damaged) << file;
  }
}

TEST_F(Damage, TheEndOfALargeFileIsVerifiedToo) {
  {
    Store store(open_rocks_backend(temp_ / "good"));
    store.put(Key::of_event(2, 0), Bytes(3 * kMiB + 5, 1));
    store.freeze({})();
  }
  auto blobs = files([](auto name) { return name.ends_with(".blob"); });
  copy_afresh();
  open_rocks_backend(temp_ / "copy");
  flip(*std::ranges::max_element(blobs), 1);
  EXPECT_THROW(open_rocks_backend(temp_ / "copy"), Damaged);
}

// It has no checksum, and RocksDB reads it before anything has been verified.
TEST_F(Damage, AFooterThatNamesAHugeBlockIsReported) {
  for (const auto& file : files([](auto name) { return name.ends_with(".sst"); })) {
    for (uint64_t from_end = 40; from_end <= 53; ++from_end) {
      copy_afresh();
      write_at(file, fs::file_size(file) - from_end, Bytes(8, 0xff));
      EXPECT_THROW(open_rocks_backend(temp_ / "copy"), Damaged) << file << from_end;
    }
  }
}

TEST_F(Damage, IsFoundOnRequestInAStateThatIsInUse) {
  for (const char* suffix : {".sst", ".blob", ".vol"}) {
    copy_afresh();
    const auto backend = open_rocks_backend(temp_ / "copy");
    commit_round(backend, 3);
    EXPECT_NO_THROW(backend->verify());
    fs::path newest;
    for (const auto& file : fs::directory_iterator(temp_ / "copy/1")) {
      if (file.path().extension() == suffix) newest = std::max(newest, file.path());
    }
    write_at(newest, 100, Bytes(1, read_at(newest, 100, 1)[0] ^ 1));
    EXPECT_THROW(backend->verify(), Damaged) << newest;
  }
}

// RocksDB looks at each table's size, and calls any failure of that a corruption.
TEST_F(Damage, AFileThatCannotBeExaminedIsAnErrorOfTheDisk) {
  copy_afresh();
  const fs::path table = files([](auto name) { return name.ends_with(".sst"); }).at(0);
  fs::remove(table);
  fs::create_symlink(table, table);
  EXPECT_THROW(open_rocks_backend(temp_ / "copy"), DiskError);
  const auto failed = rocksdb::Status::IOError("while stat a file for size", "Input/output error");
  EXPECT_THROW(throw_if_failed(rocksdb::Status::Corruption("Can't access", failed.ToString())),
               DiskError);
}

TEST_F(Damage, AMissingOrShortFileIsReportedAtOpen) {
  for (const auto& file :
       files([](auto name) { return is_data_file(name) || name == "CURRENT"; })) {
    copy_afresh();
    fs::resize_file(file, fs::file_size(file) / 2);
    EXPECT_THROW(open_rocks_backend(temp_ / "copy"), Damaged) << file;
    copy_afresh();
    fs::remove(file);
    EXPECT_THROW(open_rocks_backend(temp_ / "copy"), Damaged) << file;
  }
  copy_afresh();
  fs::remove(files(is_manifest).at(0));
  EXPECT_THROW(open_rocks_backend(temp_ / "copy"), Damaged);
}

TEST_F(Damage, ADamagedManifestIsReportedOrGivesAWholeOlderCheckpoint) {
  const fs::path manifest = files(is_manifest).at(0);
  int reported = 0;
  for (int percent = 0; percent <= 100; ++percent) {
    flip(manifest, percent / 100.0);
    try {
      EXPECT_TRUE(is_whole(*open_rocks_backend(temp_ / "copy"))) << percent;
    } catch (const Damaged&) {
      ++reported;
    }
  }
  EXPECT_GT(reported, 0);
  copy_afresh();
  fs::resize_file(manifest, first_manifest_bytes_ + 10);
  const auto rolled_back = open_rocks_backend(temp_ / "copy");
  EXPECT_EQ(round_of(*rolled_back), 1);
  EXPECT_TRUE(is_whole(*rolled_back));
}

TEST_F(Damage, DamageThatComesLaterIsReportedWhenRead) {
  auto blobs = files([](auto name) { return name.ends_with(".blob"); });
  std::sort(blobs.begin(), blobs.end());
  flip(blobs.back(), 0.5);
  const auto backend = open_rocks_backend(temp_ / "copy", {.verified_first_bytes = 0});
  EXPECT_THROW(is_whole(*backend), Damaged);
}

// With these options the state counts as large: an open reads none of its files.
constexpr RocksOptions kLarge{.verified_first_bytes = 0};

TEST_F(Damage, ALargeStateOpensUnreadAndTheBackgroundFindsTheDamage) {
  for (const auto& file :
       files([](auto name) { return is_data_file(name) && !name.ends_with(".sst"); })) {
    flip(file, 0.5);
    const auto backend =
        open_rocks_backend(temp_ / "copy", {.verified_first_bytes = 0, .scrub_after = 0s});
    for (int tries = 0; tries < 3000 && !backend->found_damage(); ++tries) {
      std::this_thread::sleep_for(10ms);
    }
    EXPECT_TRUE(backend->found_damage()) << file;
    EXPECT_THROW(backend->verify(), Damaged) << file;
    EXPECT_NO_THROW(backend->report_failure());
  }
}

// A sanitizer's runtime needs descriptors of its own.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
template <class Work>
void without_descriptors(Work work) {
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{0, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  work();
  setrlimit(RLIMIT_NOFILE, &usual);
}

TEST_F(Damage, IsNotTakenFromALackOfDescriptorsAndIsStillFoundAfterIt) {
  flip(files([](auto name) { return name.ends_with(".blob"); })[0], 0.5);
  const auto backend =
      open_rocks_backend(temp_ / "copy", {.verified_first_bytes = 0, .scrub_after = 1s});
  const auto exported = backend->export_newest();
  without_descriptors([&] {
    EXPECT_THROW(std::ignore = exported->read(exported->snapshot().files[0].name, 0, 1), DiskError);
    std::this_thread::sleep_for(1300ms);
    EXPECT_FALSE(backend->found_damage());
  });
  for (int tries = 0; tries < 3000 && !backend->found_damage(); ++tries) {
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_TRUE(backend->found_damage());
  EXPECT_THROW(backend->verify(), Damaged);
  EXPECT_NO_THROW(backend->report_failure());
}
#endif

TEST_F(Damage, ALargeStateDoesNotOpenWithAFileMissingOrShort) {
  for (const auto& file : files(is_data_file)) {
    copy_afresh();
    fs::resize_file(file, fs::file_size(file) - 1);
    EXPECT_THROW(open_rocks_backend(temp_ / "copy", kLarge), Damaged) << file;
    copy_afresh();
    fs::remove(file);
    EXPECT_THROW(open_rocks_backend(temp_ / "copy", kLarge), Damaged) << file;
  }
}

TEST_F(Damage, NoExportGivesTheEndOfADamagedFile) {
  for (const auto& file : files(is_data_file)) {
    for (int tenth = 0; tenth <= 10; ++tenth) {
      copy_afresh();
      const auto backend = open_rocks_backend(temp_ / "copy");
      const std::string name = "1-" + file.filename().string();
      const uint64_t size = size_of(file);
      // In pieces that cut through values, from the start or as a transfer that resumes.
      const auto read_on = [&] {
        const auto frozen = backend->export_newest();
        for (uint64_t at = tenth % 2 == 0 ? 0 : size - 1; at < size; at += 777) {
          std::ignore = frozen->read(name, at, std::min<uint64_t>(777, size - at));
        }
      };
      read_on();
      EXPECT_FALSE(backend->found_damage());
      const uint64_t offset = (size - 1) * tenth / 10;
      write_at(file, offset, Bytes(1, read_at(file, offset, 1)[0] ^ 1));
      EXPECT_THROW(read_on(), Damaged) << file << tenth;
      EXPECT_TRUE(backend->found_damage());
    }
  }
}

TEST_F(Damage, IsFoundInTheEndOfALongManifestWhenOnlyThatIsRead) {
  const auto backend = open_rocks_backend(temp_ / "good");
  const auto manifest = [&] { return backend->export_newest()->snapshot().files.back(); };
  const auto read_end = [&] {
    const auto frozen = backend->export_newest();
    const SnapshotFile file = frozen->snapshot().files.back();
    std::ignore = frozen->read(file.name, file.size - 10, 10);
  };
  while (manifest().size < 2 * kManifestBlockBytes + kKiB) {
    backend->commit({}, bytes_of("meta"));
    read_end();
  }
  const SnapshotFile file = manifest();
  const fs::path path = temp_ / "good/1" / file.name.substr(2);
  write_at(path, file.size - 1, Bytes(1, read_at(path, file.size - 1, 1)[0] ^ 1));
  EXPECT_THROW(read_end(), Damaged);
}

TEST_F(Damage, IsNotTakenFromAManifestThatGrowsWhileItIsChecked) {
  const auto backend = open_rocks_backend(temp_ / "good");
  auto commits = std::async(std::launch::async, [&] {
    for (uint8_t round = 3; round < 30; ++round) commit_round(backend, round);
  });
  while (commits.wait_for(1ms) != std::future_status::ready) {
    ASSERT_NO_THROW(backend->verify());
    ASSERT_NO_THROW(backend->check_files());
  }
  commits.get();
}

TEST_F(Damage, AnExportChecksWhatItReadsAgain) {
  copy_afresh();
  const auto frozen = open_rocks_backend(temp_ / "copy")->export_newest();
  const fs::path file = files([](auto name) { return name.ends_with(".vol"); })[0];
  const auto read_all = [&] {
    for (const SnapshotFile& one : frozen->snapshot().files)
      std::ignore = frozen->read(one.name, 0, one.size);
  };
  read_all();
  EXPECT_EQ(frozen->read("1-" + file.filename().string(), 90, 20), read_at(file, 90, 20));
  read_all();
  write_at(file, 100, bytes_of("damage"));
  EXPECT_THROW(read_all(), Damaged);
}

TEST_F(Damage, AFileThatIsDeletedFailsTheNextCommit) {
  for (const std::string_view kind : {".sst", ".blob", ".vol", "CURRENT", "MANIFEST"}) {
    copy_afresh();
    const auto backend = open_rocks_backend(temp_ / "copy");
    fs::remove(
        *std::find_if(fs::directory_iterator(temp_ / "copy/1"), {}, [&](const fs::path& path) {
          return path.filename().string().find(kind) != std::string::npos;
        }));
    EXPECT_THROW(backend->check_files(), DiskError) << kind;
    EXPECT_THROW(backend->commit({}, {}), DiskError) << kind;
  }
}

TEST_F(Damage, AFileThatIsReplacedOrCutFailsTheNextCommit) {
  for (const std::string_view kind : {".sst", ".blob", ".vol"}) {
    for (const bool in_place : {false, true}) {
      copy_afresh();
      const auto backend = open_rocks_backend(temp_ / "copy");
      commit_round(backend, 3);
      fs::path newest;
      for (const fs::path& path : fs::directory_iterator(temp_ / "copy/1")) {
        if (path.extension() == kind) newest = std::max(newest, path);
      }
      ASSERT_NO_THROW(backend->check_files());
      if (!in_place) {
        fs::copy_file(newest, temp_ / "other");
        fs::rename(temp_ / "other", newest);
        EXPECT_TRUE(backend->names_have_changed());
      } else {
        fs::resize_file(newest, fs::file_size(newest) - 1);
      }
      EXPECT_THROW(backend->check_files(), DiskError) << kind;
      EXPECT_THROW(backend->commit({}, {}), Error) << kind;
    }
  }
}

TEST_F(Damage, AnInstallReadsAllOfALargeStateUnlessItsSourceHas) {
  const auto source = open_rocks_backend(temp_ / "good");
  const auto target = open_rocks_backend(temp_ / "target", kLarge);
  // The last is trusted by an earlier round of its transfer.
  for (const std::vector<bool>& words : {std::vector<bool>{}, {true}, {}, {true, false}}) {
    const Snapshot snapshot = stage_copy(*source, *target);
    target->stage(snapshot.files.front().name, 100, bytes_of("damage"));
    for (const bool word : words) target->trust_staged(word);
    EXPECT_EQ(target->install(snapshot), !words.empty() && words.back());
  }
  EXPECT_THROW(target->verify(), Damaged);
}

// Cuts the state into a row of small tables, as a large state is. Returns the second.
fs::path split_into_tables(const fs::path& folder) {
  rocksdb::Options options;
  options.compaction_style = rocksdb::kCompactionStyleUniversal;
  options.compression = rocksdb::kNoCompression;
  options.target_file_size_base = 64 * kKiB;
  rocksdb::DB* db = nullptr;
  TESSERA_CHECK(rocksdb::DB::Open(options, folder, &db).ok());
  const std::unique_ptr<rocksdb::DB> owner(db);
  TESSERA_CHECK(db->CompactRange({}, nullptr, nullptr).ok());
  std::vector<rocksdb::LiveFileMetaData> tables;
  db->GetLiveFilesMetaData(&tables);
  return folder / tables.at(1).relative_filename;
}

TEST_F(Damage, AScanDoesNotSkipATableWhoseFirstBlockIsDamaged) {
  const Key prefix = Key::of_event(1, 0);
  {
    Store store(open_rocks_backend(temp_ / "large"));
    for (uint64_t i = 0; i < 4000; ++i) store.put(Key(prefix).add(i), Bytes(100, 1));
    store.freeze({})();
  }
  write_at(split_into_tables(temp_ / "large/1"), 50, bytes_of("damage"));
  const auto backend = open_rocks_backend(temp_ / "large", {.verified_first_bytes = 0});
  EXPECT_THROW(contents_of(*backend->view(), prefix), Damaged);
}

TEST_F(Damage, AnotherVersionOrASecondUserIsNotTakenForDamage) {
  const auto backend = open_rocks_backend(temp_ / "good");
  EXPECT_THROW(open_rocks_backend(temp_ / "good"), DiskError);
  EXPECT_TRUE(is_whole(*backend));
  {
    rocksdb::DB* db = nullptr;
    copy_afresh();
    ASSERT_TRUE(rocksdb::DB::Open({}, temp_ / "copy/1", &db).ok());
    const std::unique_ptr<rocksdb::DB> owner(db);
    ASSERT_TRUE(db->Put({}, text_of(Key::global(255).bytes()), "\x04").ok());
    ASSERT_TRUE(db->Put({}, key_of_run(1, 1), "a run in a later format").ok());
  }
  EXPECT_THROW(open_rocks_backend(temp_ / "copy"), DiskError);
}

TEST_F(Damage, AStagedNameCannotLeaveItsFolder) {
  const auto backend = open_rocks_backend(temp_ / "good");
  for (const std::string name : {"../escaped", "1-../../escaped", "", "1-", "1", "1-CURRENT"}) {
    backend->stage(name, 0, Bytes{1});
    EXPECT_FALSE(backend->install({{2}, {{name, 1}}}));
  }
  EXPECT_FALSE(fs::exists(temp_ / "good/escaped") || fs::exists(temp_ / "escaped"));
}

}  // namespace
}  // namespace tessera::state
