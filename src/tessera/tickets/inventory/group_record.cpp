#include "tessera/tickets/inventory/group_record.h"

#include <numeric>

#include "tessera/replication/wire/ids.h"

namespace tessera::inventory {
namespace {

using api::EventId;

// By then the clock has passed whatever expiries have added to the last leap.
constexpr uint64_t kLeastLeapGapMs = 1000;

// No number that the event has given out is higher.
api::Cursor newest_cursor(const Event& event) {
  return event.numbering().number_of(Numbering::kChanges, event.journal().cursor());
}

}  // namespace

void GroupRecord::note_restore(Events& events, UnixMs now, EventId newest) {
  // The first entry tells the feed of its gap before it leaps, so that takes a cursor of its own.
  // Halfway differs between restores, and leaves room for the leap that follows.
  for (const auto& [id, tracked] : events.all()) {
    if (time && *time < now && tracked->event.state().holds().live() > 0)
      tracked->event.leap(std::midpoint(*time, now));
  }
  restored_at = now;
  newest_restored = newest;
  spare = true;
  index_lead = 0;
}

void GroupRecord::follow_clock(Index index) {
  const uint64_t by_clock = count_by_clock(time.value_or(0), kSlowLeapPerMs);
  index_lead = std::max(index_lead, by_clock - std::min(by_clock, number(index)));
}

void GroupRecord::begin_selling(Events& events, EventId newest,
                                const absl::btree_set<EventId>& in_transit, uint8_t format) {
  spare = false;
  const UnixMs now = time.value_or(0);
  // The log's time may still be the backup's, which another restore of it has too.
  const UnixMs own_time = restored_at.value_or(now);
  for (const auto& [id, tracked] : events.all()) {
    if (format >= 3 && !in_transit.contains(id)) tracked->event.leap_revisions(own_time);
  }
  if (restored_at) return;
  if (now > leapt_at + kLeastLeapGapMs) return leap(events, newest, now, in_transit);
  if (format < 3) return;
  // So soon after the first leap, a number that the clock has yet to pass is no wrong clock's.
  leapt_serial = std::max(leapt_serial, count_by_clock(now, kSlowLeapPerMs));
  for (const auto& [id, tracked] : events.all()) {
    Event& event = tracked->event;
    const std::vector<Numbering::Leap>& leaps = event.numbering().leaps();
    const uint64_t highest = std::max(newest_cursor(event), leaps.empty() ? 0 : leaps.back().base);
    if (highest < count_by_clock(now, kEventLeapPerMs) && !in_transit.contains(id)) event.leap(now);
  }
}

void GroupRecord::leap(Events& events, EventId newest, UnixMs now,
                       const absl::btree_set<EventId>& except) {
  restored_at.reset();
  leapt_at = now;
  leapt_serial = leap_from(std::max(leapt_serial, api::serial_of(newest)), now, kSlowLeapPerMs);
  for (const auto& [id, tracked] : events.all()) {
    if (!except.contains(id)) tracked->event.leap(now);
  }
}

void GroupRecord::note_created(Event& event, uint8_t format, UnixMs now) const {
  const EventId id = event.id();
  // Its ID, or else its name, may have been that of an event that a restore lost.
  const bool leaps = id <= newest_restored || (format >= 3 && api::follows_restore(id));
  const UnixMs own_time = format >= 3 ? std::max(now, leapt_at) : now;
  if (leaps) event.leap(own_time);
  if (leaps && format >= 3) event.leap_revisions(own_time);
}

bool GroupRecord::has_lost(const Event& event, api::Cursor cursor) const {
  return spare && cursor > newest_cursor(event);
}

}  // namespace tessera::inventory
