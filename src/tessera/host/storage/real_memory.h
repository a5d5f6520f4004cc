// A replica's share of the machine's memory, as a file in /dev/shm. Every user and the packaged
// service can write there. The file's name has the machine's generation, so that a machine that
// knows of its restore does not find the record that came back with it.
#pragma once

#include "tessera/host/storage/proof.h"

namespace tessera::storage {

Path memory_file(const Owner& owner);

// Makes the file if need be, and begins anew if the replica has another record here. If there are
// thousands, it removes the oldest that are not in use. Throws Refusal if the machine has no such
// place for this user.
std::shared_ptr<Memory> open_memory(const Owner& owner);

}  // namespace tessera::storage
