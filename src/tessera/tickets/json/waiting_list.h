// A waiting list's commands and results in their JSON form.
#pragma once

#include "tessera/tickets/api/command.h"
#include "tessera/tickets/api/result.h"
#include "tessera/tickets/api/seat_index.h"
#include "tessera/tickets/json/writer.h"

namespace tessera::json {

constexpr const char* kSeriesHasNoList = "a series has no waiting list; each of its dates may";

// These two throw Error, and the caller finishes the Fields.
// From the body of a hold of the best seats or of standing places.
api::JoinList read_join(Fields& fields, const api::SeatIndex& index);
api::SetList read_list_settings(Fields& fields);

// Such as "waiting".
std::string_view name_of(api::EntryState state);
void write_list(Writer& out, const api::ListInfo& list);
// `index` is the event's, as for write_result.
void write_entry(Writer& out, const api::ListEntry& entry, const api::SeatIndex& index);
void write_offer(Writer& out, const api::Offer& offer, const api::SeatIndex& index);

}  // namespace tessera::json
