// A replica's share of the machine's memory, as a file in /dev/shm. Every user and the packaged
// service can write there, and its place depends on no setting: a run that kept its record
// elsewhere would leave this one behind, to prove an old disk.
#pragma once

#include "tessera/host/storage/proof.h"

namespace tessera::storage {

// It has a file for each record.
constexpr const char* kProofExtension = "proof";
constexpr const char* kLookExtension = "look";

Path memory_file(const Owner& owner, const char* extension = kProofExtension);

// Makes the file if need be, and changes nothing in it. If there are thousands, it removes the
// oldest that are not in use. Throws Refusal if the machine has no such place for this user.
std::shared_ptr<Memory> open_memory(const Owner& owner, const char* extension = kProofExtension);

}  // namespace tessera::storage
