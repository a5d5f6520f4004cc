#include "tessera/tickets/inventory/list_queue.h"

namespace tessera::inventory {

void ListQueue::add(Node node, Entries& entries) {
  heap_.push_back(node);
  settle(node, heap_.size() - 1, entries);
}

void ListQueue::remove(uint32_t place, Entries& entries) {
  const Node last = heap_[heap_.size() - 1];
  heap_.pop_back();
  if (place < heap_.size()) settle(last, place, entries);
}

void ListQueue::settle(Node node, uint32_t place, Entries& entries) {
  const auto precedes = [&](Node a, Node b) {
    if (a.rank == b.rank) [[unlikely]]
      return entries[a.entry].buyer < entries[b.entry].buyer;
    return a.rank < b.rank;
  };
  const auto put = [&](Node moved) {
    heap_[place] = moved;
    entries[moved.entry].place = place;
  };
  for (; place > 0 && precedes(node, heap_[(place - 1) / kChildren]);
       place = (place - 1) / kChildren)
    put(heap_[(place - 1) / kChildren]);
  while (place * kChildren + 1 < heap_.size()) {
    uint32_t first = place * kChildren + 1;
    const uint32_t end = std::min(first + kChildren, heap_.size());
    for (uint32_t child = first + 1; child < end; ++child) {
      if (precedes(heap_[child], heap_[first])) first = child;
    }
    if (!precedes(heap_[first], node)) break;
    put(heap_[first]);
    place = first;
  }
  put(node);
}

}  // namespace tessera::inventory
