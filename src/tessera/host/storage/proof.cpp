#include "tessera/host/storage/proof.h"

#include "tessera/base/codec.h"

namespace tessera::storage {

Proof ProofRecord::proof_of(Checksum slot, Checksum whole) const {
  const auto found = memory_ ? decode<Contents>(memory_->read()) : std::nullopt;
  const bool fits = found && (found->whole == whole || found->next_slot == slot);
  constexpr Proof kVouchedByEarlierRelease{2};
  const bool proves =
      fits && (found->proof == Proof::kNewest || found->proof == kVouchedByEarlierRelease);
  return proves ? Proof::kNewest : Proof::kNone;
}

void ProofRecord::begin(Checksum whole, Proof proof) {
  const std::lock_guard lock(mutex_);
  contents_ = {whole, {}, proof};
  write();
}

void ProofRecord::set(Proof proof) {
  const std::lock_guard lock(mutex_);
  contents_.proof = proof;
  write();
}

void ProofRecord::mark_is_moving(Checksum slot) {
  const std::lock_guard lock(mutex_);
  contents_.next_slot = slot;
  write();
}

void ProofRecord::mark_has_moved(Checksum whole) {
  const std::lock_guard lock(mutex_);
  contents_.whole = whole;
  contents_.next_slot = {};
  write();
}

void ProofRecord::write() {
  if (memory_) memory_->write(encode(contents_));
}

}  // namespace tessera::storage
