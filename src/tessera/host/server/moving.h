// The threads that move events: a mover beside each replica, and the balancer beside group 0's
// leader. Each begins afresh when the replica gains or loses the lead.
#pragma once

#include <thread>

#include "tessera/host/net/mailbox.h"
#include "tessera/host/server/host.h"
#include "tessera/host/server/threaded_machine.h"

namespace tessera::server {

// Picks the steps that no replica has made.
Screen forged_steps(const Whereabouts& whereabouts);

class Moving {
 public:
  // Their errors are thrown from `home`. `machine` must be stopped before this is destroyed.
  Moving(const Host& host, ThreadedMachine& machine, net::Mailbox& home)
      : host_(host), machine_(machine), home_(home) {}
  ~Moving() { stop(); }

  // On the replica's thread. It does not block. Once it is false, the mover begins no move.
  void set_leading(bool leading);
  // The same. While the group rests its state stands still, so the mover seldom looks at it.
  void set_resting(bool resting) {
    if (resting == resting_) return;
    resting_ = resting;
    if (!resting) mailbox_.post([] {});
  }
  // For good. It does not block.
  void stop();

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
  std::atomic<bool> resting_ = false;
  std::jthread mover_;
  std::jthread balancer_;
};

}  // namespace tessera::server
