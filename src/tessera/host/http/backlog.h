// The connections of one thread that have something to do, in the order in which they got it.
#pragma once

#include <deque>
#include <functional>
#include <memory>

namespace tessera::http {

class Backlog {
 public:
  class Member {
   public:
    virtual ~Member() = default;
    // It does a bounded amount of work, and joins again if it has more.
    virtual void take_turn() = 0;
    // Its turn is next, so it starts to load into the cache what that will touch.
    virtual void prefetch_rest() const = 0;

   private:
    friend class Backlog;
    bool queued_ = false;
  };

  void join(std::shared_ptr<Member> member);
  // For work that can wait. It gets a small part of each slice.
  void defer(std::function<void()> chore) { chores_.push_back(std::move(chore)); }
  [[nodiscard]] bool empty() const { return queue_.empty() && chores_.empty(); }
  [[nodiscard]] size_t size() const { return queue_.size(); }
  // Gives turns for a few milliseconds.
  void run_slice();

 private:
  std::deque<std::shared_ptr<Member>> queue_;  // Bounded by the connections.
  std::deque<std::function<void()>> chores_;   // One for each stream or handshake.
};

}  // namespace tessera::http
