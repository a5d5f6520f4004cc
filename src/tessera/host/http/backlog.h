// The connections of one thread that have something to do, in the order in which they got it.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "tessera/base/time.h"

namespace tessera::http {

// Requests that the thread has no time for wait unread in the kernel, where nothing else sees them.
// So this is where a shortage of processor time shows.
class Backlog {
 public:
  class Member {
   public:
    virtual ~Member() = default;
    // It does a bounded amount of work, and joins again if it has more.
    virtual void take_turn() = 0;

   private:
    friend class Backlog;
    bool queued_ = false;
    Instant since_ = kNever;  // It has had something to do ever since.
  };

  struct Clocks {
    std::function<Instant()> now;
    std::function<Duration()> processor_time;  // The calling thread's.
  };
  static Clocks real_clocks();

  explicit Backlog(Clocks clocks) : clocks_(std::move(clocks)) {}

  void join(std::shared_ptr<Member> member);
  // For work that can wait. It gets a quarter of a slice at a time.
  void defer(std::function<void()> chore) { chores_.push_back(std::move(chore)); }
  [[nodiscard]] bool empty() const { return queue_.empty() && chores_.empty(); }
  // Gives turns for about a millisecond.
  void run_slice();
  void on_read(size_t bytes) { bytes_ += bytes; }
  [[nodiscard]] bool is_pressed() const { return overdue_ > Duration(); }
  // For Request::overdue, during the member's turn. A request is `alone` if it has a read and a
  // write of its own.
  [[nodiscard]] Duration overdue(bool alone) const;

 private:
  Clocks clocks_;
  std::deque<std::shared_ptr<Member>> queue_;  // Bounded by the connections.
  std::deque<std::function<void()>> chores_;   // One for each stream or handshake.
  std::optional<Duration> behind_since_;       // In the thread's processor time.
  size_t slices_ = 0;
  Duration overdue_{};
  size_t bytes_ = 0;  // Read since the queue was last empty.
};

}  // namespace tessera::http
