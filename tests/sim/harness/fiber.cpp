#include "sim/harness/fiber.h"

#include <utility>

#include "sim/harness/hooks.h"

namespace tessera::sim {

Fiber::Fiber(Scheduler& scheduler, std::function<void(Fiber&)> body) : scheduler_(scheduler) {
  thread_ = std::thread([this, body = std::move(body), &hooks = hooks_of_this_thread()] {
    share_hooks(hooks);
    await_turn(/*of_body=*/true);
    try {
      if (!cut_) body(*this);
    } catch (const Cut&) {
    } catch (...) {
      failure_ = std::current_exception();
    }
    done_ = true;
    give_turn(/*to_body=*/false);
  });
  resume_after(0us);
}

Fiber::~Fiber() {
  cut_ = true;
  give_turn(/*to_body=*/true);
  thread_.join();
}

void Fiber::sleep(Duration time) {
  if (cut_) throw Cut();
  resume_after(time);
  give_turn(/*to_body=*/false);
  await_turn(/*of_body=*/true);
  if (cut_) throw Cut();
}

void Fiber::resume_after(Duration time) {
  scheduler_.after(time, [this, alive = std::weak_ptr(alive_)] {
    if (!alive.expired()) resume();
  });
}

void Fiber::resume() {
  give_turn(/*to_body=*/true);
  await_turn(/*of_body=*/false);
  if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
}

void Fiber::give_turn(bool to_body) {
  const std::lock_guard lock(mutex_);
  bodys_turn_ = to_body;
  turned_.notify_one();
}

void Fiber::await_turn(bool of_body) {
  std::unique_lock lock(mutex_);
  turned_.wait(lock, [&] { return bodys_turn_ == of_body; });
}

}  // namespace tessera::sim
