#pragma once

#include <cstddef>

namespace tessera {

constexpr size_t kCacheLineBytes = 64;

// Starts loading memory into the cache. Any address will do.
[[gnu::always_inline]] inline void prefetch(const void* address) {
  __builtin_prefetch(address);
  // g++ takes a function that only prefetches for pure, and then drops the calls to it.
  asm volatile("");
}

// For an Abseil hash table. Inlining all of it keeps g++ from dropping the call, as above.
template <class Table, class Key>
[[gnu::flatten]] void prefetch_key(const Table& table, const Key& key) {
  table.prefetch(key);
  asm volatile("");
}

inline void prefetch(const void* address, size_t bytes) {
  if (address == nullptr) return;
  for (size_t at = 0; at < bytes; at += kCacheLineBytes) {
    prefetch(static_cast<const char*>(address) + at);
  }
}

}  // namespace tessera
