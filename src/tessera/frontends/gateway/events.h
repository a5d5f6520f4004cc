// From an event's name to its ID, and from that to its labels and prices.
//
// A name keeps its event until that is archived, which the next answer from it says. Labels are
// only ever added, and each result says which revision it needs. So neither copy has to be watched.
#pragma once

#include <list>
#include <mutex>
#include <unordered_map>

#include "tessera/frontends/gateway/backend.h"
#include "tessera/tickets/api/seat_index.h"

namespace tessera::gateway {

// At one revision.
class Event {
 public:
  Event(api::EventId id, api::SeatIndex labels);

  // The manifest as JSON, and the end of an answer whose last field it is, so that all readers
  // share it. Only the first call takes long. Any thread may call it. A reader may outlast the
  // event, so the text counts in `room` while any has it. Null if it does not fit.
  http::SharedText manifest_text(http::Room& room) const;

  const api::EventId id;
  const api::SeatIndex index;
  const size_t bytes;  // Of the index and the text.

 private:
  mutable std::mutex text_mutex_;
  mutable http::SharedText text_;
  mutable http::SharedText::weak_type lent_text_;
};

using SharedEvent = std::shared_ptr<const Event>;

struct Named {
  api::EventId event = 0;
  bool reused = false;  // As in api::EventEntry.
};

// Shared by all threads. When it is full, the event that was used longest ago goes.
class EventCache {
 public:
  // An event counts as this at least. One with runs of ten seats or more needs less.
  static constexpr size_t kBytesPerSeat = 64;
  // Enough for the seats of a large on-sale.
  static constexpr size_t kMaxBytes = 32'000'000 * kBytesPerSeat;
  // What all events together may take beyond that for each seat, as very short runs do.
  static constexpr size_t kMaxExcessBytes = 96 * kMiB;
  // Past this, all are looked up again.
  static constexpr size_t kMaxNames = 100'000;

  explicit EventCache(size_t max_bytes = kMaxBytes) : max_bytes_(max_bytes) {}

  SharedEvent find(api::EventId id);
  // Returns the one that is kept, which differs if another thread came first with one as new.
  SharedEvent insert(SharedEvent event);

  std::optional<Named> find_name(const std::string& name);
  void insert_name(const std::string& name, Named named);

 private:
  using Entries = std::list<SharedEvent>;

  void erase(Entries::iterator entry);

  const size_t max_bytes_;
  std::mutex mutex_;
  Entries entries_;  // Last used first.
  absl::flat_hash_map<api::EventId, Entries::iterator> by_id_;
  std::unordered_map<std::string, Named> names_;
  size_t shares_ = 0;
  size_t excess_ = 0;
};

// One thread's way to the cache, and to the cluster for what the cache lacks.
class EventFinder {
 public:
  // If the first argument is empty, the reply says why. An event that was read comes with that
  // read's reply, without the manifest's contents.
  using FoundId = std::function<void(std::optional<Named>, const client::Reply&)>;
  using Found = std::function<void(SharedEvent, const client::Reply&)>;

  // As a revision: the one that the event has after the call.
  static constexpr api::Revision kNewest = UINT64_MAX;

  EventFinder(EventCache& cache, Backend& backend, http::Loop& loop)
      : cache_(cache), backend_(backend), loop_(loop) {}

  // A reference is a name or an ID. This one asks nobody.
  std::optional<Named> recall(const std::string& reference);
  // Null unless it is there. Any thread may call this one, and the last.
  SharedEvent cached(api::EventId id) { return cache_.find(id); }
  // These two may call back at once. The first asks the catalogue about any name.
  void find_id(const std::string& reference, bool urgent, FoundId found);
  void find(api::EventId id, api::Revision least, Found found);
  // The same, or else an archived date's last labels, which never enter the cache.
  void find_labels(api::EventId id, api::Revision least, Found found);

 private:
  struct Waiter {
    api::Revision least = 0;
    Found found;
  };
  struct Waiters {
    std::vector<Waiter> before;  // Those that came before the read was sent.
    std::vector<Waiter> after;
  };

  void load(api::EventId id);
  void load_archived(api::EventId id, Found found);
  void finish(api::EventId id, const SharedEvent& event, const client::Reply& reply);

  EventCache& cache_;
  Backend& backend_;
  http::Loop& loop_;
  std::unordered_map<api::EventId, Waiters> waiting_;  // Bounded by the connections.
};

}  // namespace tessera::gateway
