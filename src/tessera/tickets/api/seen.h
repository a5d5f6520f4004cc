// Proof of what an export has shown. Archiving asks for it.
#pragma once

#include "tessera/base/checksum.h"
#include "tessera/base/codec.h"
#include "tessera/tickets/api/result.h"

namespace tessera::api {

// A running checksum of an event's orders, from the first, as the export showed them. It guards
// against accidents only: whoever can archive can also force it. Logged commands depend on its
// every bit, so what it covers must never change.
class Seen {
 public:
  explicit Seen(uint64_t so_far = 0) : value_(so_far) {}

  // The prices of its places follow from the rest.
  void add(const Order& order, bool payload_shown) {
    buffer_.clear();
    Writer(buffer_).put(order.id, order.buyer, order.reference, order.time, order.places,
                        order.refunded, order.payload_erased, payload_shown);
    if (order.lineage != Lineage{}) Writer(buffer_).put(order.lineage, order.refunded_total);
    value_ = checksum_of(buffer_, value_).value;
  }
  [[nodiscard]] uint64_t value() const { return value_; }

 private:
  uint64_t value_;
  Bytes buffer_;
};

}  // namespace tessera::api
