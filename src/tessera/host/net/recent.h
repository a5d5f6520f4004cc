#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <utility>

namespace tessera::net {

// What was last noted of each caller. Those that have long been silent are forgotten.
template <class Key, class Value>
class Recent {
 public:
  // At least this many are remembered, and at most twice as many.
  static constexpr size_t kCallers = 32768;

  void note(const Key& key, Value value) {
    // A body's datagrams come in a row.
    if (last_ && last_->first == key && last_->second == value) return;
    last_ = {key, value};
    if (newer_.size() >= kCallers) older_ = std::exchange(newer_, {});
    newer_[key] = value;
  }

  void forget(const Key& key) {
    last_.reset();
    newer_.erase(key);
    older_.erase(key);
  }

  [[nodiscard]] Value find(const Key& key, Value otherwise) const {
    for (const auto* callers : {&newer_, &older_}) {
      if (callers->empty()) continue;
      if (const auto known = callers->find(key); known != callers->end()) return known->second;
    }
    return otherwise;
  }

 private:
  std::optional<std::pair<Key, Value>> last_;
  absl::flat_hash_map<Key, Value> newer_;
  absl::flat_hash_map<Key, Value> older_;
};

}  // namespace tessera::net
