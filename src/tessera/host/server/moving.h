// The threads that move events: a mover beside each group's leader, and the balancer beside group
// 0's. Each begins afresh with a new term of leadership.
#pragma once

#include <thread>

#include "tessera/host/net/mailbox.h"
#include "tessera/host/server/host.h"
#include "tessera/host/server/threaded_machine.h"

namespace tessera::server {

class Moving {
 public:
  // Their errors are thrown from `home`. `machine` must be stopped before this is destroyed.
  Moving(const Host& host, ThreadedMachine& machine, net::Mailbox& home)
      : host_(host), machine_(machine), home_(home) {}
  ~Moving();

  // On the replica's thread. It does not block. Once it is false, the mover acts on no later visit.
  void set_leading(bool leading);

 private:
  std::jthread start(const char* name, void (Moving::*run)(const std::stop_token&));
  void run_mover(const std::stop_token& stop);
  void run_balancer(const std::stop_token& stop);

  const Host& host_;
  ThreadedMachine& machine_;
  net::Mailbox& home_;
  net::Mailbox mailbox_;  // The mover's.
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::atomic<bool> leading_ = false;
  std::jthread mover_;
  std::jthread balancer_;
};

}  // namespace tessera::server
