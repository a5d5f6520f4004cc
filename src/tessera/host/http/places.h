// Which connections may stay. Any thread may call it.
#pragma once

#include <functional>
#include <map>
#include <mutex>

namespace tessera::http {

// A connection is a stranger until one of its requests is known. Only the known count against the
// limit. Strangers have the places that are left, and some to spare, and the oldest makes way for
// a new one. So peers that connect and say nothing keep nobody out.
class Places {
 public:
  using Ticket = uint64_t;

  Places(size_t max_known, size_t spare) : max_known_(max_known), spare_(spare) {}

  // `evict` may run within a later call of this, and must only pass the news on.
  Ticket enter(std::function<void(Ticket)> evict) {
    const std::lock_guard lock(mutex_);
    if (known_ + strangers_.size() >= max_known_ + spare_) {
      const auto oldest = strangers_.extract(strangers_.begin());
      oldest.mapped()(oldest.key());
    }
    strangers_.emplace(++last_, std::move(evict));
    return last_;
  }

  // Fails at the limit, and for a stranger that has been evicted.
  [[nodiscard]] bool make_known(Ticket ticket) {
    const std::lock_guard lock(mutex_);
    if (known_ == max_known_ || strangers_.erase(ticket) == 0) return false;
    ++known_;
    return true;
  }

  void leave(Ticket ticket, bool known) {
    const std::lock_guard lock(mutex_);
    known_ -= known ? 1 : 0;
    strangers_.erase(ticket);
  }

 private:
  const size_t max_known_;
  const size_t spare_;  // At least 1.
  std::mutex mutex_;
  size_t known_ = 0;
  Ticket last_ = 0;
  std::map<Ticket, std::function<void(Ticket)>> strangers_;
};

}  // namespace tessera::http
