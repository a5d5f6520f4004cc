// The XOR of the cores that one append names. A follower that lacks just one of them rebuilds it at
// once, so its log does not stand still for the round trip of a repair.
#pragma once

#include "tessera/replication/bodies/pool.h"
#include "tessera/replication/wire/entry.h"

namespace tessera::bodies {

// Each body has its core. Empty if the parity exceeds `room`, or is not small beside the bodies.
Bytes parity_of(std::span<const BodyPtr> bodies, size_t room);

std::vector<wire::BodyKey> keys_of(std::span<const wire::Entry> entries);

// Keeps the newest parities until all but one of their cores are here.
class Parities {
 public:
  explicit Parities(Pool& pool) : pool_(pool) {}

  // Call once the append has been taken. It is of no use if that left any of these unnamed.
  void add(std::span<const wire::BodyKey> keys, ByteView parity);
  void poll();

 private:
  struct Waiting {
    std::vector<BodyPtr> lacking;
    Bytes parity;  // Of the cores in `lacking`.
  };

  // False while it may still be of use.
  bool spend(Waiting& waiting);

  Pool& pool_;
  std::deque<Waiting> waiting_;
};

}  // namespace tessera::bodies
