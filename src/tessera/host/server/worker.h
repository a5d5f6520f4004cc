#pragma once

#include <condition_variable>
#include <deque>
#include <thread>
#include <vector>

#include "tessera/host/net/mailbox.h"

namespace tessera::server {

// Threads that start tasks in order. The queue is bounded by what the replica lets be outstanding.
// If a task throws, its thread runs no other, and the exception is thrown again from `home`.
class Worker {
 public:
  using Task = net::Mailbox::Task;

  Worker(const char* name, net::Mailbox& home, size_t threads = 1);
  ~Worker();

  // After a stop it drops the task.
  void post(Task task);
  // Drops the queue, and lets the tasks in hand finish.
  void stop();
  // Waits for that.
  void join();

 private:
  void run();
  Task take();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Task> tasks_;
  bool stopped_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace tessera::server
