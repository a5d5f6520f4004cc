#pragma once

#include <string>

namespace tessera::server {

// Sends spdlog's lines to standard error by way of a thread, so that no other waits for the reader.
// A line that finds kMaxWaitingBytes waiting is dropped, and a later one says how many were.
class Logging {
 public:
  static constexpr size_t kMaxWaitingBytes = 1 << 20;

  explicit Logging(const std::string& name);
  Logging(const Logging&) = delete;
  // Waits for the last lines, but not for a reader that has stalled. So does a crash.
  ~Logging();
};

}  // namespace tessera::server
