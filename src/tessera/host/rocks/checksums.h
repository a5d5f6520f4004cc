#pragma once

#include <rocksdb/file_checksum.h>

#include "tessera/host/rocks/files.h"

namespace tessera::state {

// Whole-file checksums for RocksDB to keep in its manifest. Its own CRC is several times slower in
// a portable build, and every byte is summed when it is written and again at each start.
std::shared_ptr<rocksdb::FileChecksumGenFactory> xxh3_file_checksums();
// The same checksum, of a file as it is now. Without `direct`, that leaves the file in the page
// cache. Throws Error.
std::string xxh3_of_file(const std::filesystem::path& file, DirectReader* direct);

}  // namespace tessera::state
