// The model's waiting list: who has joined, and in which order they wait. It knows nothing of
// seats.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <map>

#include "tessera/tickets/api/result.h"

namespace tessera::check {

// What a list chooses in secret, and its answers show sooner or later. The replay needs it sooner.
struct Disclosure {
  api::DrawBytes commitment{};
  std::optional<api::DrawBytes> secret;
  absl::flat_hash_map<uint64_t, api::HoldId> offers;  // By hold number.

  // Takes an answer of the list's event.
  void learn(ByteView result);
};
using Disclosures = std::map<api::EventId, Disclosure>;

class Line {
 public:
  struct Entry {
    api::BuyerId buyer = 0;
    api::Wanted wanted;
    api::EntryState state = api::EntryState::kWaiting;  // It stays kOffered once it has a hold.
    bool in_draw = false;
    bool is_back = false;  // Its buyer had an offer before it joined.
    uint32_t hold = 0;     // The number of its offer.
    uint64_t rank = 0;     // From the draw on: its lot, or above all lots the count of its arrival.
  };
  using Test = std::function<bool(const Entry&)>;

  // The disclosure must outlive it.
  explicit Line(const Disclosure& disclosure) : disclosure_(disclosure) {}

  // Null if the buyer has never joined.
  Entry* find(api::BuyerId buyer);
  // The buyer must not be waiting.
  Entry& join(api::BuyerId buyer, const api::Wanted& wanted);
  // The entry must be waiting.
  void take_out(Entry& entry, api::EntryState state);
  // Only the first call counts.
  void draw();

  // The first waiting entry that passes the test, or null. There is none before the draw. The test
  // must pass an entry if it passes a later one with the same wish and `is_back`.
  Entry* first(const Test& test);
  [[nodiscard]] uint32_t position_of(const Entry& entry) const;
  // In the order in which their buyers first joined.
  [[nodiscard]] const std::deque<Entry>& entries() const { return entries_; }
  // So many of those were there at the draw.
  [[nodiscard]] size_t entries_at_draw() const { return entries_at_draw_; }
  // With only what the line knows.
  [[nodiscard]] api::ListInfo info() const;
  [[nodiscard]] api::HoldId id_of_offer(uint64_t hold_number) const;

 private:
  using Queue = absl::btree_set<std::pair<uint64_t, api::BuyerId>>;  // By rank.

  void enqueue(const Entry& entry);
  [[nodiscard]] uint32_t waiting_through(size_t step) const;
  void count_in_step(size_t step, int change);

  const Disclosure& disclosure_;
  std::deque<Entry> entries_;
  absl::flat_hash_map<api::BuyerId, uint32_t> places_in_entries_;
  uint32_t waiting_ = 0;
  bool drawn_ = false;
  size_t entries_at_draw_ = 0;
  uint64_t arrivals_ = 0;          // Since the draw.
  std::map<Bytes, Queue> queues_;  // By their wishes and `is_back`, encoded. None is empty.
  // A Fenwick tree of the waiting entries by step. The entries of one step have the same position.
  std::vector<uint32_t> by_step_;
};

}  // namespace tessera::check
