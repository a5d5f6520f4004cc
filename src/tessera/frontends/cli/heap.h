#pragma once

#include <cstddef>
#include <cstdint>
#include <thread>

namespace tessera::cli {

// From here on a refusal of memory ends the process with a message. The allocator's `new` would
// abort in silence.
void report_lack_of_memory();

enum class Warming : uint8_t {
  kOnce,
  kStayAhead,  // Until it is stopped, the thread also touches what the heap would grow into next.
};

// The first touch of a page is slow, above all in a virtual machine, and a sale starts at full
// speed. So from here on the heap comes from huge pages that never go back to the kernel, and a
// thread touches the first `warm_bytes` of them, up to a quarter of the memory that the machine and
// any container allow. Zero leaves the heap as it is. Call it once.
[[nodiscard]] std::jthread warm_heap(size_t warm_bytes, Warming warming = Warming::kOnce);

}  // namespace tessera::cli
