#include "tessera/bench/warm_heap.h"

#include <malloc.h>

#include <climits>

namespace tessera::bench {
namespace {

constexpr size_t kBlockBytes = 64 * kKiB;
// glibc unmaps any 64 MiB stretch of a thread's heap that is wholly free, whatever its settings.
constexpr size_t kBlocksPerPin = 256;
constexpr int kLargestHeapBlock = 32 * kMiB;

}  // namespace

WarmHeap::WarmHeap(size_t bytes) {
  mallopt(M_TRIM_THRESHOLD, INT_MAX);
  mallopt(M_MMAP_THRESHOLD, kLargestHeapBlock);
  std::vector<Bytes> blocks(bytes / kBlockBytes);
  for (Bytes& block : blocks) block.assign(kBlockBytes, 1);
  for (size_t i = 0; i < blocks.size(); i += kBlocksPerPin) {
    pins_.push_back(std::move(blocks[blocks.size() - 1 - i]));
  }
}

}  // namespace tessera::bench
