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
  struct Place {
    Ticket ticket = 0;
    bool known = false;
  };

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
  [[nodiscard]] bool make_known(Place& place) {
    if (place.known) return true;
    const std::lock_guard lock(mutex_);
    if (known_ == max_known_ || strangers_.erase(place.ticket) == 0) return false;
    ++known_;
    return place.known = true;
  }

  // Whether others have all but the last eighth of the places, which is kept for sales.
  [[nodiscard]] bool is_nearly_full(const Place& own) {
    const std::lock_guard lock(mutex_);
    return known_ - (own.known ? 1 : 0) >= max_known_ - max_known_ / 8;
  }

  void leave(const Place& place) {
    const std::lock_guard lock(mutex_);
    known_ -= place.known ? 1 : 0;
    strangers_.erase(place.ticket);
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
