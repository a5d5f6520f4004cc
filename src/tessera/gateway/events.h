// From an event's name or ID to its seat labels. Neither ever changes, so a copy is never stale.
#pragma once

#include <list>
#include <mutex>
#include <unordered_map>

#include "tessera/api/seat_index.h"
#include "tessera/gateway/backend.h"

namespace tessera::gateway {

class Event {
 public:
  Event(api::EventId id, api::SeatIndex index) : id(id), index(std::move(index)) {}

  // The manifest as JSON, and the end of an answer whose last field it is, so that all readers
  // share it. Only the first call takes long. Any thread may call it.
  const std::string& manifest_text() const;

  const api::EventId id;
  const api::SeatIndex index;

 private:
  mutable std::once_flag manifest_written_;
  mutable std::string manifest_text_;
};
using SharedEvent = std::shared_ptr<const Event>;

// Shared by all threads. When it is full, the entry that was used longest ago goes.
class EventCache {
 public:
  // Enough for the seats of a large on-sale, at about 45 bytes each.
  static constexpr size_t kMaxSeats = 32'000'000;

  explicit EventCache(size_t max_seats = kMaxSeats) : max_seats_(max_seats) {}

  SharedEvent find(const std::string& reference);
  // Returns the one that is kept, which differs if another thread came first.
  SharedEvent insert(const std::string& reference, SharedEvent event);

 private:
  using Entries = std::list<std::pair<std::string, SharedEvent>>;

  const size_t max_seats_;
  std::mutex mutex_;
  Entries entries_;  // Last used first.
  std::unordered_map<std::string, Entries::iterator> by_reference_;
  size_t seats_ = 0;
};

// One thread's way to the cache, and to the cluster for what the cache lacks.
class EventFinder {
 public:
  // If the first argument is empty, the reply says why.
  using FoundId = std::function<void(std::optional<api::EventId>, const client::Reply&)>;
  using Found = std::function<void(SharedEvent, const client::Reply&)>;

  EventFinder(EventCache& cache, Backend& backend, http::Loop& loop)
      : cache_(cache), backend_(backend), loop_(loop) {}

  // A reference is a name or an ID. Either may call back at once.
  void find_id(const std::string& reference, FoundId found);
  void find(const std::string& reference, Found found);

 private:
  struct Waiters {
    std::vector<Found> before;  // Those that came before the read was sent.
    std::vector<Found> after;
  };

  void look_up(const std::string& reference);
  void load(const std::string& reference, api::EventId id);
  void finish(const std::string& reference, const SharedEvent& event, const client::Reply& reply);

  EventCache& cache_;
  Backend& backend_;
  http::Loop& loop_;
  std::unordered_map<std::string, Waiters> waiting_;  // Bounded by the connections.
};

}  // namespace tessera::gateway
