#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "tessera/host/net/sealing.h"
#include "tessera/host/net/socket.h"

namespace tessera::net {

// Reads a socket and opens its datagrams for an owner that has too much to do. That is about half
// of the work of a busy replica's own thread. All calls are the owner's.
class ReaderThread {
 public:
  struct Item {
    Arrival from;  // Its wait includes the time in this thread's queue.
    size_t sealed_bytes = 0;
    std::optional<Opened> opened;
  };
  using Handler = absl::FunctionRef<void(Item& item)>;

  // The thread calls `began`, and then sleeps until it is started.
  ReaderThread(const Socket& socket, Opener& opener, std::function<void()> began);
  ~ReaderThread();

  // From here until a stop, the owner must not use the opener, nor read or replace the socket.
  void start();
  // Waits for the read that is under way. What has been opened can still be taken.
  void stop();
  void stop_and_discard();
  // Whether the next datagrams come from here, and not from the socket: from a start until all that
  // was opened before the stop has been taken.
  [[nodiscard]] bool is_source() const { return is_source_; }

  // Hands over what has been opened, in order, and about as much as `max_reads` full reads bring.
  // Returns whether more may be waiting, here or after a stop in the socket.
  bool take(size_t max_reads, Handler handle);
  // Readable once something has been opened since the last take.
  [[nodiscard]] int fd() const { return opened_some_.fd(); }
  [[nodiscard]] Duration processor_time();

 private:
  struct Batch;
  using BatchPtr = std::unique_ptr<Batch>;

  void run();
  // Returns whether the socket may have more.
  bool read_into(Batch& batch);

  const Socket& socket_;
  Opener& opener_;
  Wakeup opened_some_;
  bool is_source_ = false;  // The owner's own.

  std::mutex mutex_;
  std::condition_variable changed_;
  bool reading_ = false;  // Only the owner changes it, and so reads it without the lock.
  bool in_a_read_ = false;
  bool ended_ = false;
  std::deque<BatchPtr> opened_;
  std::vector<BatchPtr> spare_;  // The last is still in the cache, and is used first.
  std::thread thread_;
};

}  // namespace tessera::net
