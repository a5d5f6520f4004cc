// Memory that every request needs, and that a thread hands out again while it is still in the
// cache.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "tessera/base/prefetch.h"

namespace tessera::http {

inline void prefetch_spare(const std::string& text) { prefetch(text.data(), text.capacity()); }
template <class T, class Free>
void prefetch_spare(const std::unique_ptr<T, Free>& block) {
  prefetch(block.get(), sizeof(T));
}

// What a thread has lately given up, newest first. The allocator would go round its pages instead,
// and with a thousand requests open, each of its blocks has left the cache by its next use.
template <class Thing>
class Spares {
 public:
  // Empty if there is none.
  static Thing take() {
    std::vector<Thing>& spares = of_this_thread();
    if (spares.empty()) return {};
    Thing newest = std::move(spares.back());
    spares.pop_back();
    if (!spares.empty()) prefetch_spare(spares.back());
    return newest;
  }

  static void give(Thing thing) {
    std::vector<Thing>& spares = of_this_thread();
    if (spares.size() < kMost) spares.push_back(std::move(thing));
  }

 private:
#ifdef __SANITIZE_ADDRESS__
  static constexpr size_t kMost = 0;  // Or a use after the end would not show.
#else
  static constexpr size_t kMost = 256;  // More would not be in the cache.
#endif

  static std::vector<Thing>& of_this_thread() {
    thread_local std::vector<Thing> spares;
    return spares;
  }
};

// An allocator of single objects, from the thread's spares.
template <class T>
struct Recycled {
  using value_type = T;

  Recycled() = default;
  template <class Other>
  explicit Recycled(Recycled<Other> /*other*/) {}
  bool operator==(const Recycled&) const = default;

  static T* allocate(size_t /*one*/) {
    Block spare = Spares<Block>::take();
    return spare ? spare.release() : std::allocator<T>().allocate(1);
  }
  static void deallocate(T* memory, size_t /*one*/) { Spares<Block>::give(Block(memory)); }

 private:
  struct Free {
    void operator()(T* memory) const { std::allocator<T>().deallocate(memory, 1); }
  };
  using Block = std::unique_ptr<T, Free>;
};

template <class T, class... Arguments>
std::shared_ptr<T> make_recycled(Arguments&&... arguments) {
  return std::allocate_shared<T>(Recycled<T>(), std::forward<Arguments>(arguments)...);
}

}  // namespace tessera::http
