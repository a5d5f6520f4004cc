// The directory holds "staged", and RocksDB directories named by number. The highest is the state.
// Both the first and each installed one are built in "staged", then renamed.
#include "tessera/host/rocks/rocks_backend.h"

#include <charconv>
#include <future>
#include <mutex>
#include <set>

#include "tessera/host/rocks/database.h"
#include "tessera/host/rocks/files.h"
#include "tessera/host/rocks/scrubber.h"

namespace tessera::state {
namespace {

namespace fs = std::filesystem;

// A restore installs the backup into a new directory, whose first state is the empty one.
constexpr uint64_t kRestoredGeneration = 2;

// An exported name is the directory's number, a dash and RocksDB's name, since file numbers repeat
// after an install. Gives the last part, or nothing for any other name.
std::optional<std::string> rocks_name_of(const std::string& exported) {
  const size_t dash = exported.find_first_not_of("0123456789");
  if (dash == 0 || dash > 20 || exported[dash] != '-') return std::nullopt;
  std::string name = exported.substr(dash + 1);
  if (!is_data_file(name) && !is_manifest(name)) return std::nullopt;
  return name;
}

std::set<uint64_t> generations_in(const fs::path& directory) {
  std::set<uint64_t> generations;
  for (const auto& entry : fs::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    if (name == std::to_string(number)) generations.insert(number);
  }
  return generations;
}

class RocksBackend final : public Backend {
 public:
  RocksBackend(const fs::path& directory, const RocksOptions& options, bool opens)
      : of_a_replica_(options.of_a_replica), directory_(fs::absolute(directory)) {
    if (fs::create_directories(directory_)) sync_path(directory_ / "..");
    keep_private(directory_);
    tuning_ = std::make_shared<Tuning>(directory_, options);
    const std::set<uint64_t> generations = generations_in(directory_);
    if (!opens) {
      generation_ = generations.empty() ? 0 : *generations.rbegin();
      fs::remove_all(staged());
      return;
    }
    if (generations.empty()) {
      fs::remove_all(staged());
      Database::create(staged(), *tuning_);
      promote_staged();
    } else {
      sync_path(directory_);  // The last run may have died just after a rename.
      generation_ = *generations.rbegin();
      Database::require_at(path_of(generation_));
      // First, since they may have filled the disk. Only a verified state is given a number.
      for (const uint64_t old : generations) {
        if (old != generation_) fs::remove_all(path_of(old));
      }
      fs::remove_all(staged());
      database_ = std::make_shared<Database>(path_of(generation_), tuning_);
    }
    publish();
  }

  // Returns whether it has read all the files.
  bool verify_first() { return freeze()->verify_up_to(tuning_->choices().verified_first_bytes); }

  void resume(bool all_verified) {
    database_->resume();
    if (!all_verified) scrubber_.begin_after(tuning_->choices().scrub_after);
  }

  void verify() override {
    damage_->rethrow();
    std::ignore = freeze()->verify_up_to(UINT64_MAX);
  }

  [[nodiscard]] bool found_damage() const override { return damage_->happened(); }

  void report_failure() const override {
    scrubber_.report_failure();
    const std::lock_guard lock(published_mutex_);
    failure_->rethrow();
  }

  void check_files() const override {
    reporting_disk_errors([&] { published()->check_files(); });
  }

  [[nodiscard]] bool names_have_changed() const override {
    return published()->names_have_changed();
  }

  [[nodiscard]] std::shared_ptr<const Database> published() const {
    const std::lock_guard lock(published_mutex_);
    return published_;
  }

  [[nodiscard]] std::optional<Bytes> meta() const override {
    const std::lock_guard lock(published_mutex_);
    return meta_;
  }

  [[nodiscard]] std::shared_ptr<const View> view() const override {
    const std::lock_guard lock(published_mutex_);
    return view_;
  }

  void commit(std::span<const Batch* const> batches, ByteView meta) override {
    const std::lock_guard lock(database_mutex_);
    reporting_disk_errors([&] { database_->commit(batches, meta); });
    publish();
  }

  [[nodiscard]] std::shared_ptr<const Export> export_newest() override {
    const std::lock_guard lock(database_mutex_);
    return export_of(database_->freeze(), database_->meta().value_or(Bytes()),
                     std::to_string(generation_) + "-", damage_);
  }

  bool purge() override {
    const std::lock_guard lock(database_mutex_);
    return database_->purge();
  }

  void discard_staged() override {
    const std::lock_guard lock(staged_mutex_);
    staged_is_trusted_ = false;
    reporting_disk_errors([&] { fs::remove_all(staged()); });
  }

  void trust_staged(bool trusted) override {
    const std::lock_guard lock(staged_mutex_);
    staged_is_trusted_ = trusted;
  }

  void stage(const std::string& file, uint64_t offset, ByteView bytes) override {
    if (!rocks_name_of(file)) return;
    const std::lock_guard lock(staged_mutex_);
    reporting_disk_errors([&] { fs::create_directory(staged()); });
    try {
      write_at(staged() / file, offset, bytes);
    } catch (const DiskError& error) {
      std::error_code ignored;  // The next start removes it otherwise.
      fs::remove_all(staged(), ignored);
      throw DiskError(std::string(error.what()) +
                      ", while fetching a snapshot beside the old state");
    }
  }

  void unstage(const std::string& file) override {
    if (!rocks_name_of(file)) return;
    const std::lock_guard lock(staged_mutex_);
    reporting_disk_errors([&] { fs::remove(staged() / file); });
  }

  [[nodiscard]] uint64_t free_bytes() const override {
    std::error_code unknown;  // Then the room reads as unlimited.
    return fs::space(directory_, unknown).available;
  }

  [[nodiscard]] bool install(const Snapshot& snapshot) override {
    const std::scoped_lock lock(staged_mutex_, database_mutex_);
    return reporting_disk_errors([&] {
      const bool trusted = std::exchange(staged_is_trusted_, false);
      if (!arrange_staged(snapshot) || !verify_staged(snapshot, trusted)) {
        fs::remove_all(staged());
        return false;
      }
      promote_staged();
      resume(/*all_verified=*/!trusted);
      publish();
      return true;
    });
  }

 private:
  std::unique_ptr<const FrozenFiles> freeze() {
    const std::lock_guard lock(database_mutex_);
    return database_ ? database_->freeze() : nullptr;
  }

  [[nodiscard]] fs::path staged() const { return directory_ / "staged"; }
  [[nodiscard]] fs::path path_of(uint64_t generation) const {
    return directory_ / std::to_string(generation);
  }

  // Turns the staged files into a synced RocksDB directory. False if one is missing.
  bool arrange_staged(const Snapshot& snapshot) {
    std::set<std::string> kept;
    std::string manifest;
    for (const SnapshotFile& file : snapshot.files) {
      const auto name = rocks_name_of(file.name);
      const fs::path path = staged() / file.name;
      if (!name || !fs::exists(path) || fs::file_size(path) < file.size) return false;
      fs::resize_file(path, file.size);
      sync_path(path);
      fs::rename(path, staged() / *name);
      kept.insert(*name);
      if (is_manifest(*name)) manifest = *name;
    }
    if (manifest.empty()) return false;
    for (const auto& entry : fs::directory_iterator(staged())) {
      if (!kept.contains(entry.path().filename())) fs::remove(entry.path());
    }
    write_at(staged() / "CURRENT", 0, bytes_of(manifest + "\n"));
    sync_path(staged() / "CURRENT");
    return true;
  }

  // False if they are damaged.
  bool verify_staged(const Snapshot& snapshot, bool trusted) {
    try {
      const auto candidate = std::make_shared<Database>(staged(), tuning_);
      std::ignore = candidate->freeze()->verify_up_to(
          trusted ? tuning_->choices().verified_first_bytes : UINT64_MAX);
      // RocksDB takes a damaged end of the manifest for a torn write, and opens an older state.
      return candidate->meta().value_or(Bytes()) == snapshot.meta;
    } catch (const Damaged&) {
      return false;
    }
  }

  void promote_staged() {
    keep_private(staged());
    sync_path(staged());
    const fs::path old = path_of(generation_);
    if (++generation_ == kRestoredGeneration && of_a_replica_) ++generation_;
    fs::rename(staged(), path_of(generation_));
    sync_path(directory_);
    if (database_) {
      database_->remove_when_closed();
    } else {
      fs::remove_all(old);
    }
    database_ = std::make_shared<Database>(path_of(generation_), tuning_);
  }

  void publish() {
    auto meta = database_->meta();
    auto view = database_->view(damage_);
    std::shared_ptr<const Database> database = database_;
    const std::lock_guard lock(published_mutex_);
    meta_.swap(meta);
    view_.swap(view);
    published_.swap(database);
    failure_ = database_->failure();
  }

  const bool of_a_replica_;
  const fs::path directory_;
  std::shared_ptr<const Tuning> tuning_;

  std::mutex staged_mutex_;
  bool staged_is_trusted_ = false;

  std::mutex database_mutex_;  // Held for a whole commit, export or install.
  uint64_t generation_ = 0;
  std::shared_ptr<Database> database_;

  mutable std::mutex published_mutex_;  // Never held while waiting for the disk.
  std::optional<Bytes> meta_;
  std::shared_ptr<const View> view_;
  std::shared_ptr<const Database> published_;
  std::shared_ptr<const FirstFailure> failure_;

  // What exports and the scrubber have found. Unlike a failure, it stops no commit.
  std::shared_ptr<FirstFailure> damage_ = std::make_shared<FirstFailure>();
  Scrubber scrubber_{[this] { return freeze(); }, *damage_};
};

}  // namespace

size_t count_states(const fs::path& directory) {
  return reporting_disk_errors(
      [&] { return fs::exists(directory) ? generations_in(directory).size() : 0; });
}

bool is_where_a_restore_puts_it(const fs::path& directory) {
  return reporting_disk_errors([&] {
    return count_states(directory) > 0 &&
           *generations_in(directory).rbegin() == kRestoredGeneration;
  });
}

void move_from_where_a_restore_puts_it(const fs::path& directory) {
  if (!is_where_a_restore_puts_it(directory)) return;
  reporting_disk_errors([&] {
    fs::rename(directory / std::to_string(kRestoredGeneration),
               directory / std::to_string(kRestoredGeneration + 1));
  });
}

std::shared_ptr<Backend> open_rocks_backend(const fs::path& directory, const RocksOptions& options,
                                            const BackendReader& meanwhile) {
  const auto backend = reporting_disk_errors(
      [&] { return std::make_shared<RocksBackend>(directory, options, /*opens=*/true); });
  std::future<bool> verified =
      std::async(std::launch::async, [&] { return backend->verify_first(); });
  if (meanwhile) meanwhile(backend);
  reporting_disk_errors([&] { backend->resume(verified.get()); });
  return backend;
}

std::shared_ptr<Backend> rocks_backend_to_replace(const fs::path& directory,
                                                  const RocksOptions& options) {
  return reporting_disk_errors(
      [&] { return std::make_shared<RocksBackend>(directory, options, /*opens=*/false); });
}

}  // namespace tessera::state
