#pragma once

#include <pthread.h>

#include <cstdint>

#include "tessera/base/check.h"

namespace tessera::os {

// Tells the process that made it from the child of a fork. Unlike the process ID, that takes no
// system call.
class Birthplace {
 public:
  [[nodiscard]] bool is_this_process() const { return forks_ == forks_so_far(); }

 private:
  // It changes only while a child has one thread.
  static uint64_t forks_so_far() {
    static uint64_t forks = 0;
    static const int refused = pthread_atfork(nullptr, nullptr, [] { ++forks; });
    TESSERA_CHECK(refused == 0);
    return forks;
  }

  uint64_t forks_ = forks_so_far();
};

}  // namespace tessera::os
