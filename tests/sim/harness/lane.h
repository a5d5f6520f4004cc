#pragma once

#include "sim/harness/process.h"

namespace tessera::sim {

// How long a piece of work takes. A test may change it at any time.
struct Pace {
  Duration least = 10us;
  Duration most = 100us;
  bool hung = false;
};

// One thread of a process. It does its work in order, each piece after a random time.
class Lane {
 public:
  Lane(Scheduler& scheduler, Process& process, const Pace& pace)
      : scheduler_(scheduler), process_(process), pace_(pace) {}

  void push(Action work);
  // Makes the next piece take this much longer.
  void stall(Duration delay) { stall_ += delay; }
  // Does all that is queued, now.
  void drain();
  [[nodiscard]] bool idle() const { return queue_.empty(); }

 private:
  void schedule();
  void step();

  Scheduler& scheduler_;
  Process& process_;
  const Pace& pace_;
  std::deque<Action> queue_;
  Duration stall_{};
  bool scheduled_ = false;
};

}  // namespace tessera::sim
