#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <future>
#include <queue>

#include "tessera/base/for_each.h"
#include "tessera/tickets/inventory/event.h"
#include "tessera/tickets/inventory/lookahead.h"

namespace tessera::inventory {

// A group's events: which are here, and which have holds to expire or changes to save.
class Events {
 public:
  struct alignas(kCacheLineBytes) Tracked {
    Tracked(state::Store& store, api::EventId id, std::shared_ptr<const Layout> layout)
        : event(store, id, std::move(layout)) {}
    Event event;                  // First, so that it lies in as few cache lines as it can.
    std::optional<UnixMs> alarm;  // Its other items in alarms_ are void.
    bool unsaved = false;         // It is in unsaved_, once.
  };

  // Loads what the store holds.
  Events(state::Store& store, ForEach for_each);

  // Those that are live, or dormant. The order differs between replicas.
  [[nodiscard]] const auto& all() const { return events_; }
  [[nodiscard]] const auto& archived() const { return archived_; }
  [[nodiscard]] Tracked* find(api::EventId id) const {
    const auto found = events_.find(id);
    return found == events_.end() ? nullptr : found->second.get();
  }
  [[nodiscard]] Layouts& layouts() { return *layouts_; }

  Event& create(api::EventId id, std::shared_ptr<const Layout> layout);
  void drop(api::EventId id, bool archived);

  // Notes the work that a change may have left: an expiry to wait for, and a page to save.
  void tend(Tracked& tracked, UnixMs now) {
    Event& event = tracked.event;
    if (!tracked.alarm) {
      if (const std::optional<UnixMs> next = event.next_expiry(now)) set_alarm(tracked, *next);
    }
    if (!tracked.unsaved && !event.journal().flushed()) mark_unsaved(tracked);
  }
  void mark_unsaved(Tracked& tracked) {
    if (!std::exchange(tracked.unsaved, true)) unsaved_.push_back(tracked.event.id());
  }
  void expire_holds(UnixMs now, Lookahead& lookahead);
  // In any event that is not dormant.
  [[nodiscard]] bool has_live_holds() { return next_to_ring() != nullptr; }
  // The live holds keep the time that they had left.
  void move_holds(UnixMs from, UnixMs to);
  void save();

  // As in Inventory.
  void put_to_sleep(api::EventId id);
  [[nodiscard]] std::function<void()> prepare_load(api::EventId id);
  void finish_load(api::EventId id);
  void wake(api::EventId id, UnixMs was, UnixMs ages_from, UnixMs now);

 private:
  using Alarm = std::pair<UnixMs, api::EventId>;
  // The first thread to wait for it does the work, which may outlive the inventory.
  struct Loading {
    std::shared_ptr<std::unique_ptr<Tracked>> result = std::make_shared<std::unique_ptr<Tracked>>();
    std::shared_future<void> done;
  };

  Loading begin_load(api::EventId id);
  // The event of the first alarm, or null. Alarms with nothing to expire are dropped on the way.
  Tracked* next_to_ring();
  // Tops up due_ with events whose alarms have rung. False if it stays empty.
  bool gather_due(UnixMs now);
  void set_alarm(Tracked& tracked, UnixMs time);
  void save_presence(api::EventId id, Presence presence);

  state::Store& store_;
  std::shared_ptr<Layouts> layouts_ = std::make_shared<Layouts>();
  absl::flat_hash_map<api::EventId, std::unique_ptr<Tracked>> events_;
  absl::flat_hash_set<api::EventId> archived_;
  absl::flat_hash_set<api::EventId> dormant_;           // Among events_.
  absl::flat_hash_map<api::EventId, Loading> loading_;  // On this replica.
  // Both may still name events that have been archived since.
  std::priority_queue<Alarm, std::vector<Alarm>, std::greater<>> alarms_;
  std::vector<api::EventId> unsaved_;
  std::vector<Tracked*> due_;  // Only during expire_holds.
};

}  // namespace tessera::inventory
