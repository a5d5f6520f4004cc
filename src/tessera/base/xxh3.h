#pragma once

// On x86 the library picks the widest vector instructions that the processor has.
#ifdef __x86_64__
#include <xxh_x86dispatch.h>
#else
#include <xxhash.h>
#endif

namespace tessera {

// Call it after XXH3 has read input. libxxhash 0.8.1 returns with the upper halves of the vector
// registers in use. Until they are cleared, Intel processors stall on the thread's SSE
// instructions.
void clear_vector_state();

}  // namespace tessera
