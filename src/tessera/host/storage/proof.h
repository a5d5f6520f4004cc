// The proof that a replica's disk is its newest: a record that follows the mark, kept where no
// restored disk can bring it back.
#pragma once

#include <mutex>

#include "tessera/host/storage/identity.h"
#include "tessera/replication/ports/observer.h"

namespace tessera::storage {

// A few bytes that outlive a process, but not its machine. Each call may throw DiskError.
class Memory {
 public:
  virtual ~Memory() = default;

  // Empty if nothing has been written since the machine started.
  virtual Bytes read() = 0;
  // A kill leaves either the old bytes or these. They are always as many.
  virtual void write(ByteView bytes) = 0;
};

// Any thread may call it.
class ProofRecord {
 public:
  // Without a memory there is never a proof.
  explicit ProofRecord(std::shared_ptr<Memory> memory) : memory_(std::move(memory)) {}

  // What the memory says of the mark that was found, which is synced. `slot` stands for its newest
  // write, and `whole` for that with any frame that it carries.
  [[nodiscard]] Proof proof_of(Checksum slot, Checksum whole) const;
  // Replaces the record.
  void begin(Checksum whole, Proof proof);
  void set(Proof proof);

  // Nobody is told of a write to the mark until it has ended, so meanwhile either mark is proven.
  void mark_is_moving(Checksum slot);
  void mark_has_moved(Checksum whole);

 private:
  struct Contents {
    Checksum whole;
    Checksum next_slot;
    Proof proof = Proof::kNone;
  };

  void write();

  std::shared_ptr<Memory> memory_;
  std::mutex mutex_;
  Contents contents_;
};

}  // namespace tessera::storage
