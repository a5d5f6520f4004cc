#pragma once

#include <csignal>

namespace tessera::os {

// Blocks SIGTERM and SIGINT, and returns them as a set to wait for. Threads inherit the mask, so
// call it before any is started.
inline sigset_t block_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

}  // namespace tessera::os
