#pragma once

#include <functional>

namespace tessera::check {

// Runs work(0) to work(threads - 1), each on its own thread, and waits for all. Rethrows the first
// exception.
void in_parallel(size_t threads, const std::function<void(size_t)>& work);

}  // namespace tessera::check
