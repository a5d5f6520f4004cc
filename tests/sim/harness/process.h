#pragma once

#include <deque>
#include <memory>

#include "sim/harness/scheduler.h"

namespace tessera::sim {

// The event loop of one run of a program. Destroying it is a kill: nothing that it scheduled runs.
class Process {
 public:
  // A turn is `begin`, then the posted events, then `poll`, which says when to turn again.
  Process(Scheduler& scheduler, Action begin, std::function<Instant()> poll);

  // Runs `event` in the next turn.
  void post(Action event);
  // Runs `work` outside any turn, as another thread of the program would.
  void after(Duration delay, Action work);

  // The next turn comes this much later.
  void spend(Duration time) { busy_until_ = std::max(busy_until_, scheduler_.now()) + time; }
  void pause() { paused_ = true; }
  void resume();
  [[nodiscard]] bool paused() const { return paused_; }
  [[nodiscard]] size_t backlog() const { return events_.size(); }

 private:
  void wake_at(Instant when);
  void turn();

  Scheduler& scheduler_;
  Action begin_;
  std::function<Instant()> poll_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  std::vector<Action> events_;
  std::vector<Action> frozen_work_;
  Instant wake_ = kNever;
  Instant busy_until_;
  size_t empty_turns_ = 0;
  bool paused_ = false;
};

}  // namespace tessera::sim
