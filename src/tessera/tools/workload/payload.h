#pragma once

#include <span>

#include "tessera/tools/workload/workload.h"

namespace tessera::workload {

// Fills `out` with a payload that depends only on the kind, the seed and the size. So a retry or a
// read-back needs no stored copy.
void fill_payload(PayloadKind kind, uint64_t seed, std::span<uint8_t> out);

}  // namespace tessera::workload
