#pragma once

#include <absl/functional/any_invocable.h>

#include <mutex>
#include <optional>
#include <vector>

#include "tessera/host/net/poll.h"

namespace tessera::net {

// Hands tasks from any threads to one that also waits on sockets. While that thread is awake,
// posting makes no system call. Those who post must bound how much they have outstanding.
class Mailbox {
 public:
  using Task = absl::AnyInvocable<void()>;

  // Does not wake a thread that will wake by itself before `due`.
  void post(Task task, Instant due = {});

  // The rest is for the owning thread.

  [[nodiscard]] int fd() const { return wakeup_.fd(); }
  // As net::wait, but also ends for a task. The last of `descriptors` must be fd().
  void wait(std::span<pollfd> descriptors, Instant until);
  // Runs those that have been posted so far, in order, and returns how many.
  size_t run_tasks();
  void discard_tasks();

 private:
  Wakeup wakeup_;
  std::mutex mutex_;
  std::vector<Task> posted_;
  std::optional<Instant> asleep_until_;
  std::vector<Task> running_;
};

}  // namespace tessera::net
