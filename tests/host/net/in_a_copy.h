#pragma once

#include <sys/wait.h>
#include <unistd.h>

#include <array>

#include "tessera/base/bytes.h"
#include "tessera/base/check.h"

namespace tessera::net {

// What `work` gives in a copy of this process, which then ends. It is at most 4 KiB.
template <class Work>
Bytes in_a_copy(Work work) {
  std::array<int, 2> ends{};
  TESSERA_CHECK(pipe(ends.data()) == 0);
  const pid_t child = fork();
  if (child == 0) {
    const Bytes bytes = work();
    _exit(write(ends[1], bytes.data(), bytes.size()) > 0 ? 0 : 1);
  }
  close(ends[1]);
  Bytes bytes(4 * kKiB);
  const ssize_t size = read(ends[0], bytes.data(), bytes.size());
  close(ends[0]);
  TESSERA_CHECK(waitpid(child, nullptr, 0) == child && size > 0);
  bytes.resize(size);
  return bytes;
}

}  // namespace tessera::net
