#pragma once

#include <rocksdb/file_checksum.h>

#include "tessera/host/rocks/file_check.h"
#include "tessera/host/rocks/files.h"

namespace tessera::state {

// Whole-file checksums for RocksDB to keep in its manifest. Its own CRC is several times slower in
// a portable build, and every byte is summed when it is written and whenever it is copied.
std::shared_ptr<rocksdb::FileChecksumGenFactory> xxh3_file_checksums();
// Compares a file with such a checksum.
FileCheck check_by_xxh3(const std::filesystem::path& file, uint64_t size,
                        const std::string& checksum);

}  // namespace tessera::state
