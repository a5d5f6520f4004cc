#pragma once

#include <rocksdb/snapshot.h>

#include "tessera/host/rocks/status.h"
#include "tessera/host/rocks/volumes.h"
#include "tessera/tickets/state/backend.h"

namespace tessera::state {

// RocksDB's files never change, but for the manifest, which only grows. So holding off their
// deletion freezes a checkpoint without copying it.
class KeptFiles {
 public:
  explicit KeptFiles(rocksdb::DB& db) : db_(db) { throw_if_failed(db_.DisableFileDeletions()); }
  KeptFiles(const KeptFiles&) = delete;
  KeptFiles& operator=(const KeptFiles&) = delete;
  ~KeptFiles() { db_.EnableFileDeletions(/*force=*/false).PermitUncheckedError(); }

 private:
  rocksdb::DB& db_;
};

// Holds a checkpoint's files as they are when it is made, which must not be during a commit. After
// that, any thread may use it.
class FrozenFiles {
 public:
  struct File {
    std::string name;
    uint64_t size = 0;
    // It moves `from` back to where the check has to begin.
    std::function<FileCheck(uint64_t& from)> new_check;
    uint64_t edition = 0;  // As in Janitor::edition_of.
  };

  FrozenFiles(std::shared_ptr<rocksdb::DB> db, const Volumes& volumes);

  // Volumes, blob files, tables and the manifest, each kind from the oldest on. So a start has most
  // use for the last ones.
  [[nodiscard]] const std::vector<File>& files() const { return files_; }
  [[nodiscard]] std::filesystem::path path_of(const File& file) const;

  // These throw Damaged unless what they read is as it was written.

  // Without `direct`, it leaves the file in the page cache.
  void verify(const File& file, DirectReader* direct) const;
  // Sees that no file is missing or short, and reads as many of the last ones as fit `most_bytes`.
  // Returns whether those were all.
  [[nodiscard]] bool verify_up_to(uint64_t most_bytes) const;

 private:
  std::shared_ptr<rocksdb::DB> db_;
  KeptFiles kept_{*db_};
  rocksdb::ManagedSnapshot snapshot_{db_.get()};
  Janitor::Pin pin_;
  std::vector<File> files_;
};

// Each file's name has `name_prefix`. Its reads check the bytes, so that nobody gets the
// whole of a damaged file. What they find goes to `damage` too, and then fails every read.
std::shared_ptr<const Export> export_of(std::unique_ptr<const FrozenFiles> frozen, Bytes meta,
                                        const std::string& name_prefix,
                                        std::shared_ptr<FirstFailure> damage);

}  // namespace tessera::state
