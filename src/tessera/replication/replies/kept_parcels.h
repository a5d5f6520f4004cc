#pragma once

#include <absl/container/btree_map.h>

#include <list>

#include "tessera/base/time.h"
#include "tessera/replication/wire/body.h"

namespace tessera::replies {

// Parcels of several pieces, by body ID and parcel digest, for clients that ask for the rest. A
// client whose parcel has been dropped must start again. So those that are being pulled have a room
// of their own, or each new start would drop another client's.
class KeptParcels {
 public:
  void add(const wire::BodyKey& key, bool for_operator, ByteView parcel);
  // The parcel, or nothing. It lasts until the next call. `end` is where the ask ends. Only an
  // operator gets an operator's.
  [[nodiscard]] ByteView pull(const wire::BodyKey& key, bool by_operator, size_t end, Instant now);

 private:
  struct Parcel {
    wire::BodyKey key;
    bool for_operator = false;
    Bytes bytes;
    Instant asked;
    bool pulled = false;
  };
  struct Room {
    std::list<Parcel> parcels;  // The last to have been used is at the back.
    size_t bytes = 0;
  };
  using Place = std::list<Parcel>::iterator;

  void move(Place parcel, bool pulled);
  void trim();

  Room offered_;
  Room pulled_;
  absl::btree_map<wire::BodyKey, Place> by_key_;
};

}  // namespace tessera::replies
