// Results in their JSON form. Equal results give equal text, so a retry's answer is the original.
#pragma once

#include "tessera/tickets/api/command.h"
#include "tessera/tickets/api/result.h"
#include "tessera/tickets/api/seat_index.h"
#include "tessera/tickets/json/neighbours.h"
#include "tessera/tickets/json/writer.h"

namespace tessera::json {

// An object whose memory is freed all at once.
Object make_object();

// Adds the result's fields and the stamp's to `out`. A Status adds only the stamp's. `index` is the
// event's, of the result's revision or a later one, and may be null unless the result has labels.
// So may `neighbours`, unless it has other events' labels. Both writers throw if the result does
// not fit the index.
void write_result(Writer& out, const api::Result& result, Stamp stamp, const api::SeatIndex* index,
                  Neighbours* neighbours = nullptr);
bool has_labels(const api::Result& result);
// The other events whose labels it has, each with the revision that it needs.
std::vector<std::pair<api::EventId, api::Revision>> neighbours_in(const api::Result& result);
// The dates whose names a read shows, ascending. An export and the feed have only IDs, which never
// change.
std::vector<api::EventId> dates_in(const api::Result& result);
// The read of the catalogue that has those names.
api::ListEvents listing_of(const std::vector<api::EventId>& dates);
// Its ID, and a date's series.
void write_event(Writer& out, api::EventId event);
void write_stamp(Writer& out, Stamp stamp);
void write_hold(Writer& out, const api::HoldInfo& hold, const api::SeatIndex& index);
// `cursor` is the one that follows the change.
void write_change(Writer& out, const api::Change& change, api::Cursor cursor,
                  const api::SeatIndex& index);

// The same for a tree.
inline void write_result(Object& out, const api::Result& result, Stamp stamp,
                         const api::SeatIndex* index, Neighbours* neighbours = nullptr) {
  add_to(out, write_result, result, stamp, index, neighbours);
}
inline void write_stamp(Object& out, Stamp stamp) { add_to(out, write_stamp, stamp); }
inline void write_change(Object& out, const api::Change& change, api::Cursor cursor,
                         const api::SeatIndex& index) {
  add_to(out, write_change, change, cursor, index);
}

// Whether writing it could take longer than about a millisecond.
bool is_large(const api::Result& result);
// The measure of that: seats and entries, or as many as take about the same work and memory.
size_t items_in(const api::Result& result);

std::string to_text(const Object& object);

}  // namespace tessera::json
