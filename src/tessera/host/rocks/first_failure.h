#pragma once

#include <exception>
#include <mutex>

namespace tessera::state {

// What has gone wrong in a database's background work, which nobody waits for. Any thread may call.
class FirstFailure {
 public:
  // Runs `work`, and keeps what it throws. Returns whether it succeeded.
  template <class Work>
  bool guard(Work work) {
    try {
      work();
      return true;
    } catch (...) {
      const std::lock_guard lock(mutex_);
      if (!failure_) failure_ = std::current_exception();
      return false;
    }
  }

  // Keeps only one kind of failure, and lets the others through.
  template <class Kind, class Work>
  void guard_against(Work work) {
    try {
      work();
    } catch (const Kind&) {
      guard([] { throw; });
    }
  }

  [[nodiscard]] bool happened() const {
    const std::lock_guard lock(mutex_);
    return failure_ != nullptr;
  }

  void rethrow() const {
    const std::lock_guard lock(mutex_);
    if (failure_) std::rethrow_exception(failure_);
  }

 private:
  mutable std::mutex mutex_;
  std::exception_ptr failure_;
};

}  // namespace tessera::state
