// Which connections may stay. Any thread may call it.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "tessera/host/http/handler.h"

namespace tessera::http {

// Only connections above strangers count against the limit. At the limit, the oldest one of the
// lowest rank makes way for one of a higher rank. Strangers have the places that are left, and some
// to spare, and the oldest makes way for a new one. So peers that say nothing keep nobody out.
class Places {
 public:
  using Ticket = uint64_t;
  struct Place {
    Ticket ticket = 0;
    Rank rank = Rank::kStranger;
  };

  Places(size_t max_known, size_t spare) : max_known_(max_known), spare_(spare) {}

  [[nodiscard]] size_t max_known() const { return max_known_; }

  // `evict` may run within a later call of this or of `promote`, and must only pass the news on.
  Ticket enter(std::function<void(Ticket)> evict) {
    const std::lock_guard lock(mutex_);
    if (all_.size() >= max_known_ + spare_) oust(all_.begin());
    all_.emplace(std::pair(Rank::kStranger, ++last_), std::move(evict));
    return last_;
  }

  // Fails if there is no place for it, or it has been evicted.
  [[nodiscard]] bool promote(Place& own, Rank to) {
    const std::lock_guard lock(mutex_);
    const auto place = all_.find({own.rank, own.ticket});
    if (place == all_.end()) return false;
    if (own.rank == Rank::kStranger) {
      if (known_ == max_known_) {
        const auto least = all_.lower_bound({Rank::kViewer, 0});
        if (least == all_.end() || least->first.first >= to) return false;
        oust(least);
      }
      ++known_;
    }
    auto moved = all_.extract(place);
    moved.key().first = own.rank = to;
    all_.insert(std::move(moved));
    return true;
  }

  void leave(const Place& own) {
    const std::lock_guard lock(mutex_);
    if (const auto place = all_.find({own.rank, own.ticket}); place != all_.end()) erase(place);
  }

 private:
  using All = std::map<std::pair<Rank, Ticket>, std::function<void(Ticket)>>;

  void oust(All::iterator place) {
    place->second(place->first.second);
    erase(place);
  }

  void erase(All::iterator place) {
    if (place->first.first != Rank::kStranger) --known_;
    all_.erase(place);
  }

  const size_t max_known_;
  const size_t spare_;  // At least 1.
  std::mutex mutex_;
  size_t known_ = 0;
  Ticket last_ = 0;
  All all_;
};

}  // namespace tessera::http
