#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstring>

#include "tessera/base/bytes.h"

namespace tessera::state {

// Names a kind of record. The inventory owns 0 to 127, results and the store the rest.
using Table = uint8_t;

struct TableRange {
  Table first = 0;
  Table last = 0;
};

// Under each event, for large values that are put in the order of their numbers and seldom change.
// A key is one number. A backend can then write each value once, and spend no key of its own on it.
constexpr Table kBulkTable = 6;

// From here on, an event's tables are caches of one replica's. A move leaves them behind.
constexpr Table kFirstLocalTable = 224;

// A key, or a prefix of keys. Keys sort by event, then table, then by their parts in turn.
//
//   Key::of_event(event, kOrders).add(order_number)
class Key {
 public:
  // The size of whole_event.
  static constexpr size_t kEventBytes = 9;

  static Key of_event(uint64_t event, Table table) { return whole_event(event).add_byte(table); }
  // Outside every event, so drop_event leaves it: for a list of the events, say.
  static Key global(Table table) { return Key().add_byte(0).add_byte(table); }
  // The prefix of all that drop_event removes.
  static Key whole_event(uint64_t event) { return Key().add_byte(1).add(event); }

  // Eight bytes, big-endian, so that numbers sort in order.
  Key& add(uint64_t number) {
    const uint64_t big = __builtin_bswap64(number);
    return add(ByteView(reinterpret_cast<const uint8_t*>(&big), sizeof big));
  }
  Key& add(ByteView bytes) {
    bytes_.resize(bytes_.size() + bytes.size());
    std::copy_backward(bytes.begin(), bytes.end(), bytes_.end());
    return *this;
  }
  Key& add_byte(uint8_t byte) {
    bytes_.push_back(byte);
    return *this;
  }

  [[nodiscard]] ByteView bytes() const { return {bytes_.data(), bytes_.size()}; }

 private:
  Key() = default;
  absl::InlinedVector<uint8_t, 56> bytes_;
};

inline bool is_bulk(std::string_view key) {
  return key.size() == Key::kEventBytes + 1 + sizeof(uint64_t) && key[0] == 1 &&
         key[Key::kEventBytes] == kBulkTable;
}

// Reads back a number that Key::add wrote at `offset`.
inline uint64_t number_in(ByteView key, size_t offset = 0) {
  uint64_t number = 0;
  std::memcpy(&number, key.subspan(offset, sizeof number).data(), sizeof number);
  return __builtin_bswap64(number);
}

}  // namespace tessera::state
