#pragma once

#include <optional>
#include <queue>
#include <vector>

#include "tessera/base/prefetch.h"
#include "tessera/base/time.h"

namespace tessera::bench {

// Hands out items in the order of their `due` times. One heap of them all would miss the cache at
// most levels, so they wait in a list for each millisecond until that has begun.
template <class T>
class Agenda {
 public:
  void add(const T& item) { added_.push_back(item); }

  // The earliest, if it is due by `now`.
  std::optional<T> take(Duration now) {
    file_added();
    for (; sorted_until_ <= now; sorted_until_ += 1ms) {
      std::erase_if(list_for(sorted_until_), [this](const T& item) {
        const bool in_this_lap = item.due < sorted_until_ + 1ms;
        if (in_this_lap) soon_.push(item);
        return in_this_lap;
      });
    }
    if (soon_.empty() || soon_.top().due > now) return std::nullopt;
    const T item = soon_.top();
    soon_.pop();
    return item;
  }

 private:
  static constexpr size_t kLists = 2048;

  struct Later {
    bool operator()(const T& one, const T& other) const { return one.due > other.due; }
  };

  std::vector<T>& list_for(Duration due) { return lists_[due / 1ms % kLists]; }

  // Each item misses the cache at its list, and together they wait for that only once.
  void file_added() {
    for (const T& item : added_) prefetch(std::to_address(list_for(item.due).end()));
    for (const T& item : added_) {
      item.due < sorted_until_ ? soon_.push(item) : list_for(item.due).push_back(item);
    }
    added_.clear();
  }

  std::vector<T> added_;
  std::vector<std::vector<T>> lists_{kLists};
  std::priority_queue<T, std::vector<T>, Later> soon_;
  Duration sorted_until_{};
};

}  // namespace tessera::bench
