#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "tessera/host/net/endpoint.h"
#include "tessera/replication/bodies/bundle.h"

namespace tessera::reader {

// Reads an endpoint for a replica whose own thread has too much to do. It opens the datagrams, and
// puts each body's pieces together in a bundle. So the payloads never pass through the cache of the
// replica's core. All calls are for the endpoint's thread, which is called the owner here.
class Thread {
 public:
  // If there is a bundle, it stands for several datagrams, and the message is only their tag.
  using Handler = absl::FunctionRef<void(const Datagram& datagram, bodies::Bundle* bundle)>;

  // The thread calls `began`, and then sleeps until it is started.
  explicit Thread(
      net::Endpoint& endpoint, std::function<void()> began = [] {});
  ~Thread();

  // From here until a stop, the endpoint must get no other keys or socket, and be read only here.
  void start();
  // Waits for the read that is under way. What has been read is still handed over.
  void stop();
  void stop_and_discard();

  // As Endpoint::receive, and in the order of arrival, whichever thread has done the reading.
  bool receive(size_t max_reads, Handler handle);
  // The descriptor to wait for in the socket's place, or -1 while the socket itself is the one.
  [[nodiscard]] int fd() const { return is_source_ ? has_read_.fd() : -1; }
  [[nodiscard]] Duration processor_time();

 private:
  class Batch;
  using BatchPtr = std::unique_ptr<Batch>;

  void run();

  net::Endpoint& endpoint_;
  net::Wakeup has_read_;
  // From a start until the owner has all that was read before the stop. Only the owner uses it.
  bool is_source_ = false;

  std::mutex mutex_;
  std::condition_variable changed_;
  bool reading_ = false;  // Only the owner changes it, and so looks at it without the lock.
  bool in_a_read_ = false;
  bool ended_ = false;
  std::deque<BatchPtr> waiting_;
  std::vector<BatchPtr> spare_;
  std::thread thread_;
};

}  // namespace tessera::reader
