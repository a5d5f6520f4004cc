// The workloads that need no file.
#pragma once

#include <span>

#include "tessera/tools/workload/workload.h"

namespace tessera::workload {

// A short flash sale, whose busiest leader is killed in the middle.
Workload demo_workload(std::span<const std::string> overrides);

// Every kind of request and of client misbehaviour, on a bad network. It has no faults of its own.
Workload chaos_workload(std::span<const std::string> overrides);

}  // namespace tessera::workload
