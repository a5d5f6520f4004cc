// Numbered checkpoints, each of which rewrites every key, so that a mixture of two would show.
#pragma once

#include "tickets/state/helpers.h"

namespace tessera::state {

constexpr uint8_t kInstalledRound = 100;

inline std::map<uint64_t, Bytes> contents_at(uint8_t round) {
  std::map<uint64_t, Bytes> contents;
  for (uint64_t i = 0; round != 0 && i < 20; ++i) contents[i + round] = Bytes(i * 60, round);
  return contents;
}

// Each round also adds enough for a volume to an event that stays.
inline std::map<uint64_t, Bytes> bulk_at(uint8_t round) {
  std::map<uint64_t, Bytes> contents;
  for (uint64_t i = 0; round != 0 && i < 5; ++i) contents[round * 5 + i] = Bytes(15 * kKiB, round);
  return contents;
}

inline void commit_round(const std::shared_ptr<Backend>& backend, uint8_t round) {
  Store store(backend);
  store.drop_event(1);
  for (const auto& [number, value] : contents_at(round)) {
    store.put(Key::of_event(1, 0).add(number), value);
  }
  for (const auto& [number, value] : bulk_at(round)) {
    store.put(Key::of_event(2, kBulkTable).add(number), value);
  }
  store.freeze({round})();
}

inline uint8_t round_of(const Backend& backend) { return backend.meta().value_or(Bytes{0}).at(0); }

inline bool is_whole(const Backend& backend) {
  const uint8_t round = round_of(backend);
  auto bulk = contents_of(*backend.view(), Key::of_event(2, kBulkTable));
  bulk.erase(bulk.begin(), bulk.lower_bound(uint64_t{round} * 5));
  return contents_of(*backend.view(), Key::of_event(1, 0)) == contents_at(round) &&
         bulk == bulk_at(round);
}

}  // namespace tessera::state
