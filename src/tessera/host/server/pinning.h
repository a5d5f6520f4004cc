#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <thread>
#include <vector>

namespace tessera::server {

// What a machine has done, since it started or in some period.
struct MachineUse {
  std::vector<uint64_t> interrupts;  // From devices, by core.
  double others_s = 0;               // Other processes' time in user mode.
  double own_s = 0;

  [[nodiscard]] MachineUse since(const MachineUse& earlier) const;
};

// From the text of /proc/interrupts.
std::vector<uint64_t> device_interrupts(const std::string& table);

// Given one second's use, the two of `usable` that the threads should keep to. Empty if they should
// roam. `held` is the last choice, which stays unless it has become much worse than another.
std::vector<int> choose_cores(const MachineUse& second, std::vector<int> usable,
                              const std::vector<int>& held);

// On a small machine, the kernel puts the replica's thread and the apply thread on one core, or on
// the one that takes the network's interrupts, while others idle. So while a busy replica has such
// a machine to itself, this keeps each of them on a quiet core.
class Pinning {
 public:
  Pinning(pid_t replica_thread, pid_t apply_thread);

 private:
  std::jthread watcher_;
};

}  // namespace tessera::server
