#include "tessera/host/server/side_by_side.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

#include "tessera/host/os/cores.h"

namespace tessera::server {
namespace {

// Each takes its own segments of the heap, and the machine may have other replicas to serve.
constexpr size_t kMaxThreads = 6;

}  // namespace

void side_by_side(size_t count, const std::function<void(size_t)>& task) {
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    try {
      for (size_t at = next++; at < count; at = next++) task(at);
    } catch (...) {
      next = count;
      throw;
    }
  };
  const size_t threads = std::min<size_t>({count, os::usable_cores(), kMaxThreads});
  std::vector<std::future<void>> helpers;  // Each waits for its thread when it is destroyed.
  while (helpers.size() + 1 < threads) helpers.push_back(std::async(std::launch::async, work));
  work();
  for (std::future<void>& helper : helpers) helper.get();
}

}  // namespace tessera::server
