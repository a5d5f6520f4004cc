#pragma once

#include <rocksdb/snapshot.h>

#include "tessera/host/rocks/status.h"
#include "tessera/host/rocks/volumes.h"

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

// Holds a checkpoint's files as they are when it is made, which must not be during a commit.
class Verification {
 public:
  Verification(std::shared_ptr<rocksdb::DB> db, const Volumes& volumes);

  // See Database::verifier.
  [[nodiscard]] Janitor::Chores run() const;

 private:
  std::shared_ptr<rocksdb::DB> db_;
  KeptFiles kept_{*db_};
  mutable rocksdb::ManagedSnapshot snapshot_{db_.get()};
  std::vector<rocksdb::LiveFileStorageInfo> files_;
  Janitor::Pin pin_;
  std::map<uint64_t, Volumes::Volume> volumes_;
};

}  // namespace tessera::state
