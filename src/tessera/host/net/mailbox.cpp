#include "tessera/host/net/mailbox.h"

namespace tessera::net {

void Mailbox::post(Task task, Instant due) {
  bool wake = false;
  {
    const std::lock_guard lock(mutex_);
    posted_.push_back(std::move(task));
    wake = asleep_until_ > due;
    if (wake) asleep_until_.reset();
  }
  if (wake) wakeup_.signal();
}

void Mailbox::wait(std::span<pollfd> descriptors, Instant until) {
  {
    const std::lock_guard lock(mutex_);
    if (posted_.empty()) {
      asleep_until_ = until;
    } else {
      until = {};
    }
  }
  net::wait(descriptors, until);
  if (descriptors.back().revents != 0) wakeup_.clear();
  const std::lock_guard lock(mutex_);
  asleep_until_.reset();
}

size_t Mailbox::run_tasks() {
  running_.clear();
  {
    const std::lock_guard lock(mutex_);
    running_.swap(posted_);
  }
  for (Task& task : running_) std::exchange(task, nullptr)();
  return running_.size();
}

void Mailbox::discard_tasks() {
  running_.clear();
  const std::lock_guard lock(mutex_);
  posted_.clear();
}

}  // namespace tessera::net
