#pragma once

#include <cstdint>
#include <vector>

namespace tessera::inventory {

// A vector for millions of small items, or for a few. Growing never pauses, and it reserves at most
// one page more than it needs, where a StableVector may reserve twice as much. Items may move while
// the first page grows.
template <class T>
class PagedVector {
 public:
  [[nodiscard]] uint32_t size() const { return size_; }

  T& operator[](uint32_t at) { return pages_[at / kPageItems][at % kPageItems]; }
  const T& operator[](uint32_t at) const { return pages_[at / kPageItems][at % kPageItems]; }

  void push_back(const T& item) {
    if (size_ % kPageItems == 0) pages_.emplace_back().reserve(size_ == 0 ? 1 : kPageItems);
    pages_.back().push_back(item);
    ++size_;
  }
  void pop_back() {
    pages_.back().pop_back();
    if (--size_ % kPageItems == 0) pages_.pop_back();
  }

 private:
  static constexpr uint32_t kPageItems = 4096;

  uint32_t size_ = 0;
  std::vector<std::vector<T>> pages_;
};

}  // namespace tessera::inventory
