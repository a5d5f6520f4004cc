#include "tessera/host/server/worker.h"

#include <pthread.h>

namespace tessera::server {

Worker::Worker(const char* name, net::Mailbox& home, size_t threads) {
  const auto work = [this, name, &home] {
    pthread_setname_np(pthread_self(), name);
    try {
      run();
    } catch (...) {
      home.post([error = std::current_exception()] { std::rethrow_exception(error); });
    }
  };
  try {
    while (threads_.size() < threads) threads_.emplace_back(work);
  } catch (...) {
    stop();
    join();
    throw;
  }
}

Worker::~Worker() {
  stop();
  join();
}

void Worker::post(Task task) {
  {
    const std::lock_guard lock(mutex_);
    if (stopped_) return;
    tasks_.push_back(std::move(task));
  }
  changed_.notify_one();
}

void Worker::stop() {
  std::deque<Task> dropped;
  {
    const std::lock_guard lock(mutex_);
    stopped_ = true;
    dropped.swap(tasks_);
  }
  changed_.notify_all();
}

void Worker::join() {
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
}

Worker::Task Worker::take() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return stopped_ || !tasks_.empty(); });
  if (stopped_) return nullptr;
  Task task = std::move(tasks_.front());
  tasks_.pop_front();
  return task;
}

void Worker::run() {
  while (Task task = take()) task();
}

}  // namespace tessera::server
