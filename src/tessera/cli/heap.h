#pragma once

#include <cstddef>

namespace tessera::cli {

// The first touch of a page is slow, above all in a virtual machine, and a sale starts at full
// speed. So from here on the heap comes from huge pages that never go back to the kernel, and a
// background thread touches the first `warm_bytes` of them. Zero leaves the heap as it is.
void warm_heap(size_t warm_bytes);

}  // namespace tessera::cli
