#pragma once

#include <rocksdb/env.h>
#include <rocksdb/file_system.h>
#include <rocksdb/options.h>

#include "tessera/host/rocks/rocks_backend.h"

namespace tessera::state {

// RocksDB's options, and what they point to. One backend's databases share them, cache included.
class Tuning {
 public:
  // For databases within `directory`, which exists.
  Tuning(const std::filesystem::path& directory, const RocksOptions& choices,
         std::shared_ptr<rocksdb::FileSystem> files = rocksdb::FileSystem::Default());
  [[nodiscard]] const rocksdb::Options& options() const { return options_; }
  [[nodiscard]] const RocksOptions& choices() const { return choices_; }

 private:
  RocksOptions choices_;
  std::unique_ptr<rocksdb::Env> env_;
  rocksdb::Options options_;
};

}  // namespace tessera::state
