#pragma once

#include <absl/container/flat_hash_map.h>

#include "tessera/tickets/results/remains.h"
#include "tessera/tickets/tenants/tenant.h"

namespace tessera::tenants {

// A lane and its tenants. It finds them, and does the upkeep that takes many at once: loading,
// looking ahead, expiry, saving and sweeping. Lists come in an order that differs between replicas.
class Tenants {
 public:
  // Loads what the store holds. `for_each` loads the events.
  Tenants(state::Store& store, GroupId group, ByteView secret, ForEach for_each);

  // By whose rules they change: that of the entry being applied, or before any, the stored one.
  [[nodiscard]] uint8_t format() const { return lane_.format; }
  void set_format(uint8_t format) {
    lane_.format = format;
    lane_.recorder.set_format(format);
  }
  // As in Lane.
  void set_first_epoch(uint64_t epoch) { lane_.first_epoch = epoch; }

  // The event's tenant, which is a vacant one if the group knows nothing of it. It lasts at least
  // until the next `sweep`. A new one may wait for the disk.
  [[nodiscard]] Tenant& of(api::EventId event) {
    const auto found = all_.find(api::tenant_of(event));
    return found != all_.end() ? *found->second : add(api::tenant_of(event));
  }
  // The same, or null in place of a new one.
  [[nodiscard]] const Tenant* find(api::EventId event) const {
    const auto found = all_.find(api::tenant_of(event));
    return found != all_.end() ? found->second.get() : nullptr;
  }

  // As in Tenant and Show, for any ID.
  [[nodiscard]] const Residence* record_of(api::EventId event) const;
  [[nodiscard]] Residence residence_of(api::EventId event) const;
  [[nodiscard]] const inventory::Event* seats_of(api::EventId event) const;
  [[nodiscard]] bool is_live(api::EventId event) const { return seats_of(event) != nullptr; }
  [[nodiscard]] bool is_archived(api::EventId event) const;

  // Those that are live, or dormant.
  [[nodiscard]] std::vector<api::EventId> events() const;
  // A series counts as one.
  [[nodiscard]] size_t event_count() const { return lane_.events; }
  [[nodiscard]] std::vector<api::EventId> archived_events() const;
  [[nodiscard]] const auto& records() const { return lane_.records; }
  // Those that are leaving or arriving.
  [[nodiscard]] const absl::btree_set<api::EventId>& in_transit() const { return lane_.in_transit; }
  // Whether any has ever deleted a payload.
  [[nodiscard]] bool has_erased() const;

  // As Service::expect. In a large sale, announcing 16 to 64
  // at a time lets their cache misses overlap.
  void expect(std::span<const Request> requests);
  // For Tenant::apply: what that has found out about a write, or null.
  [[nodiscard]] Foreseen* take_foreseen(const Request& request) {
    return lane_.foresight.take(request);
  }
  // For threads that read ahead what the apply thread will need from the disk.
  [[nodiscard]] std::shared_ptr<const results::PageFinder> page_finder() const {
    return lane_.recorder.page_finder();
  }
  // For a read, which changes no tenant.
  [[nodiscard]] const inventory::HoldCipher& cipher() const { return lane_.cipher; }
  [[nodiscard]] Bytes& answer_buffer() { return lane_.answer; }

  void expire_holds(UnixMs now);
  // In any event that is not dormant.
  [[nodiscard]] bool has_live_holds() { return next_to_ring() != nullptr; }
  // The live holds keep the time that they had left.
  void move_holds(UnixMs from, UnixMs to);
  // These four are in rounds.cpp. The first runs the waiting lists' rounds of the milliseconds
  // after `after`, up to `now`, each after the expiries of its time. Earlier rounds are passed
  // over.
  void run_rounds(UnixMs after, UnixMs now);
  // After a load or a step back of time: any list may have something to do in its next round.
  void reset_rounds();
  // When an entry should come, so that not too many rounds fall to it. It may be the end of time.
  [[nodiscard]] UnixMs rounds_due_by() const;
  // As in ListRules, for any of them.
  [[nodiscard]] bool awaits_round(UnixMs now);
  // Lets `leap` change the numbering of each live or dormant event, after a restore.
  void renumber(absl::FunctionRef<void(inventory::Event& event, bool in_transit)> leap);
  // Once for each entry. It does a few microseconds of giving back what idle clients and vacant
  // tenants take.
  void sweep(UnixMs now);
  [[nodiscard]] size_t resident_clients() const { return lane_.recorder.resident_clients(); }

  // Puts whatever the store still lacks of the seats: a small page for each of the events that
  // changed first since the last call. Returns the `finish` for a Store::freeze that follows at
  // once.
  [[nodiscard]] std::function<void(state::Batch&)> save();

  // For a group that has no event left: the refusals of writes to those that were never created.
  [[nodiscard]] results::Remains remains() {
    return {lane_.recorder, api::group_scope(lane_.group)};
  }

  // Each is equal on replicas that have applied the same entries. The first takes about a
  // millisecond for each large event, and the second no time.
  [[nodiscard]] Checksum digest_of_events() const;
  [[nodiscard]] Checksum digest_of_results() const { return lane_.recorder.digest(); }
  [[nodiscard]] Checksum digest_of_records() const;

 private:
  // The same as `of`, but a new one does not look for stored results.
  Tenant& place(api::EventId event);
  Tenant& add(api::EventId event);
  Show& show_of(api::EventId event);
  // Null if the event has no tenant.
  [[nodiscard]] Show* find_show(api::EventId event) const;
  [[nodiscard]] std::vector<api::EventId> events_that(bool (*fits)(const Show&)) const;
  // Decodes a common command, and has the look-ahead follow it.
  void foresee_command(const Request& request, const inventory::Event& event, Foreseen& write);
  void load_seats(ForEach for_each);
  void load_results(ForEach for_each);
  // What the event shows while its group's time is `now`.
  [[nodiscard]] UnixMs time_of(api::EventId event, UnixMs now) const;
  // The event of the first alarm, or null. Alarms with nothing to expire are dropped on the way.
  Show* next_to_ring();
  // Tops up due_ with events whose alarms have rung. False if it stays empty.
  bool gather_due(UnixMs now);

  Lane lane_;
  absl::flat_hash_map<api::EventId, std::unique_ptr<Tenant>> all_;
  std::vector<api::EventId> sweeping_;  // What is left of the pass that a checkpoint began.
  std::vector<Show*> due_;              // Only during expire_holds.
};

}  // namespace tessera::tenants
