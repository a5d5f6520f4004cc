#include "tessera/frontends/cli/heap.h"

#ifdef TESSERA_MIMALLOC

#include <mimalloc.h>
#include <sys/mman.h>

#include <array>
#include <cerrno>
#include <condition_variable>
#include <csignal>
#include <memory>

#include "tessera/base/bytes.h"
#include "tessera/base/last_words.h"
#include "tessera/host/os/memory.h"

namespace tessera::cli {
namespace {

constexpr size_t kSegmentBytes = 32 * kMiB;  // The allocator's.
constexpr size_t kAlignment = 2 * kSegmentBytes;
constexpr size_t kTouchStep = 2 * kMiB;  // Short steps leave the address space's lock free.
// Staying ahead gives each thread a whole touched segment, which comes to some 650 MiB.
constexpr size_t kLeastToStayAhead = 3072 * kMiB;

// The calling thread already has a segment of the old heap, which it would use first: tens of
// megabytes of small, untouched pages. Leaking them costs only addresses.
void use_up_old_segment(std::span<const char> region) {
  constexpr size_t kBlockBytes = 256 * kKiB;
  for (size_t taken = 0; taken < kAlignment; taken += kBlockBytes) {
    void* const block = mi_malloc(kBlockBytes);
    if (block >= region.data() && block < region.data() + region.size()) return mi_free(block);
  }
}

// Changes no byte, and costs little where the pages are there already.
void touch(std::span<char> memory, const std::stop_token& stop) {
  for (size_t at = 0; at < memory.size() && !stop.stop_requested(); at += kTouchStep) {
    madvise(&memory[at], std::min(kTouchStep, memory.size() - at), MADV_POPULATE_WRITE);
  }
}

// Borrowing large blocks for a moment shows which segments the allocator would take next.
void touch_next_segments(std::span<char> region, const std::stop_token& stop) {
  // A rush takes about 70 MiB in its first second.
  constexpr size_t kSegmentsAhead = 4;
  std::array<void*, kSegmentsAhead> blocks{};
  for (void*& block : blocks) block = mi_malloc(kSegmentBytes * 3 / 4);
  for (void* block : blocks) mi_free(block);
  for (void* block : blocks) {
    const size_t at =
        reinterpret_cast<uintptr_t>(block) - reinterpret_cast<uintptr_t>(region.data());
    if (at < region.size()) touch(region.subspan(at - at % kSegmentBytes, kSegmentBytes), stop);
  }
}

void stay_ahead(std::span<char> region, const std::stop_token& stop) {
  constexpr auto kPeriod = std::chrono::milliseconds(250);
  std::mutex mutex;
  std::condition_variable_any stopped;
  for (std::unique_lock lock(mutex); !stop.stop_requested();) {
    touch_next_segments(region, stop);
    stopped.wait_for(lock, stop, kPeriod, [] { return false; });
  }
}

}  // namespace

void report_lack_of_memory() {
  const auto on_error = [](int error, void* /*argument*/) {
    if (error == ENOMEM) tell_and_end("out of memory", Exit::kWithOne);
  };
  mi_register_error(on_error, nullptr);
}

std::jthread warm_heap(size_t warm_bytes, Warming warming) {
  if (warm_bytes == 0) return std::jthread([] {});
  const size_t usable = os::usable_memory_bytes();
  warm_bytes = std::min(warm_bytes, usable / 4);
  if (usable < kLeastToStayAhead) warming = Warming::kOnce;
  size_t room = usable + kAlignment;
  void* start = mmap(nullptr, room, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) return warm_heap(0, warming);
  std::align(kAlignment, 1, start, room);
  room -= room % kAlignment;
  madvise(start, room, MADV_HUGEPAGE);
  mi_manage_os_memory(start, room, /*is_committed=*/true, /*is_large=*/false, /*is_zero=*/true, -1);
  const std::span region(static_cast<char*>(start), room);
  use_up_old_segment(region);

  // The thread must not take signals that the program waits for, so it is born with all blocked.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::jthread toucher([region, warm_bytes, warming](const std::stop_token& stop) {
    touch(region.first(std::min(warm_bytes, region.size())), stop);
    if (warming == Warming::kStayAhead) stay_ahead(region, stop);
  });
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return toucher;
}

}  // namespace tessera::cli

#else

// Sanitizers bring their own allocator.
void tessera::cli::report_lack_of_memory() {}

std::jthread tessera::cli::warm_heap(size_t /*warm_bytes*/, Warming /*warming*/) {
  return std::jthread([] {});
}

#endif
