// Keeps one group's copy of an event in step with another's, by what that puts in its store.
#pragma once

#include "tessera/tickets/inventory/event.h"

namespace tessera::inventory {

// The keys under an event from one suffix up to another, which is the end if it is empty.
struct KeyRange {
  Bytes from;
  Bytes until;
};

// How much of an event a copy has.
struct CopyMark {
  api::Cursor cursor = 0;
  OrderNumber orders = 0;
  uint64_t additions = 0;
};

// These two bring the store up to date with the event, and say what to copy from it, in order.

// Everything, other modules' tables too. It ends with what a load reads, which is then in memory.
std::vector<KeyRange> whole_copy(Event& event, CopyMark& mark);
// What has changed since. Empty if some of that is no longer kept.
std::optional<std::vector<KeyRange>> copy_since(Event& event, CopyMark& mark);

// Takes a key and a value from copy_since, into an event that was loaded from the whole copy.
void follow_copy(Event& event, ByteView suffix, ByteView value);

// Equal for an event and a copy that is in step. It takes microseconds.
Checksum likeness_of(const Event& event);

}  // namespace tessera::inventory
