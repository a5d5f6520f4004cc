#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>

namespace tessera::net {

// What was last noted of each caller. Those that have long been silent are forgotten.
template <class Key, class Value>
class Recent {
 public:
  // At least this many are remembered, and at most twice as many.
  static constexpr size_t kCallers = 32768;

  void note(const Key& key, Value value) {
    if (newer_.size() >= kCallers) older_ = std::exchange(newer_, {});
    newer_[key] = value;
  }

  void forget(const Key& key) {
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
  absl::flat_hash_map<Key, Value> newer_;
  absl::flat_hash_map<Key, Value> older_;
};

}  // namespace tessera::net
