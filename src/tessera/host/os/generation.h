// Whether this virtual machine has been restored from a snapshot, with its memory.
#pragma once

#include <cstdint>
#include <system_error>

namespace tessera::os {

constexpr const char* kGenerationDevice = "/dev/vmclock0";

// The hypervisor's `vm_generation_counter`, which changes before a restored or cloned machine runs
// again. Linux offers it from 7.0, in /dev/vmclock0. It is always 0 if the hypervisor has none, or
// this user could not read that device at the first call. Later calls only read memory.
uint64_t machine_generation();
// Why that device could not be read, if the machine has it.
std::error_code generation_error();

}  // namespace tessera::os
