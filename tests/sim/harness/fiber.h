#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>

#include "sim/harness/scheduler.h"

namespace tessera::sim {

// Runs blocking code, such as an operator's command, in simulated time. It has a thread for its
// stack, but only ever runs while the scheduler waits for it, so a run stays repeatable.
class Fiber {
 public:
  // The body starts with the scheduler's next action. What it throws comes out of the scheduler.
  Fiber(Scheduler& scheduler, std::function<void(Fiber&)> body);
  // Cuts the body short, as an interrupt would: its sleep throws.
  ~Fiber();

  // For the body.
  void sleep(Duration time);
  [[nodiscard]] bool done() const { return done_; }

 private:
  struct Cut {};

  void resume_after(Duration time);
  void resume();
  void give_turn(bool to_body);
  void await_turn(bool of_body);

  Scheduler& scheduler_;
  std::mutex mutex_;
  std::condition_variable turned_;
  bool bodys_turn_ = false;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  std::exception_ptr failure_;
  bool cut_ = false;
  bool done_ = false;
  std::thread thread_;
};

}  // namespace tessera::sim
