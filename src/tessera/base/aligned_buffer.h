#pragma once

#include <memory>
#include <new>

#include "tessera/base/bytes.h"

namespace tessera {

constexpr uint64_t round_up(uint64_t size, uint64_t block_bytes) {
  return (size + block_bytes - 1) / block_bytes * block_bytes;
}

// Whole blocks of uninitialised memory, fit for direct reads and writes.
class AlignedBuffer {
 public:
  AlignedBuffer() = default;
  AlignedBuffer(size_t least_bytes, size_t block_bytes)
      : size_(round_up(least_bytes, block_bytes)),
        data_(static_cast<uint8_t*>(operator new (size_, std::align_val_t{block_bytes})),
              Free{block_bytes}) {}

  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] std::span<uint8_t> span() const { return {data_.get(), size_}; }

 private:
  struct Free {
    size_t alignment;
    void operator()(uint8_t* data) const { operator delete (data, std::align_val_t{alignment}); }
  };

  size_t size_ = 0;
  std::unique_ptr<uint8_t, Free> data_{nullptr, Free{}};
};

}  // namespace tessera
