#pragma once

#include <rocksdb/db.h>

#include <filesystem>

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
  // Makes a directory that holds no checkpoint.
  static void create(const std::filesystem::path& directory, const Tuning& tuning);

  // Returns a check of the files as they are now, which may run beside later commits. It reads them
  // all, and throws Damaged unless they are as they were written. It returns what the volumes still
  // hold of erased values.
  [[nodiscard]] std::function<Janitor::Chores()> verifier();
  // Has that, and what the other files hold of shredded values, removed in time. It comes before
  // the first commit.
  void resume(const Janitor::Chores& unwiped);
  // Removes the directory once the last owner is gone.
  void remove_when_closed() { doomed_ = true; }

  [[nodiscard]] std::shared_ptr<const FirstFailure> failure() const { return failure_; }

  // These five must not overlap one another, or verifier().
  void commit(std::span<const Batch* const> batches, ByteView meta);
  bool purge();  // As in Backend.
  [[nodiscard]] std::optional<Bytes> meta() const;
  [[nodiscard]] std::shared_ptr<const View> view();
  // Each file's name starts with `name_prefix`.
  [[nodiscard]] std::shared_ptr<const Export> export_files(const std::string& name_prefix);

 private:
  std::filesystem::path directory_;
  std::shared_ptr<const Tuning> tuning_;
  std::shared_ptr<FirstFailure> failure_ = std::make_shared<FirstFailure>();
  std::unique_ptr<rocksdb::DB> db_;
  rocksdb::WriteBatch writes_;  // Kept for its memory.
  std::optional<Volumes> volumes_;
  bool came_unwiped_ = false;
  std::optional<Reclaimer> reclaimer_;
  std::atomic<bool> doomed_ = false;
};

}  // namespace tessera::state
