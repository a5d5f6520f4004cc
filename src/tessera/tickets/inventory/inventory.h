#pragma once

#include <absl/container/btree_set.h>

#include <memory>

#include "tessera/base/for_each.h"
#include "tessera/replication/ports/service.h"
#include "tessera/tickets/api/types.h"
#include "tessera/tickets/state/store.h"

namespace tessera::inventory {

class Catalogue;
class Event;

// One group's events, and in group 0 the catalogue. docs/inventory.md has the rules. It is
// deterministic, belongs to one thread, and knows nothing of request IDs: every write that it is
// given runs. A request's bytes are untrusted.
class Inventory {
 public:
  // Loads what `store` holds, which waits for the disk and may throw state::Error. No later call
  // does either. `secret` keys the hold IDs: it may have any length, must be the same on every
  // replica of the group for good, and must not be known to buyers. `for_each` loads the events.
  Inventory(state::Store& store, GroupId group, ByteView secret, ForEach for_each = in_turn);
  ~Inventory();

  // Expires the holds that are due. Comes before each entry's requests, whose stamps have this
  // time. A time before the last moves the live holds back with it, and it returns by how much.
  uint64_t advance(UnixMs time);
  // The format of the log so far. It is stored, so that an earlier release's tools refuse the
  // state.
  void raise_format(uint8_t format);
  [[nodiscard]] uint8_t format() const { return format_; }
  // Comes before advance if the time since the last entry is to age no hold. It moves the live
  // holds forward, and returns by how much.
  uint64_t skip_to(UnixMs time);
  // In any event that is not dormant.
  [[nodiscard]] bool has_live_holds();
  // The last time, for a state of format 1, which did not keep it. Any other state ignores this.
  void assume_time(UnixMs time);
  // The state is a backup's, and what followed it is lost. So numbers will leap before the next is
  // given out. `newest` is the newest_event() of the same backup's catalogue.
  void note_restore(UnixMs now, api::EventId newest);
  // A restored group may run idle beside another copy of its backup that sells. So until its first
  // write its positions follow the clock, and that write makes the numbers leap again.
  [[nodiscard]] bool is_spare() const;
  // Only while it is spare. The first follows advance. Events whose copy is on its way to or from
  // another group must not change unseen, and are named in `in_transit`. `format` is the write's.
  void follow_clock(Index index);
  void begin_selling(const absl::btree_set<api::EventId>& in_transit, uint8_t format);
  // What callers' positions are ahead of the log's, in whole entries.
  [[nodiscard]] Position position_lead() const;
  // Optional, and changes nothing: these requests come next. In a large sale, announcing 16 to 64
  // at a time lets their cache misses overlap.
  void expect(std::span<const Request> requests);
  // Appends an encoded api::Result to `result`. Archiving calls Store::drop_event. Returns
  // whether it made an order.
  bool write(const Request& request, Stamp stamp, Bytes& result);
  // Changes nothing that another replica would have to know.
  void read(const Request& request, Stamp stamp, AnswerSink& sink);

  // Puts whatever the store still lacks: one small page for each event changed since the last call.
  // Call it just before Store::freeze.
  void save();
  // Of the whole state, so it takes about a millisecond for each large event. Equal on replicas
  // that have applied the same entries, whenever they saved or restarted.
  [[nodiscard]] Checksum digest() const;
  // The same for one event's seats and counts. Zero if it is not live.
  [[nodiscard]] Checksum digest_of_seats(api::EventId event) const;

  // In this group, and not archived.
  [[nodiscard]] bool is_live(api::EventId event) const;
  [[nodiscard]] bool is_archived(api::EventId event) const;
  [[nodiscard]] bool has_issued(api::EventId event, api::HoldId hold) const;
  // Whether it has ever deleted a payload, and whether a live event has.
  [[nodiscard]] bool has_erased() const;
  [[nodiscard]] bool has_erased(api::EventId event) const;
  // In the catalogue, or 0.
  [[nodiscard]] api::EventId newest_event() const;

  // The rest is for moving events. No request may be given to one that is dormant.

  [[nodiscard]] UnixMs time() const;
  // Those that are live, or dormant. The order differs between replicas.
  [[nodiscard]] std::vector<api::EventId> events() const;
  [[nodiscard]] size_t event_count() const;
  [[nodiscard]] std::vector<api::EventId> archived_events() const;
  [[nodiscard]] Catalogue& catalogue();
  // Null unless it is live or dormant. What is done to it gets saved.
  [[nodiscard]] Event* event(api::EventId event);
  void put_to_sleep(api::EventId event);
  // For a copy that will not change before load_dormant. Any thread may run what it returns, at any
  // time or never, to spare that call its work.
  [[nodiscard]] std::function<void()> prepare_load(api::EventId event);
  // Makes a dormant event of the copy that has been put in the store. It may wait for the disk.
  void load_dormant(api::EventId event);
  // Its time goes from `was` to `now`. Its holds age only from `ages_from` on, if at all.
  void wake(api::EventId event, UnixMs was, UnixMs now, std::optional<UnixMs> ages_from = {});
  // Calls Store::drop_event. Unless it is `archived`, nothing is left of the event.
  void drop(api::EventId event, bool archived = false);

 private:
  class Impl;
  uint8_t format_;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tessera::inventory
