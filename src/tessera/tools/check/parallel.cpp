#include "tessera/tools/check/parallel.h"

#include <exception>
#include <mutex>
#include <thread>
#include <vector>

namespace tessera::check {

void in_parallel(size_t threads, const std::function<void(size_t)>& work) {
  std::mutex mutex;
  std::exception_ptr failure;
  std::vector<std::jthread> running;
  running.reserve(threads);
  for (size_t i = 0; i < threads; ++i) {
    running.emplace_back([&, i] {
      try {
        work(i);
      } catch (...) {
        const std::lock_guard lock(mutex);
        if (!failure) failure = std::current_exception();
      }
    });
  }
  running.clear();
  if (failure) std::rethrow_exception(failure);
}

}  // namespace tessera::check
