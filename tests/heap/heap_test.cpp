#include "tessera/cli/heap.h"

#include <gtest/gtest.h>

#include <fstream>
#include <future>
#include <memory>

#include "tessera/base/bytes.h"

namespace tessera::cli {
namespace {

// The start of the mapping that the calling thread's next block comes from.
uintptr_t mapping_of_next_block() {
  const auto block = std::make_unique<char[]>(kMiB);
  const auto address = reinterpret_cast<uintptr_t>(block.get());
  std::ifstream maps("/proc/self/maps");
  uintptr_t start = 0;
  uintptr_t end = 0;
  char dash = 0;
  for (std::string rest; getline(maps >> std::hex >> start >> dash >> end, rest);) {
    if (start <= address && address < end) return start;
  }
  throw std::runtime_error("the block is in no mapping");
}

// It rests on how the allocator chooses segments, which a new release could change unnoticed.
TEST(ServersHeap, IsWarmOnlyForThreadsThatAskOrOutgrowASegment) {
  const uintptr_t cold = mapping_of_next_block();
  const std::jthread warmer = warm_heap(kMiB, Warming::kForServer);
  const uintptr_t warm = mapping_of_next_block();
  EXPECT_NE(warm, cold);

  const auto on_new_thread = [](auto work) { std::async(std::launch::async, work).get(); };
  on_new_thread([&] { EXPECT_NE(mapping_of_next_block(), warm); });
  on_new_thread([&] {
    skip_cold_heap();
    EXPECT_EQ(mapping_of_next_block(), warm);
  });
  on_new_thread([&] {
    // It may inherit the cold segments of the threads that have ended, as well as its own.
    constexpr size_t kMostCold = size_t{4} * 32;
    std::vector<Bytes> held;
    while (held.size() <= kMostCold && mapping_of_next_block() != warm) held.emplace_back(kMiB);
    EXPECT_LE(held.size(), kMostCold);
  });
}

}  // namespace
}  // namespace tessera::cli
