#pragma once

#include <vector>

#include "tessera/base/bytes.h"

namespace tessera::bench {

// Touches memory and leaves it with the calling thread's allocator. The first touch of a page can
// take a virtual machine longer than a whole request, so it must not happen under load.
class WarmHeap {
 public:
  explicit WarmHeap(size_t bytes);

 private:
  std::vector<Bytes> pins_;
};

}  // namespace tessera::bench
