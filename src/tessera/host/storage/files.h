// Durable changes of files and folders, built from a Disk's calls.
#pragma once

#include <functional>

#include "tessera/host/storage/envelope.h"

namespace tessera::storage {

// Creates the folder and its missing parents. The path is absolute.
void make_folders(Disk& disk, const Path& folder);
// Atomically replaces the file with a new one, which `fill` writes.
void replace_file(Disk& disk, const Path& file, const std::function<void(File&)>& fill);
// Atomically replaces the file with one envelope.
void replace_file(Disk& disk, const Path& file, Magic magic, ByteView contents,
                  uint8_t version = kLayoutVersion);

}  // namespace tessera::storage
