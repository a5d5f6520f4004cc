#pragma once

#include <memory>
#include <string>

namespace tessera::server {

// Sends spdlog's lines to standard error by way of a thread, so that no other waits for the reader.
// A line that finds kMaxWaitingBytes waiting is dropped, and a later one says how many were.
class Logging {
 public:
  static constexpr size_t kMaxWaitingBytes = 1 << 20;

  explicit Logging(const std::string& name);
  // Waits for the last lines, but not for a reader that has stalled.
  ~Logging();

 private:
  class Sink;
  std::shared_ptr<Sink> sink_;
};

}  // namespace tessera::server
