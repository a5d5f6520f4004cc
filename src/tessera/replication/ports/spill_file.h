#pragma once

#include <functional>

#include "tessera/base/bytes.h"

namespace tessera {

// Scratch space on the disk, written at its end and released from its start. A restart empties it.
// No call blocks, calls take effect in order, and completions run as they do for Machine. Nothing
// here is needed for a right answer, so a disk error stops nothing: a read then gives other bytes.
// Erasures do not reach it, so like memory it must be of no use to anyone but this process.
class SpillFile {
 public:
  virtual ~SpillFile() = default;

  // How many bytes it may hold at most, as things stand.
  [[nodiscard]] virtual uint64_t capacity() const = 0;
  // What a snapshot would take instead.
  [[nodiscard]] virtual uint64_t state_bytes() const = 0;
  virtual void write(uint64_t offset, Bytes bytes, std::function<void()> done) = 0;
  virtual void read(uint64_t offset, size_t size, std::function<void(Bytes)> done) = 0;
  // Nothing before `offset` will be read again.
  virtual void release(uint64_t offset) = 0;
};

}  // namespace tessera
