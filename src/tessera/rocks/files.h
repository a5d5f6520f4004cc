// Plain file work around RocksDB's directories. Failures throw Error.
#pragma once

#include <filesystem>

#include "tessera/base/bytes.h"

namespace tessera::store {

// Whether RocksDB would give this name to a table or blob file, or to a manifest.
bool is_data_file(std::string_view name);
bool is_manifest(std::string_view name);

// False on a tmpfs before Linux 6.6, for one.
bool takes_direct_writes(const std::filesystem::path& directory);

uint64_t size_of(const std::filesystem::path& file);
// These two also start to fetch as many bytes again, for the next call.
void read_into(const std::filesystem::path& file, uint64_t offset, std::span<uint8_t> into);
Bytes read_at(const std::filesystem::path& file, uint64_t offset, uint32_t size);
// Creates the file if need be, and starts writing the bytes to the disk without waiting.
void write_at(const std::filesystem::path& file, uint64_t offset, ByteView bytes);
// Shuts everyone but the owner out of the folder, and of all that is in it.
void keep_private(const std::filesystem::path& directory);
// For a file or a directory.
void sync_path(const std::filesystem::path& path);

}  // namespace tessera::store
