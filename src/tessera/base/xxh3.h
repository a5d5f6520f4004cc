#pragma once

// On x86 the library picks the widest vector instructions that the processor has.
#ifdef __x86_64__
#include <xxh_x86dispatch.h>
#else
#include <xxhash.h>
#endif
