#pragma once

#include <rocksdb/db.h>

#include <filesystem>

#include "tessera/host/os/file_stamps.h"
#include "tessera/host/rocks/frozen_files.h"
#include "tessera/host/rocks/reclaimer.h"
#include "tessera/host/rocks/tuning.h"
#include "tessera/host/rocks/volumes.h"
#include "tessera/tickets/state/backend.h"

namespace tessera::state {

// One open RocksDB directory. Views and exports share in owning it.
class Database : public std::enable_shared_from_this<Database> {
 public:
  // Opens an existing directory.
  Database(std::filesystem::path directory, std::shared_ptr<const Tuning> tuning);
  ~Database();
  // Throws Damaged unless the directory has a database.
  static void require_at(const std::filesystem::path& directory);
  // Makes a directory that holds no checkpoint.
  static void create(const std::filesystem::path& directory, const Tuning& tuning);

  // Has what the files hold of erased values removed in time. It comes before the first commit.
  void resume();
  // Removes the directory once the last owner is gone.
  void remove_when_closed() { doomed_ = true; }

  [[nodiscard]] std::shared_ptr<const FirstFailure> failure() const { return failure_; }

  // These two are as in Backend. Any thread may call them.
  void check_files() const;
  [[nodiscard]] bool names_have_changed() const { return folder_watch_.has_changed(); }

  // These five must not overlap one another.
  void commit(std::span<const Batch* const> batches, ByteView meta);
  bool purge();  // As in Backend.
  [[nodiscard]] std::optional<Bytes> meta() const;
  [[nodiscard]] std::shared_ptr<const View> view(std::shared_ptr<FirstFailure> damage);
  [[nodiscard]] std::unique_ptr<const FrozenFiles> freeze();

 private:
  [[nodiscard]] std::vector<std::string> needed_files(uint64_t& manifest_size) const;
  [[nodiscard]] std::vector<std::string> missing_files() const;

  std::filesystem::path directory_;
  std::shared_ptr<const Tuning> tuning_;
  std::shared_ptr<FirstFailure> failure_ = std::make_shared<FirstFailure>();
  os::FileStamps stamps_{directory_};  // Of the tables, blob files and volumes.
  mutable os::FolderWatch folder_watch_{directory_};
  std::unique_ptr<rocksdb::DB> db_;
  rocksdb::WriteBatch writes_;  // Kept for its memory.
  std::optional<Volumes> volumes_;
  std::optional<Reclaimer> reclaimer_;
  std::atomic<bool> doomed_ = false;
};

}  // namespace tessera::state
