// The fence: the record that a recovery has stopped an incarnation for good. One copy is in the
// data directory and one is beside the mark, so that it outlasts a rollback of either.
#pragma once

#include "tessera/host/storage/data_directory.h"

namespace tessera::storage {

// No replica may start on this directory. Only a holder may open it.
class Fenced : public Refusal {
 public:
  using Refusal::Refusal;
};

// In the data directory: the state that a recovery has built or fetched, until it is founded.
constexpr const char* kFoundingState = "founding";

struct StoredFence {
  Incarnation incarnation = Incarnation::kNone;
  Generation generation{};  // The one that the incarnation is in.
  uint64_t writes = 0;
  // Set just before the directory becomes this founder. It stands in for that one's mark.
  Incarnation founder = Incarnation::kNone;
  Bytes record;  // A recovery::Fence. Empty if both copies are damaged.
};

// Empty unless that identity is fenced.
std::optional<StoredFence> read_fence(Disk& disk, const DirectoryOptions& options,
                                      const Identity& identity);
void write_fence(Disk& disk, const DirectoryOptions& options, const StoredFence& fence);
// Whether the directory became that founder on this machine.
bool was_founded_here(Disk& disk, const DirectoryOptions& options, Incarnation founder);
// Once the fenced incarnation's mark is gone.
void remove_fence(Disk& disk, const DirectoryOptions& options);

}  // namespace tessera::storage
